"""Reads a CSV file of devices, as a spreadsheet saves it."""

import csv
import difflib
import functools
import io
import itertools
import logging
import re
from collections.abc import Iterator
from pathlib import Path

from dpsplit.accountant.budget_options import FEATURE_RHO_MESSAGE, BudgetOptions, parse_budget_options
from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_bounded_file
from dpsplit.pki.enrollment import check_name

MAX_FILE_BYTES = 64 * 2**20
MAX_LINE_COUNT = 2**20  # as in a spreadsheet
MAX_LINE_LENGTH = 2**16
_MAX_COLUMN_COUNT = 1000
_MAX_PLAN_COUNT = 50_000  # each distinct frame rate costs a search for its limits
_ID_COLUMN = "device_id"
_COLUMNS = (_ID_COLUMN, *BudgetOptions.model_fields)
_SYNONYM_PREFIXES = {
    "fps": ("framerate", "framess", "framespers"),
    "hours_per_day": ("hday", "hrday", "hourday", "hoursday", "hrs"),
}
_DELIMITERS = ",;\t|"
_MAX_TITLE_ROW_COUNT = 20
# The labels of a spreadsheet's summary rows, and of a repeated header.
_NON_DEVICE_PATTERN = re.compile(
    r"(grand|sub)?[ _-]?(totals?|sum)|average|avg|mean|median|count|(zwischen|gesamt)?summe|gesamt(ergebnis)?"
    r"|totaa?le?|somme|device[ _-]?id",
    re.IGNORECASE,
)

_logger = logging.getLogger(__name__)


def read_device_table(path: Path) -> dict[str, BudgetOptions]:
    """Return each row's options by device. Other columns are ignored, unless one looks like a misspelled option."""
    try:
        content = read_bounded_file(path, MAX_FILE_BYTES)
        if max(content.count(b"\n"), content.count(b"\r")) > MAX_LINE_COUNT:
            raise InvalidInputError(f"the file has more than {MAX_LINE_COUNT} lines")
        if max(map(len, content.splitlines()), default=0) > MAX_LINE_LENGTH:
            raise InvalidInputError(f"a line has more than {MAX_LINE_LENGTH} bytes")
        # Every value that is read must be ASCII, so replacement characters can pass only in ignored columns.
        devices = _parse_table(content.decode("utf-8-sig", errors="replace"))
    except (OSError, ValueError, csv.Error, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
    if not devices:
        raise InvalidInputError(f"{path}: no device follows the header row")
    return devices


def _parse_table(text: str) -> dict[str, BudgetOptions]:
    header, rows, delimiter = _find_header(text)
    _check_header(header)
    devices: dict[str, BudgetOptions] = {}
    indexes = [header.index(name) if name in header else None for name in _COLUMNS]

    @functools.cache
    def parse_options(*cells: str) -> BudgetOptions:
        if parse_options.cache_info().currsize >= _MAX_PLAN_COUNT:
            raise InvalidInputError(f"more than {_MAX_PLAN_COUNT} rows have distinct budget values; split the file")
        pairs = zip(_COLUMNS[1:], cells, strict=True)
        return parse_budget_options(
            *(_normalize_value(name, cell, delimiter) if cell else None for name, cell in pairs)
        )

    for row_number, row in rows:
        device_id, *cells = (row[index].strip() if index is not None and index < len(row) else "" for index in indexes)
        try:
            if "".join(row[len(header) :]).strip():
                raise InvalidInputError(f"{len(row)} values for {len(header)} columns")
            if not (device_id or any(cells)):
                continue
            if _NON_DEVICE_PATTERN.fullmatch(device_id.rstrip(":")):
                raise InvalidInputError(f"{device_id!r} starts a summary or header row, not a device; delete the row")
            if check_name(device_id) in devices:
                raise InvalidInputError(f"device {device_id} is listed twice")
            devices[device_id] = parse_options(*cells)
        except InvalidInputError as error:
            raise InvalidInputError(f"row {row_number}: {error}") from error
    return devices


def _find_header(text: str) -> tuple[list[str], Iterator[tuple[int, list[str]]], str]:
    for delimiter in _DELIMITERS:
        for row_count, row in itertools.islice(_read_rows(text, delimiter, is_strict=False), _MAX_TITLE_ROW_COUNT):
            if len(row) > MAX_LINE_LENGTH:  # quoted line breaks let a row span lines
                raise InvalidInputError(f"row {row_count} has {len(row)} values")
            header = [re.sub(r"[\s_-]+", "_", cell.strip().lower()).replace("deviceid", _ID_COLUMN) for cell in row]
            if _ID_COLUMN in header:
                # In a lenient pass, an unclosed quote would join the following rows into one cell.
                return header, itertools.islice(_read_rows(text, delimiter, is_strict=True), row_count, None), delimiter
    raise InvalidInputError(f"no header row has a {_ID_COLUMN} column; the file must be CSV in UTF-8")


def _read_rows(text: str, delimiter: str, *, is_strict: bool) -> Iterator[tuple[int, list[str]]]:
    file = io.StringIO(text, newline="")
    return enumerate(csv.reader(file, delimiter=delimiter, skipinitialspace=True, strict=is_strict), 1)


def _check_header(header: list[str]) -> None:
    """A budget cannot be lowered later, so a column that is meant to set one must not be ignored."""
    columns = [column for column in dict.fromkeys(header) if column]
    if len(columns) > _MAX_COLUMN_COUNT:
        raise InvalidInputError(f"the header has {len(columns)} columns; the limit is {_MAX_COLUMN_COUNT}")
    missing_columns = [name for name in _COLUMNS if name not in header]
    for column in columns:
        if column in _COLUMNS:
            if header.count(column) > 1:
                raise InvalidInputError(f"the column {column} appears twice")
            continue
        if column == "feature_rho":
            raise InvalidInputError(f"column {column}: {FEATURE_RHO_MESSAGE}")
        matches = difflib.get_close_matches(column, missing_columns, cutoff=0.75) or [
            name for name in missing_columns if _resembles_column(column, name)
        ]
        if matches:
            raise InvalidInputError(f"unknown column {column!r}; rename it to {matches[0]}, or remove it")
    if ignored_columns := [column for column in columns if column not in _COLUMNS]:
        _logger.warning("these columns of the table are ignored: %s", ", ".join(map(repr, ignored_columns)))


def _resembles_column(column: str, name: str) -> bool:
    """Return whether `column` shares a word with `name`, has its letters in another order, or is a synonym of it."""
    words = re.findall(r"[a-z]+", column)
    # A header such as CameraFPS has no separator. "rho" alone is also a part of unrelated words.
    shares_word = any(
        word in words or (word in column and word not in ("rho", "id"))
        for word in set(name.split("_")) - {"per", "day"}
    )
    return shares_word or sorted(column) == sorted(name) or "".join(words).startswith(_SYNONYM_PREFIXES.get(name, ()))


def _normalize_value(name: str, text: str, delimiter: str) -> str:
    """Accept a decimal comma, and refuse a separator that could as well group thousands."""
    separators = "," if delimiter == "," else ",."
    if re.fullmatch(rf"[1-9]\d{{0,2}}[{separators}]\d{{3}}", text):
        raise InvalidInputError(f"{name} = {text!r} is ambiguous; remove a thousands separator, or append a decimal 0")
    if re.fullmatch(r"\d+,\d+", text):
        return text.replace(",", ".")
    return text.lower() if name == "profile" else text
