"""Turns the accounts of a backup into accounts that cover whatever the devices can have released since. No I/O."""

import math
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from dpsplit.accountant import ledger, records
from dpsplit.accountant.ledger import Account
from dpsplit.administration.change_log import Change
from dpsplit.administration.recovery.logged_changes import CLOCK_MARGIN_S, decode_actions
from dpsplit.administration.recovery.round_restoration import advance_number
from dpsplit.configuration.privacy import MAX_FPS, PrivacySettings
from dpsplit.migrations.frozen_ledger import charge_frozen_ledger, list_default_profiles
from dpsplit.privacy.profiles import PROFILE_EPSILONS, Profile, get_profile
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.budget_messages import MAX_GRANT_S
from dpsplit.protocol.statement_chunks import collect_device_keys
from dpsplit.store.label_records import BUCKET_PREFIX, select_later_bucket
from dpsplit.store.records import encode_record
from dpsplit.store.statement_records import decode_chunks, list_statements, select_highest_statement

# A restore's first version grows by at least 1 a second. This is several times the rate at which one account commits.
_INCARNATIONS_PER_VERSION = 10_000
_COUNTER_NAMES = (
    *ledger.PLAN_TOTAL_NAMES,
    "feature_spend",
    "training_spend",
    "incarnation",
    "earlier_frame_count",
    "closed_frame_count",
    "profile_change_count",
)


@dataclass(frozen=True, kw_only=True)
class LostPeriod:
    """Upper bounds on what happened after the backup. `active_s` ends when the old store stopped, `elapsed_s` now."""

    elapsed_s: float
    active_s: float
    grant_s: float = MAX_GRANT_S  # after `active_s`, or between its intervals, in which lost grants can be spent
    max_fps: float
    round_count: int
    max_update_cost: int  # that a coordinator can have planned for one round
    last_round_number: int
    first_version: int = 0  # after the restore


@dataclass(frozen=True)
class AccountSnapshot:
    """An account in the backup, or in a logged change. A change's spend includes the `covered_period` before it."""

    account: Account
    covered_period: LostPeriod | None = None
    is_migrated: bool = True  # False if it was stored in an earlier format, whose feature ledger could still grow


def decode_accounts(values: Mapping[str, bytes]) -> list[Account]:
    return [
        records.decode_record(key, values[key], Account) for key in values if key.startswith(records.ACCOUNT_PREFIX)
    ]


def decode_snapshots(values: Mapping[str, bytes], covered_period: LostPeriod | None = None) -> list[AccountSnapshot]:
    snapshots = []
    for account in decode_accounts(values):
        key = records.get_account_key(account.device_id)
        is_migrated = records.read_format_version(key, values[key]) == ledger.FORMAT_VERSION
        snapshots.append(AccountSnapshot(account, covered_period, is_migrated))
    return snapshots


def merge_changes(values: Mapping[str, bytes], changes: Iterable[Change]) -> dict[str, bytes]:
    """Return `values` after those `changes` whose log entry it lacks, in order.

    No spend, budget or number of an account decreases, and no revoked key returns, in whichever order the operators'
    clocks put the changes. Model versions are left to `merge_model_changes`.
    """
    merged, changes = dict(values), list(changes)
    statements = list_statements([values, *(change.puts for change in changes)])
    changes = [
        change
        for change in changes
        if not any(key.startswith(records.LOG_PREFIXES) and key in values for key in change.puts)
    ]
    revoked_device_keys = collect_device_keys(statements, decode_chunks(values))
    stored_actions = sorted(decode_actions(values).values(), key=lambda action: action.time_s)
    repeated_actions = [action for change in changes for action in decode_actions(change.puts).values()]
    revoked_device_keys |= _find_forked_keys(stored_actions, repeated_actions)
    repeated_ids = {action.action_id for action in repeated_actions}
    profile_actions = {  # by device: the latest change of its profile
        device_id: action
        for action in stored_actions
        for device_id, fields in action.changes.items()
        if "profile" in fields
    }
    for change in changes:
        actions = list(decode_actions(change.puts).values())
        is_enrollment = any(action.action == "enroll" for action in actions)
        for key, value in change.puts.items():
            if key.startswith(records.ACCOUNT_PREFIX) and key in merged:
                earlier, later = (records.decode_record(key, item, Account) for item in (merged[key], value))
                if is_enrollment:  # by a store that lacked the account; only a raise increases a budget
                    later = replace(later, usage=None, **dict.fromkeys(ledger.PLAN_TOTAL_NAMES, 0))
                elif actions and change.awaits_confirmation:  # release 0.3 did not log a change of the profile
                    later = _merge_profile(earlier, later, actions[0], profile_actions, repeated_ids)
                value = encode_record(_merge_accounts(earlier, later, revoked_device_keys))
            elif key.startswith(BUCKET_PREFIX) and key in merged:
                value = select_later_bucket(key, merged[key], value)
            if key.startswith(records.MODEL_ACTION_PREFIX) or not key.startswith("models/"):
                merged[key] = value
    return merged | select_highest_statement(statements)


