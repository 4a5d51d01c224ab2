"""Procedural 3D streets seen by fixed cameras at any height and angle. They are training data only."""
