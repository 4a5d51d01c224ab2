"""Counts, from the edge's tracks to a planner's query."""
