"""One device's account, and every transition of it. Nothing here does I/O.

No transition lowers a spend, a budget, an incarnation or a frame limit, and none lets a spend exceed its budget.
Every transition is idempotent, so a caller that does not know whether a commit took effect can repeat it.
"""

import math
from collections.abc import Mapping

from msgspec import Struct, field
from msgspec.structs import asdict, replace

from dpsplit.common.errors import (
    BudgetExhaustedError,
    ConflictError,
    FencedError,
    InvalidInputError,
    PermissionDeniedError,
)
from dpsplit.privacy.profiles import PROFILE_EPSILONS
from dpsplit.protocol.account_messages import CameraSettings, FrozenLedger
from dpsplit.protocol.budget_messages import (
    MAX_BUDGET_FRACTION,
    MAX_SOURCE_COUNT,
    Grant,
    OpenIncarnationRequest,
    Receipt,
    ReserveBudgetRequest,
)
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.messages import MAX_ROUND_INCREMENT

FORMAT_VERSION = 3
MAX_COUNT = 2**63 - 1
_MAX_UNSTORED_ROUND_COUNT = 1000
PLAN_TOTAL_NAMES = ("feature_budget", "training_budget", "planned_frame_count")


class Usage(Struct, frozen=True, array_like=True):
    """What a feature budget was sized for."""

    profile: str
    fps: float | None  # None if an earlier release did not record it
    frames_per_day: float
    is_custom: bool = False  # an operator chose the total, so no command for the whole fleet changes it


class BudgetPlan(Struct, frozen=True, kw_only=True):
    """Thousandths of epsilon for features, millionths of rho for training, and a lifetime in frames."""

    feature_budget: int
    training_budget: int
    planned_frame_count: int
    usage: Usage | None = None

    def __post_init__(self) -> None:
        for name in PLAN_TOTAL_NAMES:
            value = getattr(self, name)
            if not isinstance(value, int) or not 0 <= value <= MAX_COUNT:
                raise InvalidInputError(f"{name} must be an integer between 0 and {MAX_COUNT}, got {value!r}")


