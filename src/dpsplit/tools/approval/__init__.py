"""Measuring a model, and signing it for the release path. It runs on the machine that holds the approval key."""

DEFAULT_MAX_LOSS = 0.05  # of one class's AP50
# Of the change of the trainable vector that is signed unattended (journal/approval.md).
DEFAULT_MAX_NORM = 250.0
