# Bug 233: the page shades parts of a zone that are not counted

- **Found by:** The round's opening testers, at the unit level.
- **Symptom:** The centre of a star-shaped zone was shaded.
- **Cause:** SVG fills by the nonzero rule, and the counter uses the even-odd rule.
- **Fix:** `fill-rule: evenodd`.
- **Test:** `tests/monitoring/test_page_editor.py`
