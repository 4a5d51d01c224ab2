# Bug 229: an unanswered save is shown as failed

- **Found by:** The round's opening testers, in a browser.
- **Symptom:** With the feed service paused, the page said "The change failed". The change was applied, and the next save blamed another operator.
- **Cause:** The page took a timeout for a refusal, and kept its old precondition.
- **Fix:** Only a 4xx status is a failure. The draft remembers each layout with an unknown outcome. It takes one as its base when a poll or a conflict shows that the store has it. The page's server cancels a call that the browser has abandoned.
- **Test:** `tests/monitoring/test_page_editor.py`, and with paused services `tests/monitoring/test_page.py`.
