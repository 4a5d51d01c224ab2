"""What operators do to a deployment: changes of budgets and trust, backup and restore."""
