"""Federated training rounds, and the registry of their model versions."""
