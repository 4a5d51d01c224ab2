"""Per-device budgets: the ledger, the server that charges it, and the operator's client."""
