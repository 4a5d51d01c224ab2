"""The coordinator role: rounds and the model registry."""