def restore_accounts(
    accounts: Iterable[Account], snapshots: Iterable[AccountSnapshot], period: LostPeriod, privacy: PrivacySettings
) -> list[Account]:
    """Fence each account, and charge every frame at the cap and every round at the most that it can have cost.

    Each of an account's `snapshots` gives a bound: its spend, plus the charge for the rest of `period`. The largest
    counts. The profile is the weakest that is configured, that the device has run, or that its budget was sized for.
    """
    profiles = {name: get_profile(name) for name in PROFILE_EPSILONS}
    snapshots_by_device = defaultdict(list)
    for snapshot in snapshots:
        snapshots_by_device[snapshot.account.device_id].append(snapshot)
    restored_accounts = []
    for account in accounts:
        own_snapshots = snapshots_by_device[account.device_id]
        names = {privacy.profile}.union(*(_list_profile_names(item.account, privacy) for item in own_snapshots))
        name = max(names & profiles.keys(), key=lambda name: profiles[name].cap)
        if account.frozen and not any(item.is_migrated for item in own_snapshots):
            frozen = charge_frozen_ledger(account.frozen, profile_name=name, duration_s=period.active_s)
            account = replace(account, frozen=frozen)
        restored_accounts.append(_restore_account(account, own_snapshots, period, profiles[name]))
    return restored_accounts


def _list_profile_names(account: Account, privacy: PrivacySettings) -> list[str]:
    frozen = account.frozen
    sources = (account.usage, account.weakest_settings, frozen.weakest_settings if frozen else None)
    names = [source.profile for source in sources if source]
    return names + (list_default_profiles(frozen, rate_fraction=privacy.rate_fraction) if frozen else [])


def _compute_charges(period: LostPeriod | None, account: Account, profile: Profile) -> tuple[int, int]:
    """Return the largest feature spend and training spend of `account` in `period`."""
    if period is None:
        return 0, 0
    # A file reports its own rate, but a device takes at most `MAX_FPS` of its frames in a second.
    max_fps = max(period.max_fps, min(account.weakest_settings.fps, MAX_FPS) if account.weakest_settings else 0)
    if account.frame_limits:  # `fleet.fps` does not limit a file
        max_fps = max(max_fps, MAX_FPS)
    # A file's frames can arrive faster than its timestamps advance, and only those fill the token bucket.
    feature_charge = profile.cap * math.ceil(max_fps * (period.active_s + period.grant_s))
    return feature_charge, period.max_update_cost * period.round_count


def _restore_account(
    account: Account, snapshots: Sequence[AccountSnapshot], period: LostPeriod, profile: Profile
) -> Account:
    feature_spend, training_spend = feature_charge, training_charge = _compute_charges(period, account, profile)
    for snapshot in snapshots:
        covered_feature_charge, covered_training_charge = _compute_charges(snapshot.covered_period, account, profile)
        feature_spend = max(feature_spend, snapshot.account.feature_spend + feature_charge - covered_feature_charge)
        training_spend = max(
            training_spend, snapshot.account.training_spend + training_charge - covered_training_charge
        )
    incarnation = advance_number(
        account.incarnation + 1,
        min_number=_INCARNATIONS_PER_VERSION * period.first_version,
        max_lost_count=_INCARNATIONS_PER_VERSION * period.elapsed_s,
    )
    spends = min(account.feature_budget, feature_spend), min(account.training_budget, training_spend)
    feature_estimate, training_estimate = (
        max(0, spend - max((snapshot.account.confirmed_spends[index] for snapshot in snapshots), default=0))
        for index, spend in enumerate(spends)
    )
    return replace(
        ledger.fence_incarnation(account, increment=incarnation - account.incarnation),
        feature_spend=spends[0],
        training_spend=spends[1],
        estimated_spends=(feature_estimate, training_estimate),
        frame_limits=dict.fromkeys(account.frame_limits, ledger.MAX_COUNT),
        last_round_number=max(account.last_round_number, period.last_round_number),
        lease_s=MAX_GRANT_S,
        restored_incarnation=account.restored_incarnation or account.incarnation,
        last_parameters_digest=b"",
        last_upload_digest=b"",
        has_unreported_runs=True,  # the settings of runs since the backup are lost
    )


