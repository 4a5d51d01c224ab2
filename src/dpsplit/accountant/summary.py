"""Summaries of accounts, for operators."""

import array
import heapq
import statistics
import time
from collections.abc import Collection, Iterable
from typing import Any, Literal

from dpsplit.accountant.budget_options import MIN_HOURS_PER_DAY, MIN_PLANNED_FPS, get_cached_profile
from dpsplit.accountant.ledger import Account
from dpsplit.accountant.plan_changes import infer_usage
from dpsplit.configuration.deployment import Configuration
from dpsplit.privacy.accounting import COST_PER_EPSILON, convert_cost_to_rho
from dpsplit.privacy.guarantees import compute_hourly_spend
from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.protocol.account_messages import BudgetTotals, DeviceRecord, FleetSummary
from dpsplit.transport.credentials import EXPIRY_WARNING_DAYS

# A forecast starts from the plan, which weighs as much as this many seconds of observed frames.
# A forecast starts from the plan, which stands in for the rest of the first week, since traffic varies within one.
_PLAN_WEIGHT_S = 7 * 86400
_MAX_PLAN_WEIGHT_FRACTION = 0.01  # of the planned frames
_MIN_RELEASE_COST = LEVEL_COSTS[0]
_MAX_NAMED_DEVICE_COUNT = 10


class _SpendDistribution:
    def __init__(self) -> None:
        self._fractions = array.array("d")
        self._max_spend = 0
        self.exhausted_count = 0

    def add_spend(self, spend: int, budget: int) -> None:
        if budget:
            self._fractions.append(spend / budget)
        self._max_spend = max(self._max_spend, spend)

    def build_totals(self) -> BudgetTotals:
        fractions = self._fractions or [0.0]
        return BudgetTotals(self.exhausted_count, self._max_spend, statistics.median(fractions), max(fractions))


class SummaryBuilder:
    """Takes a fleet page by page, and keeps 16 bytes of each account."""

    def __init__(self, *, now_s: float) -> None:
        self._warning_time_s = now_s + EXPIRY_WARNING_DAYS * 86400
        self._features, self._training = _SpendDistribution(), _SpendDistribution()
        self._device_count = self._revoked_count = self._expiring_count = self._closed_count = 0
        self._max_frame_cost = self._max_window_cost = 0
        self._first_expiries: list[tuple[int, str]] = []

    def add_accounts(self, accounts: Iterable[Account]) -> None:
        for account in accounts:
            if settings := account.weakest_settings:
                self._max_frame_cost = max(self._max_frame_cost, settings.max_frame_cost)
                self._max_window_cost = max(self._max_window_cost, settings.max_window_cost)
            if has_device_run(account):
                self._features.add_spend(account.feature_spend, account.feature_budget)
                self._training.add_spend(account.training_spend, account.training_budget)
            if account.is_revoked:
                self._revoked_count += 1
                continue
            self._device_count += 1
            self._closed_count += account.is_closed
            self._features.exhausted_count += get_account_state(account) == "exhausted"
            self._training.exhausted_count += not account.remaining_training_budget
            if 0 < account.certificate_expires_at_s <= self._warning_time_s:
                self._expiring_count += 1
                self._first_expiries.append((account.certificate_expires_at_s, account.device_id))
        self._first_expiries = heapq.nsmallest(_MAX_NAMED_DEVICE_COUNT, self._first_expiries)

    def build_summary(self) -> FleetSummary:
        return FleetSummary(
            device_count=self._device_count,
            revoked_count=self._revoked_count,
            features=self._features.build_totals(),
            training=self._training.build_totals(),
            max_frame_cost=self._max_frame_cost,
            max_window_cost=self._max_window_cost,
            closed_count=self._closed_count,
            expiring_count=self._expiring_count,
            expiring_device_ids=[device_id for _, device_id in self._first_expiries],
        )


def summarize_fleet(accounts: Collection[Account]) -> FleetSummary:
    builder = SummaryBuilder(now_s=time.time())
    builder.add_accounts(accounts)
    return builder.build_summary()


def has_device_run(account: Account) -> bool:
    frozen_spend = account.frozen and account.frozen.feature_spend
    return bool(account.settings or account.feature_spend or account.training_spend or frozen_spend)


