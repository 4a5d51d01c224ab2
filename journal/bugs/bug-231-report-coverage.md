# Bug 231: the page and the privacy report cover different cameras

- **Found by:** The round's opening testers, in a browser.
- **Symptom:** The median spend was 0.00% on the page and 27.45% in the report. The report omitted cameras that never ran, and listed a sign-in for an unopened link.
- **Cause:** Each computed its own median. The appendix came from reported settings. The action `sign_in` is logged when a link is issued.
- **Fix:** Both use the fleet summary, which now covers every camera that has ever run. The report lists cameras without settings, and calls the action "Issue a sign-in link".
- **Test:** `tests/monitoring/test_privacy_report.py`
- **Cost and limits:** The spend in `dpsplit status` changes in the same way.
