"""`report.json`, `report.html` and the terminal's table of promises."""

import json
from pathlib import Path
from typing import Any

from dpsplit.tools.simulation.checker import check_history
from dpsplit.tools.simulation.layout import HISTORY_DIRECTORY_NAME
from dpsplit.tools.simulation.report.conditions import build_promise_table, describe_verdict
from dpsplit.tools.simulation.report.content import build_report

__all__ = ["build_promise_table", "describe_verdict", "write_report"]


def write_report(output_directory: Path) -> dict[str, Any]:
    """Check the history in `output_directory`, write both reports beside it, and return the content of the first."""
    from dpsplit.tools.simulation.report.page import render_page  # Matplotlib takes half a second to import

    checked_run = check_history(output_directory / HISTORY_DIRECTORY_NAME)
    report = build_report(checked_run)
    (output_directory / "report.json").write_text(json.dumps(report, indent=1, allow_nan=False), "utf-8")
    (output_directory / "report.html").write_text(render_page(report, checked_run), "utf-8")
    return report
