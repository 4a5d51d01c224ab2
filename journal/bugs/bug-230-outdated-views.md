# Bug 230: the camera views keep outdated states and counts

- **Found by:** The round's opening testers, in a browser.
- **Symptom:** With the feed service paused, cameras stayed "Offloading", and the counts of today stayed under another date.
- **Cause:** The views changed only after a successful response.
- **Fix:** A failed poll shows states as unknown. A new period clears the charts at once. The live view tells unanswered requests from absent releases.
- **Test:** `tests/monitoring/test_page.py`
- **Cost and limits:** A state remains until its request times out, which is up to 12 s.
