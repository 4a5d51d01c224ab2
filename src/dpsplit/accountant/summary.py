"""Figures about the whole fleet's accounts."""

import statistics
from collections.abc import Collection

from dpsplit.accountant.ledger import Account
from dpsplit.accountant.records import Switches
from dpsplit.privacy.accounting import convert_cost_to_rho
from dpsplit.protocol.account_messages import BudgetTotals, FleetSummary


def summarize_fleet(accounts: Collection[Account], switches: Switches) -> FleetSummary:
    active_accounts = [account for account in accounts if not account.is_revoked]
    return FleetSummary(
        device_count=len(active_accounts),
        revoked_count=len(accounts) - len(active_accounts),
        features=_summarize_spend([(account.feature_spend, account.feature_budget) for account in active_accounts]),
        training=_summarize_spend([(account.training_spend, account.training_budget) for account in active_accounts]),
        is_offloading_stopped=switches.is_offloading_stopped,
        is_training_paused=switches.is_training_paused,
    )


def _summarize_spend(spends_and_budgets: list[tuple[int, int]]) -> BudgetTotals:
    fractions = [spend / budget if budget else 1.0 for spend, budget in spends_and_budgets] or [0.0]
    return BudgetTotals(
        exhausted_count=sum(spend == budget for spend, budget in spends_and_budgets),
        max_spent_rho=convert_cost_to_rho(max((spend for spend, _ in spends_and_budgets), default=0)),
        median_spent_fraction=statistics.median(fractions),
        max_spent_fraction=max(fractions),
    )
