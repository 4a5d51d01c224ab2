"""Changes labels and groups as an operator. Models are signed without measuring them."""

import contextlib
import types

import numpy as np

from dpsplit.administration.group_changes import GroupEditor, build_selector
from dpsplit.administration.label_changes import set_labels
from dpsplit.protocol.groups import Rule, SettingKind
from dpsplit.tools.approval.group_versions import GroupVersions, VersionRequest
from tests.support.accountant import open_operator

ACCEPTING_INSPECTOR = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())


@contextlib.asynccontextmanager
async def open_editor(deployment):
    async with open_operator(deployment) as client:
        editor = GroupEditor(client)
        await editor.read_state()
        yield editor


async def change_labels(deployment, changes):
    async with open_operator(deployment) as client:
        await set_labels(client, changes)


def build_rules(*conditions, home_edge=""):
    """Without a `home_edge`, the rule is a pause."""
    kind = SettingKind.EDGE if home_edge else SettingKind.PAUSE
    return {Rule(build_selector(conditions), kind, 0.0, home_edge): np.zeros(0, np.uint64)}


async def set_rule(deployment, *conditions, home_edge=""):
    async with open_editor(deployment) as editor:
        await editor.set_rules(build_rules(*conditions, home_edge=home_edge))


async def remove_rule(deployment, kind, *conditions):
    async with open_editor(deployment) as editor:
        await editor.remove_rules([editor.find_rule(build_selector(conditions), SettingKind(kind))])


async def set_version(deployment, *conditions, version=None, model=None, percent=100.0, key_name="approval"):
    async with open_editor(deployment) as editor:
        request = VersionRequest(build_selector(conditions), version, model, percent)
        versions = GroupVersions(editor, deployment.directory / key_name, "")
        return await versions.set_version(request, lambda: ACCEPTING_INSPECTOR)


async def read_settings(deployment, device_ids):
    async with open_editor(deployment) as editor:
        return {device_id: editor.table.find_settings(device_id) for device_id in device_ids}
