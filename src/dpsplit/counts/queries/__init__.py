"""Reads cameras and counts for the commands, the HTTP API and the page."""
