"""Checks a recorded history against the conditions of docs/promises.md, with its own arithmetic."""

from dpsplit.simulation.checker.fleet import CheckedRun, check_history
from dpsplit.simulation.checker.host import summarize_history, write_host_summary

__all__ = ["CheckedRun", "check_history", "summarize_history", "write_host_summary"]
