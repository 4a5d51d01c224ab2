# Bug 232: an ended sign-in drops the draft, and times have no zone

- **Found by:** The round's opening testers, in a browser.
- **Symptom:** Unsaved lines vanished with the sign-in. The page named no time zone, and exported local days in UTC.
- **Cause:** The read-only editor cleared all drafts. The server dated the browser's boundaries in its own time zone.
- **Fix:** Drafts belong to the tab. The header names the zone. An export request has each interval's UTC offset, so the server need not know the zone's name.
- **Test:** `tests/monitoring/test_page_editor.py` and `tests/monitoring/test_page.py`.
- **Cost and limits:** A draft is only in its tab's memory, so the new link must be opened there.
