# Bug 714: YOLO directories were misread without a message

**Found by** a tester of the clients. With `images/val/Night` and `labels/val/night`, 80 of 166 labels were read, and mAP50 was 0.47 instead of 0.91. Copies in `.ipynb_checkpoints/` counted as images without objects.

**Cause.** Only the last part of a path was matched in any spelling, and only hidden files were skipped.

**Fix.** Every part is matched that way, and hidden subdirectories are skipped.

**Tests.** `test_label_directory_matches_in_another_letter_case` and `test_hidden_directory_holds_no_images` in `tests/datasets/test_exported_files.py`.
