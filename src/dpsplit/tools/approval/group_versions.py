"""Gives a version to some of a group's cameras, and takes it back, so that every camera's versions keep rising.

A camera never loads a lower version or serial number than it holds. So weights that must follow later ones are
committed again under a new number: a group's at its start, or the serving ones at its end.
"""

import logging
import math
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from dpsplit.administration.change_log import append_change
from dpsplit.administration.group_changes import GroupEditor, Members, describe_selector
from dpsplit.administration.model_changes import log_model_change
from dpsplit.common.errors import ConflictError, InvalidInputError
from dpsplit.detector.model import Model, parse_model
from dpsplit.protocol.groups import DeviceKeys, Rule, Selector, SettingKind, compute_device_keys, read_serial
from dpsplit.protocol.messages import ServingVersion
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.tools.approval.approver import Approver
from dpsplit.tools.approval.inspection import Inspector
from dpsplit.trust.approval_key import KEY_FILE_NAME

MAX_VERSION_RULE_COUNT = 16  # every worker of every edge holds each of these versions

_logger = logging.getLogger(__name__)


class VersionRequest(NamedTuple):
    """Without a `version`, `model` is committed. With one, it is the approver's own file of that version."""

    selector: Selector
    version: int | None
    model: Model | None
    percent: float


def _check_approval_key(key_directory: Path, purpose: str) -> None:
    if not (key_directory / KEY_FILE_NAME).exists():
        raise InvalidInputError(
            f"{purpose} needs the approval key, which {key_directory} lacks; pass --key-directory, or run this "
            "command on the key's machine"
        )


def _can_follow(serving: ServingVersion, pinned: ServingVersion) -> bool:
    """Return whether a camera that holds `pinned` accepts `serving`."""
    return serving.version >= pinned.version and read_serial(serving) >= read_serial(pinned)


def sample_devices(keys: DeviceKeys, count: int, digest: bytes) -> DeviceKeys:
    """Return `count` of `keys`, in an order of the model's `digest`, so that each trial has other cameras."""
    ranks = (keys ^ np.uint64(int.from_bytes(digest[:8]))) * np.uint64(int.from_bytes(digest[8:16]) | 1)
    return keys[np.argsort(ranks)[:count]]


