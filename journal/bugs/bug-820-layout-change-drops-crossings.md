# Bug 820: changing one shape drops crossings of the other lines

- **Found by:** A tester.
- **Symptom:** 113 imports that changed only a zone left 264 of 434 crossings, with no missing or flagged time.
- **Cause:** `TrackCounter.set_layout` discarded every path.
- **Fix:** `update_layout` keeps the paths' state for each line whose points stay, also if its index changes. It uses NumPy, so that no serving worker compiles at the first change.
- **Test:** `tests/edge/test_worker_feed.py` and `tests/tracking/test_counting.py`.
- **Cost and limits:** A line that itself moves starts anew, and can miss an object that is crossing it then.
