"""Reads a CSV file of devices, with their budget options and labels, as a spreadsheet saves it."""

import contextlib
import csv
import difflib
import functools
import io
import itertools
import logging
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

from dpsplit.accountant.budget_options import FEATURE_RHO_MESSAGE, BudgetOptions, parse_budget_options
from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_bounded_file
from dpsplit.common.spreadsheets import escape_cell, find_header, read_rows, unescape_cell
from dpsplit.protocol import labels
from dpsplit.protocol.identity import check_name
from dpsplit.protocol.labels import DEVICE_KEY, Labels

MAX_FILE_BYTES = 64 * 2**20
MAX_LINE_COUNT = 2**20  # as in a spreadsheet
MAX_LINE_LENGTH = 2**16
_MAX_COLUMN_COUNT = 1000
_MAX_PLAN_COUNT = 50_000  # each distinct frame rate costs a search for its limits
_BUDGET_COLUMNS = tuple(BudgetOptions.model_fields)
_SYNONYM_PREFIXES = {
    "fps": ("framerate", "framess", "framespers"),
    "hours_per_day": ("hday", "hrday", "hourday", "hoursday", "hrs"),
}
# The labels of a spreadsheet's summary rows, and of a repeated header.
_NON_DEVICE_PATTERN = re.compile(
    r"(grand|sub)?[ _-]?(totals?|sum)|average|avg|mean|median|count|(zwischen|gesamt)?summe|gesamt(ergebnis)?"
    r"|totaa?le?|somme|device[ _-]?id",
    re.IGNORECASE,
)

ValueT = TypeVar("ValueT")

_logger = logging.getLogger(__name__)


class _Table(NamedTuple):
    header: list[str]
    rows: Iterator[tuple[int, list[str]]]  # each with its number in the file
    delimiter: str


def read_device_table(path: Path, *, has_labels: bool = False) -> dict[str, BudgetOptions]:
    """Return each row's options by device. A column that looks like a misspelled option is an error.

    Other columns are named as ignored, unless the caller reads them as labels and sets `has_labels`.
    """
    with _open_table(path) as table:
        _check_budget_columns(table.header)
        other_columns = [name for name in dict.fromkeys(table.header) if name not in ("", DEVICE_KEY, *_BUDGET_COLUMNS)]
        if other_columns and not has_labels:
            _logger.warning("these columns of the table are ignored: %s", ", ".join(map(repr, other_columns)))
        columns = [name for name in _BUDGET_COLUMNS if name in table.header]

        @functools.cache
        def parse_options(*cells: str) -> BudgetOptions:
            if parse_options.cache_info().currsize >= _MAX_PLAN_COUNT:
                raise InvalidInputError(f"more than {_MAX_PLAN_COUNT} rows have distinct budget values; split the file")
            pairs = zip(columns, cells, strict=True)
            values = {name: _normalize_value(name, cell, table.delimiter) for name, cell in pairs if cell}
            return parse_budget_options(*map(values.get, _BUDGET_COLUMNS))

        return _parse_rows(table, columns, parse_options, allows_unnamed_columns=True)


def read_label_table(path: Path, *, has_budget_options: bool = False) -> dict[str, Labels]:
    """Return each row's labels by device, with an empty value for an empty cell.

    With `has_budget_options`, the columns of those options are no labels, and the file need not have any.
    """
    with _open_table(path) as table:
        excluded_columns = ("", DEVICE_KEY, *(_BUDGET_COLUMNS if has_budget_options else ()))
        keys = [labels.check_key(name) for name in table.header if name not in excluded_columns]
        if len(keys) > labels.MAX_LABEL_COUNT:
            raise InvalidInputError(f"the header has {len(keys)} labels; the limit is {labels.MAX_LABEL_COUNT}")
        if not (keys or has_budget_options):
            raise InvalidInputError(f"the header has no column besides {DEVICE_KEY}")

        @functools.lru_cache(maxsize=2**16)
        def parse_value(key: str, cell: str) -> str:
            return labels.normalize_value(key, unescape_cell(cell))

        def parse_labels(*cells: str) -> Labels:
            return dict(zip(keys, map(parse_value, keys, cells), strict=True))

        return _parse_rows(table, keys, parse_labels, allows_unnamed_columns=has_budget_options)


def format_label_table(keys: Sequence[str], labels_by_device: Mapping[str, Labels]) -> bytes:
    """Return the file that `read_label_table` reads. Its byte order mark makes spreadsheets read it as UTF-8."""
    file = io.StringIO()
    writer = csv.writer(file)
    writer.writerow([DEVICE_KEY, *map(escape_cell, keys)])
    writer.writerows(
        [device_id, *[escape_cell(device_labels.get(key, "")) for key in keys]]
        for device_id, device_labels in labels_by_device.items()
    )
    return file.getvalue().encode("utf-8-sig")


