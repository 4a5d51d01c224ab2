# Bug 935: a sequence's pattern matched a directory above the data set (fixed)

- **Found by:** A tester of the commands.
- **How it showed:** With `images = "gate_*"`, `evaluate --data gate_survey/val.json` read ten unrelated stills as frames of the video. The absolute path of the same file worked.
- **Cause:** The data set's directory and its parents were excluded by comparing paths as text. That directory was relative, and the images' paths were absolute, as they are for COCO and for an absolute `path` in YOLO.
- **Fix:** `_match_pattern` also compares the resolved paths.
- **Test:** All eight cases of `test_sequence_pattern_ignores_the_parents_of_a_relative_path` in `tests/datasets/test_datasets.py` failed without the fix.
- **Cost:** Two resolved paths for each image of a sequence.
