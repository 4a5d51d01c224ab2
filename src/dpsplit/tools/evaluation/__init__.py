"""Accuracy through the production mechanism and inference path."""