@contextlib.contextmanager
def _open_table(path: Path) -> Iterator[_Table]:
    """Every error, also one that the caller raises, gets the file's name."""
    try:
        content = read_bounded_file(path, MAX_FILE_BYTES)
        if max(content.count(b"\n"), content.count(b"\r")) > MAX_LINE_COUNT:
            raise InvalidInputError(f"the file has more than {MAX_LINE_COUNT} lines")
        if max(map(len, content.splitlines()), default=0) > MAX_LINE_LENGTH:
            raise InvalidInputError(f"a line has more than {MAX_LINE_LENGTH} bytes")
        # Every value that is read refuses a replacement character, so one can pass only in an ignored column.
        table = _find_header(content.decode("utf-8-sig", errors="replace"))
        if (column_count := len(set(table.header) - {""})) > _MAX_COLUMN_COUNT:
            raise InvalidInputError(f"the header has {column_count} columns; the limit is {_MAX_COLUMN_COUNT}")
        yield table
    except (OSError, ValueError, csv.Error, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def _parse_rows(
    table: _Table, columns: Sequence[str], parse_cells: Callable[..., ValueT], *, allows_unnamed_columns: bool
) -> dict[str, ValueT]:
    """Return, by device, the result of `parse_cells` for its cells of `columns`."""
    header = table.header
    for column in (DEVICE_KEY, *columns):
        if header.count(column) > 1:
            raise InvalidInputError(f"the column {column} appears twice")
    indexes = [header.index(name) for name in (DEVICE_KEY, *columns)]
    # The first column of a data frame's export numbers the rows, and has no name.
    unnamed_indexes = [index for index, name in enumerate(header) if index and not (name or allows_unnamed_columns)]
    devices: dict[str, ValueT] = {}
    for row_number, row in table.rows:
        row += [""] * (len(header) - len(row))
        device_id, *cells = [row[index].strip() for index in indexes]
        device_id = unescape_cell(device_id)
        try:
            if "".join(row[len(header) :]).strip():
                raise InvalidInputError(f"{len(row)} values for {len(header)} columns")
            for index in unnamed_indexes:
                if row[index].strip():
                    raise InvalidInputError(f"{row[index][:80]!r} is in a column without a name")
            if not (device_id or any(cells)):
                continue
            if _NON_DEVICE_PATTERN.fullmatch(device_id.rstrip(":")):
                raise InvalidInputError(f"{device_id!r} starts a summary or header row, not a device; delete the row")
            if check_name(device_id) in devices:
                raise InvalidInputError(f"device {device_id} is listed twice")
            devices[device_id] = parse_cells(*cells)
        except InvalidInputError as error:
            raise InvalidInputError(f"row {row_number}: {error}") from error
    if not devices:
        raise InvalidInputError("no device follows the header row")
    return devices


def _find_header(text: str) -> _Table:
    def is_header(row_number: int, cells: list[str]) -> bool:
        if len(cells) > MAX_LINE_LENGTH:  # quoted line breaks let a row span lines
            raise InvalidInputError(f"row {row_number} has {len(cells)} values")
        return DEVICE_KEY in _normalize_header(cells)

    header = find_header(text, is_header)
    if header is None:
        raise InvalidInputError(f"no header row has a {DEVICE_KEY} column; the file must be CSV in UTF-8")
    # In a lenient pass, an unclosed quote would join the following rows into one cell.
    rows = itertools.islice(read_rows(text, header.delimiter, is_strict=True), header.row_number, None)
    return _Table(_normalize_header(header.cells), rows, header.delimiter)


def _normalize_header(cells: list[str]) -> list[str]:
    return [labels.normalize_key(unescape_cell(cell)) for cell in cells]


def _check_budget_columns(header: list[str]) -> None:
    """A budget cannot be lowered later, so a column that is meant to set one must not be taken for another."""
    missing_columns = [name for name in _BUDGET_COLUMNS if name not in header]
    for column in dict.fromkeys(header):
        if column in ("", DEVICE_KEY, *_BUDGET_COLUMNS):
            continue
        if column == "feature_rho":
            raise InvalidInputError(f"column {column}: {FEATURE_RHO_MESSAGE}")
        matches = difflib.get_close_matches(column, missing_columns, cutoff=0.75) or [
            name for name in missing_columns if _resembles_column(column, name)
        ]
        if matches:
            raise InvalidInputError(f"unknown column {column!r}; rename it to {matches[0]}, or remove it")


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
