"""Checks a recorded history against the conditions of docs/promises.md, with its own arithmetic."""

from dpsplit.tools.simulation.checker.fleet import CheckedRun, check_history

__all__ = ["CheckedRun", "check_history"]
