"""The `dpsplit` command: one module per command group."""
