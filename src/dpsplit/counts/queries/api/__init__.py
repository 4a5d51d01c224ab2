"""The read-only HTTP API for counts and cameras."""
