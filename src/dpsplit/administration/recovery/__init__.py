"""Backups of the store, and the restore that undercounts no spend."""
