"""Runs a fleet of real processes under faults, records its history and checks the promises."""
