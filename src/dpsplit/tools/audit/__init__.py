"""Checks of the privacy claims: the canary scan of traffic, and trained attacks on releases."""
