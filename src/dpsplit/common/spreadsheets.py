"""Text in CSV files that a spreadsheet opens, and may save again."""

import re

_FORMULA_PATTERN = re.compile(r"'*[=+\-@]")
_NUMBER_PATTERN = re.compile(r"-[0-9]+(\.[0-9]+)?")
_QUOTED_TEXT_PATTERN = re.compile(r'="([^"]*)"')


def escape_cell(text: str) -> str:
    """Put an apostrophe before a text that a spreadsheet would run as a formula. A negative number needs none."""
    return f"'{text}" if _FORMULA_PATTERN.match(text) and not _NUMBER_PATTERN.fullmatch(text) else text


def unescape_cell(text: str) -> str:
    """Undo `escape_cell`, and the formula ="007" with which other programs keep leading zeros."""
    if text.startswith("'") and _FORMULA_PATTERN.match(text):
        return text[1:]
    match = _QUOTED_TEXT_PATTERN.fullmatch(text) if text.startswith("=") else None
    return match[1] if match else text