class Account(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`feature_spend` counts every grant in full, used or not. An empty `nonce` means that no run is open.

    A stored account omits the fields that have their defaults, so no default may change within a format version.
    """

    format_version: int = field(default_factory=lambda: FORMAT_VERSION)  # the result of a factory is never omitted
    device_id: str
    key_digest: bytes
    is_revoked: bool = False
    feature_budget: int
    feature_spend: int = 0
    training_budget: int
    training_spend: int = 0
    planned_frame_count: int
    usage: Usage | None = None
    frozen: FrozenLedger | None = None  # of a device that an earlier release enrolled
    closed_frame_count: int = 0  # captured before `open_budget`
    earlier_frame_count: int = 0  # captured by all fenced runs
    incarnation: int = 0
    nonce: bytes = b""
    incarnation_total: int = 0
    incarnation_spend: int = 0  # the part of `incarnation_total` that the run has reported as used
    incarnation_frame_count: int = 0
    frame_limits: Mapping[bytes, int] = {}  # by the keyed identifier of a recorded source
    last_round_number: int = 0
    last_parameters_digest: bytes = b""
    last_upload_digest: bytes = b""
    board_id: bytes | None = None  # of the board that holds the lease, unless that has expired
    hardware_id: bytes | None = None  # of the same board
    lease_s: int = 0  # the longest that the open run was given
    restore_version: int = 0  # of the open run's grants
    restored_incarnation: int = 0  # the backup's, until a run opens after the restore; else 0
    certificate_expires_at_s: int = 0
    # The end of the enrolled certificate, or of a later one that the device has shown; else 0.
    admitted_until_s: int = 0
    credential_number: int = 0  # that the latest run has reported, or 0
    settings: CameraSettings | None = None
    weakest_settings: CameraSettings | None = None
    profile_change_count: int = 0  # orders the changes of two operators whose clocks cannot
    has_unreported_runs: bool = False
    estimated_spends: tuple[int, int] = (0, 0)  # the parts of both spends that only a restore has charged

    @property
    def unreserved_budget(self) -> int:
        return self.feature_budget - self.feature_spend

    @property
    def confirmed_spends(self) -> tuple[int, int]:
        """The feature spend and the training spend of which a grant or a receipt is known."""
        feature_estimate, training_estimate = self.estimated_spends
        return max(0, self.feature_spend - feature_estimate), max(0, self.training_spend - training_estimate)

    @property
    def unspent_grant(self) -> int:
        return self.incarnation_total - self.incarnation_spend if self.nonce else 0

    @property
    def is_closed(self) -> bool:
        return self.frozen is not None and self.usage is None

    @property
    def remaining_training_budget(self) -> int:
        return self.training_budget - self.training_spend

    @property
    def captured_frame_count(self) -> int:
        return self.earlier_frame_count + self.incarnation_frame_count


def create_account(device_id: str, key_digest: bytes, plan: BudgetPlan) -> Account:
    return Account(device_id=device_id, key_digest=key_digest, **asdict(plan))


def check_device_key(account: Account, key_digest: bytes) -> None:
    if key_digest != account.key_digest:
        raise PermissionDeniedError(f"the certificate's key is not the enrolled key of device {account.device_id}")
    if account.is_revoked:
        raise PermissionDeniedError(f"device {account.device_id} is revoked")


def needs_certificate(account: Account, now_s: float) -> bool:
    """Return whether the last verified certificate has expired, or ends before the one that the device states."""
    return account.admitted_until_s < max(now_s, account.certificate_expires_at_s)


def record_certificate(account: Account, expires_at_s: int) -> Account:
    return replace(account, admitted_until_s=max(account.admitted_until_s, expires_at_s))


def fence_incarnation(account: Account, *, increment: int = 1) -> Account:
    """End the open run, if any. Its grant stays charged, and no run holds the new incarnation."""
    return replace(
        account,
        incarnation=account.incarnation + increment,
        nonce=b"",
        incarnation_total=0,
        incarnation_spend=0,
        earlier_frame_count=account.captured_frame_count,
        incarnation_frame_count=0,
    )


def is_leased(account: Account, request: OpenIncarnationRequest) -> bool:
    """Return whether another board than the request's may still be using frames."""
    is_same_hardware = account.hardware_id is not None and account.hardware_id == request.hardware_id
    return account.board_id not in (None, request.board_id) and not (
        is_same_hardware or _has_holder_rebooted(account, request)
    )


def _has_holder_rebooted(account: Account, request: OpenIncarnationRequest) -> bool:
    """A copy of the holder's disk has the account's latest grant only until the holder gets its next one."""
    if not (request.has_rebooted and request.stored_grant):
        return False
    grant = decode_message(request.stored_grant.body, Grant)
    latest_grant = account.incarnation, account.incarnation_total, account.restore_version
    return (grant.incarnation, grant.cumulative_total, grant.restore_version) == latest_grant


def find_required_profile(account: Account, request: OpenIncarnationRequest) -> str | None:
    """Return the enrolled profile, if the request's is weaker."""
    if not (request.settings and account.usage):
        return None
    enrolled_epsilon = PROFILE_EPSILONS.get(account.usage.profile, math.inf)
    return account.usage.profile if enrolled_epsilon < PROFILE_EPSILONS.get(request.settings.profile, 0) else None


def open_incarnation(
    account: Account, request: OpenIncarnationRequest, *, is_lease_expired: bool = False, restore_version: int = 0
) -> Account:
    """Open the run of `request.nonce` if the expected incarnation is current, and no other board holds the lease.

    The result holds the open run's nonce.
    """
    if request.nonce == account.nonce or request.expected_incarnation != account.incarnation:
        return account
    if find_required_profile(account, request):
        return account
    if is_leased(account, request):
        if not is_lease_expired:
            return account
    elif request.is_reopening and account.nonce:
        raise FencedError(f"a later run of device {account.device_id} holds incarnation {account.incarnation}")
    _check_source_capacity(account, request.source_id)
    return replace(
        fence_incarnation(account),
        nonce=request.nonce,
        board_id=request.board_id,
        hardware_id=request.hardware_id,
        lease_s=0,
        restore_version=restore_version,
        restored_incarnation=0,
        certificate_expires_at_s=request.certificate_expires_at_s or account.certificate_expires_at_s,
        credential_number=request.credential_number,
        settings=request.settings,
        weakest_settings=merge_weakest_settings(account.weakest_settings, request.settings),
    )


def find_first_reservation(account: Account, request: OpenIncarnationRequest) -> ReserveBudgetRequest | None:
    """Return the request's reservation, if it is for the open run, and the request has opened that."""
    reservation = request.reservation
    is_own_run = reservation and account.nonce == request.nonce and account.incarnation == reservation.incarnation
    return reservation if is_own_run else None


def close_incarnation(account: Account, incarnation: int) -> Account:
    """End the run and its lease. A delayed reservation of that run is then refused."""
    if incarnation != account.incarnation or not account.nonce:
        return account
    return replace(account, nonce=b"", board_id=None)


def merge_weakest_settings(earlier: CameraSettings | None, later: CameraSettings | None) -> CameraSettings | None:
    """Return the settings with the higher cost of a frame, and with each other limit the weaker of the two."""
    if earlier is None or later is None:
        return earlier or later
    return replace(
        max(later, earlier, key=lambda settings: settings.max_frame_cost),
        max_window_cost=max(earlier.max_window_cost, later.max_window_cost),
        fps=max(earlier.fps, later.fps),
        mask_count=_merge_mask_counts(earlier.mask_count, later.mask_count),
    )


def _merge_mask_counts(earlier: int | None, later: int | None) -> int | None:
    """Return the fewest masks of any run. If one run's number is unknown, so is that, unless the other had none."""
    if earlier is None or later is None:
        return 0 if 0 in (earlier, later) else None
    return min(earlier, later)


def is_grant_recorded(account: Account | None, grant: Grant) -> bool:
    """Return whether `account` is at or after the state from which `grant` was signed."""
    if account is None:
        return False
    return (account.incarnation, account.incarnation_total) >= (grant.incarnation, grant.cumulative_total)


def raise_spend(account: Account, *, feature_spend: int = 0, training_spend: int = 0) -> Account:
    """Confirm what the device knows to be spent, and charge whatever exceeds the estimate of a restore."""
    earlier_feature, earlier_training = account.confirmed_spends
    if feature_spend <= earlier_feature and training_spend <= earlier_training:
        return account
    feature = max(earlier_feature, min(feature_spend, account.feature_budget))
    training = max(earlier_training, min(training_spend, account.training_budget))
    return replace(
        account,
        feature_spend=max(account.feature_spend, feature),
        training_spend=max(account.training_spend, training),
        estimated_spends=(max(0, account.feature_spend - feature), max(0, account.training_spend - training)),
    )


def reserve_budget(account: Account, request: ReserveBudgetRequest, *, is_offloading_stopped: bool = False) -> Account:
    """Raise the run's total to `request.cumulative_total`, or to what fits, and charge the difference."""
    if request.incarnation != account.incarnation or not account.nonce:
        raise FencedError(
            f"incarnation {request.incarnation} of device {account.device_id} is not open; "
            f"the account is at incarnation {account.incarnation}"
        )
    account = raise_spend(account, feature_spend=request.known_spend)
    available_budget = 0 if is_offloading_stopped else account.unreserved_budget
    optional_total = int(MAX_BUDGET_FRACTION * (account.unreserved_budget + account.incarnation_total))
    total = min(request.cumulative_total, max(request.cumulative_total - request.optional_cost, optional_total))
    charge = max(0, min(total - account.incarnation_total, available_budget))
    frame_limits = account.frame_limits
    frame_limit = request.frame_limit if request.can_release(account.incarnation_total + charge) else 0
    if request.source_id is not None and frame_limit > frame_limits.get(request.source_id, 0):
        _check_source_capacity(account, request.source_id)
        frame_limits = {**frame_limits, request.source_id: frame_limit}
    frame_count = min(request.frame_count, MAX_COUNT - account.earlier_frame_count)
    return replace(
        account,
        feature_spend=account.feature_spend + charge,
        incarnation_total=account.incarnation_total + charge,
        incarnation_spend=max(account.incarnation_spend, min(request.spent_total, account.incarnation_total)),
        incarnation_frame_count=max(account.incarnation_frame_count, frame_count),
        lease_s=max(account.lease_s, request.lease_s),
        frame_limits=frame_limits,
        has_unreported_runs=account.has_unreported_runs or (charge > 0 and account.settings is None),
    )


def charge_update(account: Account, receipt: Receipt, *, cost: int, stored_round_number: int = 0) -> Account:
    """Charge the upload that `receipt` names. A device has one upload per round, and its rounds only increase.

    The increase is bounded, since a charge for a very large number would refuse every later round.
    """
    charged_upload = (account.last_round_number, account.last_parameters_digest, account.last_upload_digest)
    if (receipt.round_number, receipt.parameters_digest, receipt.upload_digest) == charged_upload:
        return account
    if receipt.round_number <= account.last_round_number:
        raise ConflictError(
            f"device {account.device_id} cannot be charged for this upload of round {receipt.round_number}: "
            f"it was charged for another upload in round {account.last_round_number}"
        )
    max_round_number = min(
        max(account.last_round_number, stored_round_number) + _MAX_UNSTORED_ROUND_COUNT,
        account.last_round_number + MAX_ROUND_INCREMENT,
    )
    if receipt.round_number > max_round_number:
        raise ConflictError(
            f"round {receipt.round_number} is too far above round {stored_round_number} in the store, or above round "
            f"{account.last_round_number}, for which device {account.device_id} was last charged"
        )
    if cost > account.remaining_training_budget:
        raise BudgetExhaustedError(
            f"an upload of round {receipt.round_number} costs {cost}, "
            f"and device {account.device_id} has a remaining training budget of {account.remaining_training_budget}"
        )
    return replace(
        account,
        training_spend=account.training_spend + cost,
        last_round_number=receipt.round_number,
        last_parameters_digest=receipt.parameters_digest,
        last_upload_digest=receipt.upload_digest,
    )


def open_budget(account: Account, plan: BudgetPlan) -> Account:
    """Give a closed account its first feature budget. Any other account stays as it is."""
    if not account.is_closed:
        return account
    return raise_budget(replace(account, usage=plan.usage, closed_frame_count=account.captured_frame_count), plan)


def raise_budget(account: Account, plan: BudgetPlan) -> Account:
    """Raise each total that is below the plan's. The others stay, and a closed feature budget stays closed."""
    account = replace(account, training_budget=max(account.training_budget, plan.training_budget))
    is_raised = plan.feature_budget > account.feature_budget or plan.planned_frame_count > account.planned_frame_count
    if account.is_closed:
        return account
    if not is_raised:  # the profile also limits each release, so it applies without a higher total
        usage = replace(account.usage, profile=plan.usage.profile) if account.usage and plan.usage else account.usage
        return replace(account, usage=usage)
    return replace(
        account,
        feature_budget=max(account.feature_budget, plan.feature_budget),
        planned_frame_count=max(rescale_frame_count(account, plan.usage), plan.planned_frame_count),
        usage=plan.usage or account.usage,
    )


def rescale_frame_count(account: Account, usage: Usage | None) -> int:
    """Return the planned frame count that keeps the account's lifetime, if `usage` has fewer frames per day."""
    if usage and account.usage and usage.frames_per_day < account.usage.frames_per_day:
        return round(account.planned_frame_count * usage.frames_per_day / account.usage.frames_per_day)
    return account.planned_frame_count


def revoke_device(account: Account) -> Account:
    return account if account.is_revoked else replace(fence_incarnation(account), is_revoked=True)


def replace_key(account: Account, key_digest: bytes) -> Account:
    """Move the account, with all its spend, to a new board. This also ends a revocation."""
    if key_digest == account.key_digest:
        return account
    return replace(fence_incarnation(account), key_digest=key_digest, is_revoked=False, board_id=None)


def _check_source_capacity(account: Account, source_id: bytes | None) -> None:
    """A new source is refused when the table is full: an evicted limit would let a frame be released twice."""
    is_new_source = source_id is not None and source_id not in account.frame_limits
    if is_new_source and len(account.frame_limits) >= MAX_SOURCE_COUNT:
        raise ConflictError(
            f"device {account.device_id} has released frames of {MAX_SOURCE_COUNT} recorded sources, "
            "which is the limit; enrol another device for further files"
        )
