"""Text in CSV files that a spreadsheet opens, and may save again."""

import csv
import io
import itertools
import re
from collections.abc import Callable, Iterator
from typing import NamedTuple

_DELIMITERS = ",;\t|"
_MAX_TITLE_ROW_COUNT = 20
_FORMULA_PATTERN = re.compile(r"'*[=+\-@]")
_NUMBER_PATTERN = re.compile(r"-[0-9]+(\.[0-9]+)?")
_QUOTED_TEXT_PATTERN = re.compile(r'="([^"]*)"')


class Header(NamedTuple):
    cells: list[str]
    row_number: int  # from 1
    delimiter: str


def find_header(text: str, is_header: Callable[[int, list[str]], bool]) -> Header | None:
    """Return the first row for which `is_header(row_number, cells)` holds with a usual delimiter."""
    for delimiter in _DELIMITERS:
        for row_number, row in itertools.islice(read_rows(text, delimiter, is_strict=False), _MAX_TITLE_ROW_COUNT):
            if is_header(row_number, row):
                return Header(row, row_number, delimiter)
    return None


def read_rows(text: str, delimiter: str, *, is_strict: bool) -> Iterator[tuple[int, list[str]]]:
    """Yield each row after its number."""
    file = io.StringIO(text, newline="")
    return enumerate(csv.reader(file, delimiter=delimiter, skipinitialspace=True, strict=is_strict), 1)


def escape_cell(text: str) -> str:
    """Put an apostrophe before a text that a spreadsheet would run as a formula. A negative number needs none."""
    return f"'{text}" if _FORMULA_PATTERN.match(text) and not _NUMBER_PATTERN.fullmatch(text) else text


def unescape_cell(text: str) -> str:
    """Undo `escape_cell`, and the formula ="007" with which other programs keep leading zeros."""
    if text.startswith("'") and _FORMULA_PATTERN.match(text):
        return text[1:]
    match = _QUOTED_TEXT_PATTERN.fullmatch(text) if text.startswith("=") else None
    return match[1] if match else text
