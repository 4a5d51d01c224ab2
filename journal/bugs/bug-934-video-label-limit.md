# Bug 934: `train --video` ignored its limit of 4,500 frames (fixed)

- **Found by:** A tester of the commands.
- **How it showed:** Of 12,000 frames, it labelled all as 40 clips of 20 s or as one raw H.264 file, and 4,500 as one MP4.
- **Cause:** Every file contributed its first window of 450 frames. A raw stream states no duration, and counted as empty.
- **Fix:** The frames are counted from the packets. Each file gets a quota in proportion to its length, and the part that fills no window passes to the next file. The tester's two cases now label 4,500.
- **Test:** The two tests `test_frame_limit_applies_to_*` in `tests/pretraining/test_video_labels.py` failed without the fix. The second window of `test_long_footage_is_labelled_in_evenly_spaced_windows` now starts at frame 50 of 100. It started at 51, because the container rounds its duration up.
- **Cost:** Above the limit, some short files contribute no frame.
