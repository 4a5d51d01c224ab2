"""A device's part in training rounds: labels, the update and its upload."""
