# Bug 703: `budget open` raised training budgets without listing that

- Found by: a tester.
- Symptom: with the fleet's CSV file, a camera's training budget rose from rho 0.5 to 8. The preview did not mention training, and no reason was needed.
- Cause: `budget open` and `budget raise` build their plans with one function, which applies `training_rho`.
- Fix: `budget open` keeps the training budget, as the manual says, and its preview states that. It refuses `--training-rho`. Listing the raise instead would still have applied it in a script with `--yes`.
- Cost: a script that passes `--training-rho` to `budget open` needs a `budget raise`.
- Test: `test_earlier_ledger_is_frozen_and_each_budget_opens_with_its_own_plan` in tests/cli/test_budget_upgrade.py.
