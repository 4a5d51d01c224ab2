"""Per-device budgets: the ledger, its plans, and the server that charges it."""
