# Bug 821: leaving a camera's view during a save breaks the next save

- **Found by:** A tester.
- **Symptom:** The next save failed, and blamed another operator.
- **Cause:** The view copied its draft's base when it ended, and the save updated only the original.
- **Fix:** One `Draft` per camera owns the base and the running save, whichever view shows it.
- **Test:** `tests/monitoring/test_page_editor.py`
