# Bug 604: the canary scan misses a cropped, resized or reordered frame (partly open)

- **Found by:** A reading of the journal.
- **Cause:** The pattern was only in the frame's top left 64 x 2 pixels.
- **Fix:** The scan matches which neighbours are equal, so a stripe needs no fixed levels. It copies the picture's own values along the pattern's runs, and sets their lowest bit. Stripes cover every eighth row and column, and some are stretched by 2 and by 4. Each kind has its own colour channel or rows, so that none overwrites another.
- **Cost:** The fast path relied on repeated words, and is gone. A scan of 100 random bytes takes 6 microseconds instead of 3, and one of 1 KiB 62 instead of 16. A release of 126 bytes is no slower.
- **Test:** `test_transformed_frame_is_reported` in `tests/audit/test_canary.py`. Its expected failure shows what remains: a crop of under 95 pixels, and interpolation.

Left to try: a test for picture-like data of any origin. Its false alarms on weights and tables would need measuring.