def _find_forked_keys(stored_actions: list[OperatorAction], repeated_actions: list[OperatorAction]) -> set[bytes]:
    """Return the new keys of repeated replacements that have not seen a possibly later revocation of their device.

    After a rollback that has lost a replacement, `revoke` names only the device's earlier key.
    """
    revocations: dict[str, OperatorAction] = {}  # by device, unless a replacement has ended it
    for action in sorted(stored_actions + repeated_actions, key=lambda action: action.time_s):
        for device_id, fields in action.changes.items():
            if action.action == "revoke" and fields.get("is_revoked"):
                revocations[device_id] = action
            elif action.action == "replace_board" and "is_revoked" in fields:
                revocations.pop(device_id, None)
    return {
        bytes.fromhex(str(fields["key_digest"]))
        for action in repeated_actions
        if action.action == "replace_board"
        for device_id, fields in action.changes.items()
        if (revocation := revocations.get(device_id))
        and "key_digest" in fields
        and "is_revoked" not in fields
        and revocation.time_s > action.time_s - (0 if revocation.operator == action.operator else CLOCK_MARGIN_S)
    }


def _merge_profile(
    earlier: Account,
    later: Account,
    action: OperatorAction,
    profile_actions: dict[str, OperatorAction],
    repeated_ids: Container[str],
) -> Account:
    """Return `later` with the profile that applies after `action`, and update `profile_actions`.

    Two operators' changes within the clock margin are ordered by `profile_change_count`. Of two changes in no certain
    order, the stricter stays. Any other action has only copied the profile, possibly from a change that was never
    confirmed, so it never weakens one.
    """
    if not (earlier.usage and later.usage):
        return later
    previous = profile_actions.get(later.device_id)
    margin_s = CLOCK_MARGIN_S if previous and previous.operator != action.operator else 0
    follows_in_log = (
        previous is not None and previous.operator == action.operator and previous.action_id in repeated_ids
    )
    is_later = previous is None or follows_in_log or action.time_s >= previous.time_s + margin_s
    is_change, profile = "profile" in action.changes.get(later.device_id, {}), earlier.usage.profile
    is_concurrent = previous is not None and abs(action.time_s - previous.time_s) < margin_s
    counts = earlier.profile_change_count, later.profile_change_count
    if is_change and is_concurrent and 0 < min(counts) < max(counts):
        if later.profile_change_count < earlier.profile_change_count:
            return replace(later, usage=replace(later.usage, profile=profile))
        is_later = True
    if is_change and is_later:
        profile, profile_actions[later.device_id] = later.usage.profile, action
    elif is_change or is_later:
        profile = min(profile, later.usage.profile, key=lambda name: PROFILE_EPSILONS.get(name, math.inf))
    return replace(later, usage=replace(later.usage, profile=profile))


def _merge_accounts(earlier: Account, later: Account, revoked_device_keys: Container[bytes]) -> Account:
    """The operator may have read `later` before the backup's snapshot, so each counter takes the larger value."""
    earlier = replace(earlier, planned_frame_count=ledger.rescale_frame_count(earlier, later.usage))
    counters = {name: max(getattr(earlier, name), getattr(later, name)) for name in _COUNTER_NAMES}
    is_key_outdated = later.key_digest in revoked_device_keys and earlier.key_digest not in revoked_device_keys
    key_digest = earlier.key_digest if is_key_outdated else later.key_digest
    frozen_ledgers = filter(None, (later.frozen, earlier.frozen))
    return replace(
        later,
        usage=later.usage or earlier.usage,
        frozen=max(frozen_ledgers, key=lambda item: (item.feature_budget, item.feature_spend), default=None),
        key_digest=key_digest,
        is_revoked=key_digest in revoked_device_keys or (earlier.is_revoked and key_digest == earlier.key_digest),
        frame_limits={**earlier.frame_limits, **later.frame_limits},
        weakest_settings=ledger.merge_weakest_settings(earlier.weakest_settings, later.weakest_settings),
        has_unreported_runs=earlier.has_unreported_runs or later.has_unreported_runs,
        **counters,
    )
