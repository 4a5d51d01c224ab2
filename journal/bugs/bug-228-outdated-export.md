# Bug 228: importing an outdated export deletes newer lines

- **Found by:** The round's opening testers, in a browser.
- **Symptom:** A line that was saved between `lines export` and `lines import` vanished, and nothing named it.
- **Cause:** The import had no precondition.
- **Fix:** An export has `exported_digests`. An import that would delete or move a shape of a camera whose digest differs is refused, and names the shapes. The checked layouts are the requests' `expected_layouts`. Digests of the content, unlike the store's revisions, stay valid after a restore.
- **Test:** `tests/monitoring/test_page_editor.py`
- **Cost and limits:** Undoing changes with an old export needs `--overwrite`, as can a second edit of a file that was already imported. Release 0.3 refuses a file with the new key. A change during a large import stops it after some cameras.