class GroupVersions:
    def __init__(self, editor: GroupEditor, key_directory: Path, reason: str) -> None:
        self._editor = editor
        self._runtime = editor.client.runtime
        self._registry = RegistryClient(self._runtime)
        self._key_directory = key_directory
        self._reason = reason

    async def set_version(self, request: VersionRequest, get_inspector: Callable[[], Inspector]) -> None:
        """Weights that are earlier than the serving ones do not stay the latest, since rounds would train those."""
        serving = await self._registry.get_serving_version()
        statement = await self._registry.get_version(request.version) if request.version else None
        model = parse_model(await self._registry.get_content(statement)) if statement else request.model
        assert model is not None
        if request.model not in (None, model):
            raise InvalidInputError(f"--model is not the file of version {request.version}")
        earlier_members = self._list_version_members()
        rule = self._editor.find_rule(request.selector, SettingKind.VERSION)
        keys = await self._select_members(request, model, rule, earlier_members)
        pinned = rule.model if rule else None
        # A camera that is new to the group may hold the serving version, so it needs one that is not earlier.
        held_models = [pinned] if pinned else []
        held_models += [serving] if rule is None or len(keys) > len(earlier_members[rule]) else []
        other_models = self._editor.table.models.values()
        chosen = await self._find_usable_version(model, held_models, [serving, *held_models, *other_models])
        if chosen is None:
            _check_approval_key(self._key_directory, "a version other than the serving one")
            min_version = max(item.version for item in (serving, *held_models))
            chosen = await self._approve_model(request, model, pinned, min_version, get_inspector())
        await log_model_change(self._editor.client, chosen.version)

        def check_members(members: Members) -> None:
            if {item for item in members if item.model} != earlier_members.keys():
                raise ConflictError("another command has changed the groups' versions meanwhile; repeat this one")

        now_s = self._runtime.get_wall_time_s()
        is_unchanged = rule and chosen == pinned and len(keys) == len(earlier_members[rule])
        set_at_s = rule.set_at_s if rule and is_unchanged else now_s
        new_rule = Rule(request.selector, SettingKind.VERSION, set_at_s, model=chosen, percent=request.percent)
        await self._editor.set_rules({new_rule: keys}, check_members)
        later_serving = await self._registry.get_serving_version()
        if not is_unchanged and later_serving.version > max(serving.version, chosen.version):
            raise ConflictError(
                f"version {later_serving.version} began to serve during this command, and the group's cameras that "
                f"have loaded it cannot return to version {chosen.version}; remove the setting, and set it again"
            )
        if request.version is not None and request.version < serving.version:
            await self.raise_serving_version(chosen)

    async def raise_serving_version(self, pinned: ServingVersion) -> None:
        """Give the serving weights a later number, unless a camera that holds `pinned` accepts their present one."""
        serving = await self._registry.get_serving_version()
        if _can_follow(serving, pinned):
            return
        if not serving.version:
            raise ConflictError("no version serves; run `dpsplit models approve`")
        _check_approval_key(self._key_directory, f"a return to the weights of version {serving.version}")
        version = await Approver(self._runtime, self._key_directory, self._reason).renew_serving_model()
        await log_model_change(self._editor.client, version)
        _logger.warning("the weights of version %d now serve as version %d", serving.version, version)

    def _list_version_members(self) -> Members:
        return {rule: keys for rule, keys in self._editor.table.list_members().items() if rule.model}

    async def _select_members(
        self, request: VersionRequest, model: Model, rule: Rule | None, earlier_members: Members
    ) -> DeviceKeys:
        """Return the rule's cameras, and further ones up to `request.percent`. Another group's cameras stay there."""
        if rule is None and len(earlier_members) >= MAX_VERSION_RULE_COUNT:
            raise InvalidInputError(f"{MAX_VERSION_RULE_COUNT} groups have a version, which is the limit")
        if rule and request.percent < rule.percent:
            raise InvalidInputError(
                f"--percent {request.percent:g} is below the {rule.percent:g}% of {describe_selector(rule.selector)} "
                "that have a version; return them with `dpsplit groups remove --version` first"
            )
        selected_keys = compute_device_keys(await self._editor.list_devices(request.selector))
        own_keys = earlier_members[rule] if rule else selected_keys[:0]
        free_keys = np.setdiff1d(selected_keys, np.concatenate([own_keys, *earlier_members.values()]))
        kept_count = int(np.isin(own_keys, selected_keys).sum())
        count = math.ceil(round(request.percent * (kept_count + len(free_keys)) / 100, 6)) - kept_count
        keys: DeviceKeys = np.concatenate([own_keys, sample_devices(free_keys, max(0, count), model.digest)])
        if not len(keys):
            raise InvalidInputError(
                f"none of the {len(selected_keys):,} cameras of {describe_selector(request.selector)} is without the "
                "version of another group; see `dpsplit groups list`"
            )
        return keys

    async def _find_usable_version(
        self, model: Model, held_models: list[ServingVersion], candidates: list[ServingVersion]
    ) -> ServingVersion | None:
        """Return one of `candidates` that has the weights of `model`, and can follow all of `held_models`."""
        for candidate in candidates:
            is_valid = candidate.version and read_serial(candidate) >= self._runtime.fleet.min_approval_serial
            is_usable = is_valid and all(_can_follow(candidate, held) for held in held_models)
            if is_usable and (await self._registry.get_version(candidate.version)).digest == model.digest:
                return candidate
        return None

    async def _approve_model(
        self,
        request: VersionRequest,
        model: Model,
        pinned: ServingVersion | None,
        min_version: int,
        inspector: Inspector,
    ) -> ServingVersion:
        """Measure `model`, commit it unless a version from `min_version` on has it, and sign that version."""
        approver = Approver(self._runtime, self._key_directory, self._reason)
        await approver.reserve_group_model(model, inspector, expected_model=request.model)
        for version in (request.version, pinned and pinned.version):
            if version and version >= min_version:
                statement = await self._registry.get_version(version)
                if statement.digest == model.digest:
                    break
        else:
            name = f"version {request.version}" if request.version else "a group's model"
            append_change(self._runtime, {}, sent_model=(model.digest, name))
            statement = await self._registry.commit_model(
                reason=self._reason,
                content=b"" if request.version else model.content,
                source_version=request.version or 0,
            )
        return await approver.sign_group_version(statement, model)
