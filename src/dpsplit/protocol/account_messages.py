"""What operators record and read about the fleet's accounts."""

from msgspec import Struct

from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method


class OperatorAction(Struct, frozen=True, kw_only=True):
    """One entry of the operators' log, written in the transaction that makes the change.

    A command that needs several transactions writes one entry in each, all with the same `action_id`.
    """

    format_version: int = 1
    action_id: str
    time_s: float
    operator: str
    action: str
    reason: str = ""
    # By device, or by another subject: the fields that changed, with their new values.
    changes: dict[str, dict[str, bool | int | str]] = {}


class BudgetTotals(Struct, frozen=True):
    """The spend of one kind of budget over the devices that are not revoked. Fractions are of each device's budget."""

    exhausted_count: int
    max_spent_rho: float
    median_spent_fraction: float
    max_spent_fraction: float


class FleetSummary(Struct, frozen=True):
    device_count: int
    revoked_count: int
    features: BudgetTotals
    training: BudgetTotals
    is_offloading_stopped: bool
    is_training_paused: bool


# Served by the accountants, because a monitor has no access to the store.
GET_FLEET_SUMMARY = Method("get_fleet_summary", Empty, FleetSummary, [Role.OPERATOR, Role.MONITOR])
