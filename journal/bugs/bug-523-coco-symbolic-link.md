# Bug 523: a COCO file that was a symbolic link was refused

**Found by:** one of the round's opening testers.

**Symptom:** Its images were not found in the cache that the link pointed into.

**Cause:** Images were searched beside the link's target only.

**Fix:** They are searched beside the link first.

**Cost:** None.

**Test:** `test_coco_file_may_be_a_symbolic_link`.
