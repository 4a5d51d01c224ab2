"""What operators record and read about the fleet's accounts."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Empty, Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition

MAX_REASON_LENGTH = 500
MAX_NAMED_DEVICE_COUNT = 256

_Size = Annotated[float, Meta(ge=1e-6, le=1e6)]
_ShortText = Annotated[str, Meta(pattern=r"^[A-Za-z0-9.+!_-]{1,64}\Z")]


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


def check_reason(reason: str) -> None:
    if len(reason) > MAX_REASON_LENGTH or not reason.isprintable():
        raise InvalidInputError(
            f"reason must be one printable line of at most {MAX_REASON_LENGTH} characters, got {reason[:60]!r}"
        )


class CameraSettings(Struct, frozen=True, array_like=True):
    """The configuration that determines a device's guarantee. The costs bound one frame, and the worst 10 s."""

    profile: _ShortText
    max_frame_cost: Count
    max_window_cost: Count
    fps: _Size
    software_version: _ShortText
    mask_count: Count | None = None  # None for a run of an earlier release


class FrozenSettings(Struct, frozen=True, array_like=True):
    """The settings that a device of release 0.2 reported. The costs are for a face-sized region."""

    profile: str
    max_frame_cost: int
    max_window_cost: int
    fps: float
    camera_type: str
    # The smallest and largest side of the protected region, and the frame's width and height, in source pixels.
    region: tuple[float, float, int, int]
    software_version: str


class FrozenLedger(Struct, frozen=True, kw_only=True, array_like=True):
    """The feature ledger of release 0.1 or 0.2, in millionths of rho. Nothing is granted from it."""

    feature_budget: int
    feature_spend: int
    planned_frame_count: int
    settings: FrozenSettings | None
    weakest_settings: FrozenSettings | None
    has_unreported_runs: bool


class DeviceRecord(Struct, frozen=True, kw_only=True, array_like=True):
    """An account as monitors see it. Features are in thousandths of epsilon, and training in millionths of rho."""

    device_id: str
    state: Literal["active", "closed", "exhausted", "revoked"]
    feature_spend: int
    feature_budget: int
    training_spend: int
    training_budget: int
    captured_frame_count: int
    planned_days_left: float
    forecast_days_left: float | None  # None if the account is closed or revoked
    certificate_expires_at_s: int | None
    settings: CameraSettings | None  # of the latest run
    weakest_settings: CameraSettings | None  # the largest costs and frame rate of any run
    has_unreported_runs: bool  # a restore lost the settings of some runs
    remaining_hours: float = 0.0  # at the highest spend that the cap and the frame rate allow
    frozen: FrozenLedger | None = None


class ListDevicesRequest(Struct, frozen=True):
    """Asks for `device_ids`, or without any, for the page of devices whose names follow `after_device_id`."""

    after_device_id: Annotated[str, Meta(max_length=64)] = ""
    device_ids: Annotated[tuple[Name, ...], Meta(max_length=MAX_NAMED_DEVICE_COUNT)] = ()
    partition: Partition = ALL_CAMERAS  # the page omits the other devices


class DevicePage(Struct, frozen=True):
    records: list[DeviceRecord]
    is_last: bool
    last_device_id: str = ""  # which may be an omitted one


class BudgetTotals(Struct, frozen=True):
    """The spend of one kind of budget over the devices that have ever run. Fractions are of each device's budget.

    `exhausted_count` instead covers the devices that are not revoked.
    """

    exhausted_count: int
    max_spend: int
    median_spent_fraction: float
    max_spent_fraction: float


class FleetSummary(Struct, frozen=True):
    device_count: int
    revoked_count: int
    features: BudgetTotals
    training: BudgetTotals
    max_frame_cost: int  # of any camera's weakest settings
    max_window_cost: int
    expiring_count: int  # devices whose certificate has expired or is about to
    expiring_device_ids: list[str]  # the first few to expire
    closed_count: int = 0  # devices that wait for `dpsplit budget open`
    age_s: float = 0.0  # since the scan of the accounts started


class SummaryResponse(Struct, frozen=True):
    summary: FleetSummary | None  # None while the accountant is still scanning the accounts
    is_scan_long: bool = False  # the fleet is large, so the rest of that scan takes seconds


# Served by the accountants, because a monitor has no access to the store.
_READERS = [Role.OPERATOR, Role.MONITOR, Role.FEED]
GET_FLEET_SUMMARY = Method("get_fleet_summary", Empty, SummaryResponse, _READERS)
LIST_DEVICES = Method(
    "list_devices", ListDevicesRequest, DevicePage, _READERS, max_request_bytes=2**15, max_response_bytes=2**22
)
