# Bug 604: the canary scan misses a cropped, resized or reordered frame (partly open)

- **Found by:** A reading of the journal.
- **Cause:** The pattern was only in the frame's top left 64 x 2 pixels.
- **Fix:** The scan matches which neighbours are equal, so a stripe needs no fixed levels. It copies the picture's own values along the pattern's runs, and sets their lowest bit. Stripes cover every eighth row and column, and some are stretched by 2 and by 4. Each kind has its own colour channel or rows, so that none overwrites another.
- **Cost:** The fast path relied on repeated words, and is gone. A scan of 100 random bytes takes 6 microseconds instead of 3, and one of 1 KiB 62 instead of 16. A release of 126 bytes is no slower.
- **Smaller crops:** The first version needed 95 pixels, since it sought all 64 from one start. It now seeks 44 from each of eight starts, and so needs 47. On one core, a release takes 5.4 microseconds instead of 3.9.
- **Failed:** A test for picture-like data took the largest share of small, nonzero differences between neighbours in 256 bytes. It was 0.62 or more for 60 crops and interpolated frames, and 0.46 for the weights. But it was 0.9 for a MessagePack list of counts per minute, so it would accuse ordinary answers.
- **Test:** `test_transformed_frame_is_reported` in `tests/audit/test_canary.py`. Its expected failure shows what remains: a crop of under 47 pixels, and interpolation.

No fix is left to try. A shorter pattern would match ordinary data, and interpolation destroys the equalities that make the scan independent of the number format.
