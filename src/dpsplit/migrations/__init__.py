"""Reads the formats that earlier releases have stored. Each module serves the package that owns the data."""
