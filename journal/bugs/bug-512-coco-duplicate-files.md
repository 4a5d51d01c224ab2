# Bug 512: two COCO images could name one file

**Found by:** one of the round's opening testers.

**Symptom:** `evaluate` scored 0.319 instead of 0.920, without a message.

**Cause:** The reader checked identifiers, and not the files that the names led to.

**Fix:** Two images that lead to one path are refused. That includes names that differ only in a directory that does not exist.

**Cost:** None.

**Test:** `test_two_coco_images_with_one_file_are_refused`.
