"""Masks and round rules that the roles share. No I/O."""