def get_account_state(account: Account) -> Literal["active", "closed", "exhausted", "revoked"]:
    if account.is_revoked:
        return "revoked"
    if account.is_closed:
        return "closed"
    return "active" if account.unreserved_budget or account.unspent_grant >= _MIN_RELEASE_COST else "exhausted"


def estimate_frame_cost(account: Account, *, fps: float, max_mean_cost: float) -> float:
    """Return the mean cost of the coming frames, forfeited grants included.

    A device paces its spend to last for the planned frames, but a release never costs less than the lowest level.
    """
    remaining_budget = account.unreserved_budget + account.unspent_grant
    remaining_frame_count = max(account.planned_frame_count - account.captured_frame_count, 1)
    paced_cost = max(remaining_budget / remaining_frame_count, _MIN_RELEASE_COST)
    frame_count = account.captured_frame_count - account.closed_frame_count
    sample_frame_count = min(_PLAN_WEIGHT_S * fps, _MAX_PLAN_WEIGHT_FRACTION * account.planned_frame_count)
    plan_frame_count = max(1, sample_frame_count - frame_count)
    spend = account.feature_spend - account.unspent_grant + min(paced_cost, max_mean_cost) * plan_frame_count
    return min(paced_cost, spend / (frame_count + plan_frame_count))


def build_device_record(account: Account, configuration: Configuration) -> DeviceRecord:
    """Return an account with a forecast in days, from the device's own plan, frame rate and spend."""
    usage, settings, state = infer_usage(configuration, account), account.settings, get_account_state(account)
    fps = max(settings.fps if settings else usage.fps or configuration.fleet.fps, MIN_PLANNED_FPS)
    cap = settings.max_frame_cost if settings else get_cached_profile(configuration.privacy, usage.profile).cap
    cap, frames_per_day = max(cap, 1), usage.frames_per_day * fps / (usage.fps or fps)
    frames_per_day = max(frames_per_day, fps * 3600 * MIN_HOURS_PER_DAY)
    frame_count = account.captured_frame_count
    remaining_budget = account.unreserved_budget + account.unspent_grant if state == "active" else 0
    hourly_spend = compute_hourly_spend(cap=cap, fps=fps)
    frame_cost = estimate_frame_cost(account, fps=fps, max_mean_cost=hourly_spend / (fps * 3600))
    forecast_days = remaining_budget / frame_cost / frames_per_day
    return DeviceRecord(
        device_id=account.device_id,
        state=state,
        feature_spend=account.feature_spend,
        feature_budget=account.feature_budget,
        training_spend=account.training_spend,
        training_budget=account.training_budget,
        captured_frame_count=frame_count,
        planned_days_left=max(0, account.planned_frame_count - frame_count) / frames_per_day,
        forecast_days_left=None if state in ("closed", "revoked") else forecast_days,
        remaining_hours=remaining_budget / hourly_spend,
        frozen=account.frozen,
        certificate_expires_at_s=account.certificate_expires_at_s or None,
        settings=account.settings,
        weakest_settings=account.weakest_settings,
        has_unreported_runs=account.has_unreported_runs,
    )


def describe_account(account: Account, configuration: Configuration) -> dict[str, Any]:
    """Return the row of `dpsplit budget show`. Its `feature_rho` values are those of the frozen ledger."""
    record, frozen = build_device_record(account, configuration), account.frozen
    return {
        "device_id": record.device_id,
        "state": record.state,
        "feature_epsilon_spent": record.feature_spend / COST_PER_EPSILON,
        "feature_epsilon": record.feature_budget / COST_PER_EPSILON,
        "remaining_hours": record.remaining_hours,
        "feature_rho_spent": convert_cost_to_rho(frozen.feature_spend) if frozen else None,
        "feature_rho": convert_cost_to_rho(frozen.feature_budget) if frozen else None,
        "training_rho_spent": convert_cost_to_rho(record.training_spend),
        "training_rho": convert_cost_to_rho(record.training_budget),
        "captured_frame_count": record.captured_frame_count,
        "planned_days_left": record.planned_days_left,
        "forecast_days_left": record.forecast_days_left,
        "incarnation": account.incarnation,
        "key_digest": account.key_digest.hex(),
    }
