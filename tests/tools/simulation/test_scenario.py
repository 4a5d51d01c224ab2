import collections
from pathlib import Path

import pytest
import tomli_w

from dpsplit.common.errors import InvalidInputError
from dpsplit.launcher.local_configuration import parse_table
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.demo import build_demo_scenario
from dpsplit.tools.simulation.fleet import Fleet
from dpsplit.tools.simulation.placement import Placement, build_cluster_table
from dpsplit.tools.simulation.random_schedule import RANDOM_ACTIONS, add_random_faults
from dpsplit.tools.simulation.scenario import SIMULATED_ROLES, TRIGGER_EVENTS, Scenario, load_scenario

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples" / "scenarios"
MINIMAL_TABLE = {"seed": 1, "duration_s": 60, "fleet": {"device_count": 100}}
ETCD = {"cluster": {"store": "etcd"}}


def load_table(tmp_path, overrides):
    path = tmp_path / "scenario.toml"
    path.write_text(tomli_w.dumps(MINIMAL_TABLE | overrides))
    return load_scenario(path)


def build_fault(**overrides):
    fault = {"at_s": 10, "action": "kill", "role": "edge", "index": 0, "duration_s": 5} | overrides
    return {key: value for key, value in fault.items() if value is not None}


def list_faults(*overrides):
    return {"faults": [build_fault(**each) for each in overrides]}


WIPE_STORE = {"role": "store", "action": "wipe_disk"}
DEVICES = {"role": "device", "index": None, "district": 0, "fraction": 0.5}


@pytest.mark.parametrize(
    ("overrides", "expected_text"),
    [
        ({"durations": 5}, "durations = 5: unknown key"),
        ({"duration_s": 0}, "duration_s = 0"),
        ({"duration_s": float("inf")}, "duration_s = inf"),
        ({"fleet": {}}, "fleet.device_count"),
        ({"fleet": {"device_count": True}}, "fleet.device_count = True"),
        ({"fleet": {"device_count": 5, "conditions": ["snow"]}}, "fleet.conditions.0 = 'snow'"),
        ({"cluster": {"round_interval_s": 4}}, "cluster.round_interval_s = 4"),
        ({"privacy": {"profile": "none"}}, "privacy.profile = 'none'"),
        (list_faults({"action": "explode"}), "faults.0.action = 'explode'"),
        (list_faults({"role": "operator"}), "faults.0.role = 'operator'"),
        (list_faults({"at_s": 60}), "faults.0.at_s = 60"),
        (list_faults({}, {"index": 2}), "faults.1.index = 2"),
        (list_faults({"index": [0, 2]}), "faults.0.index = 2"),
        (list_faults({"index": []}), "faults.0.index = []"),
        (list_faults(DEVICES | {"district": "leader"}), "faults.0.district = 'leader'"),
        (ETCD | list_faults(WIPE_STORE | {"index": "all"}), "two etcd members"),
        (list_faults({"index": -1}), "faults.0.index = -1"),
        (list_faults({"index": "leader"}), "have no leader"),
        (list_faults({"index": None}), "needs the key index"),
        (list_faults({"fraction": 0.5}), "fraction = 0.5 does not apply"),
        (list_faults({"action": "clock_skew"}), "needs the key offset_s"),
        (list_faults({"on_event": "charge_committed"}), "on_event = 'charge_committed'"),
        (list_faults(DEVICES | {"district": 2}), "faults.0.district = 2"),
        (list_faults(DEVICES | {"fraction": 0.001}), "selects none of the 50 devices"),
        (list_faults(WIPE_STORE), "SQLite"),
        (list_faults(WIPE_STORE | {"action": "rollback_disk"}), "SQLite"),
        (ETCD | list_faults(WIPE_STORE, WIPE_STORE | {"index": 1, "at_s": 14}), "two etcd members"),
        (ETCD | list_faults(*[WIPE_STORE | {"index": "leader"}] * 2), "two etcd members"),
        (ETCD | list_faults(WIPE_STORE | {"duration_s": None}, WIPE_STORE | {"index": 1, "at_s": 50}), "two etcd"),
    ],
)
def test_invalid_scenario_names_the_file_key_and_value(tmp_path, overrides, expected_text):
    with pytest.raises(InvalidInputError) as error:
        load_table(tmp_path, overrides)
    assert str(error.value).startswith(str(tmp_path / "scenario.toml"))
    assert expected_text in str(error.value)


def test_consecutive_disk_faults_of_etcd_members_are_valid(tmp_path):
    scenario = load_table(tmp_path, ETCD | list_faults(WIPE_STORE, WIPE_STORE | {"index": 1, "at_s": 16}))
    assert [fault.index for fault in scenario.faults] == [0, 1]


def test_file_saved_on_windows_reads_like_a_clean_one(tmp_path):
    expected = load_table(tmp_path, ETCD | list_faults({"role": "store", "index": "leader"}))
    text = (tmp_path / "scenario.toml").read_text()
    for keyword in ("etcd", "kill", "store", "leader"):
        text = text.replace(f'"{keyword}"', f'"{keyword.title()} "')
    (tmp_path / "windows.toml").write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert load_scenario(tmp_path / "windows.toml") == expected


@pytest.mark.parametrize("path", sorted(EXAMPLE_DIRECTORY.rglob("*.toml")), ids=lambda path: path.name)
def test_example_gives_a_valid_cluster(path, tmp_path):
    scenario = load_scenario(path)
    assert len(parse_table(build_cluster_table(scenario, Placement()), tmp_path).edges) == scenario.cluster.edge_count


def test_fleet_follows_the_scenario_and_its_seed(tmp_path):
    settings = {"device_count": 2500, "district_skew": 1.7, "activity_skew": 1, "devices_per_process": 40}
    settings |= {"low_budget_fraction": 0.05, "bus_fraction": 0.2, "conditions": ["day", "fog"]}
    scenario = load_table(tmp_path, {"cluster": {"edge_count": 3}, "fleet": settings})
    fleet = Fleet(scenario)
    assert collections.Counter(device.district for device in fleet.devices) == {0: 1710, 1: 526, 2: 264}
    assert sum(device.has_low_budget for device in fleet.devices) == 125
    assert sum(device.is_moving for device in fleet.devices) == 500
    assert sum(device.condition == "fog" for device in fleet.devices) == 1250
    activities = sorted((device.activity for device in fleet.devices), reverse=True)
    assert activities[999] == pytest.approx(2 * activities[1999])
    assert len({device.phase_s for device in fleet.devices}) == 2500
    assert [device for process in fleet.processes for device in process.devices] == fleet.devices
    assert all(len({device.district for device in process.devices}) == 1 for process in fleet.processes)
    assert Fleet(scenario).devices == fleet.devices != Fleet(scenario.model_copy(update={"seed": 2})).devices


def test_device_fault_selects_its_fraction_of_several_districts(tmp_path):
    faults = list_faults(DEVICES | {"district": [1, 3], "fraction": 0.3}, DEVICES | {"district": "all", "fraction": 1})
    settings = {"device_count": 4000, "precomputed_fraction": 1}
    fleet = Fleet(load_table(tmp_path, faults | {"cluster": {"edge_count": 4}, "fleet": settings}))
    first, second = ([device for plan in fleet.get_targets(index) for device in plan.devices] for index in range(2))
    assert len(first) == 600
    assert {device.district for device in first} == {1, 3}
    assert len(second) == 4000


def test_cameras_in_phase_capture_together(tmp_path):
    fleet = Fleet(load_table(tmp_path, {"fleet": {"device_count": 20, "is_in_phase": True}}))
    assert {device.phase_s for device in fleet.devices} == {0}


def test_random_schedules_repeat_and_cover_every_action_role_and_event():
    base = load_scenario(EXAMPLE_DIRECTORY / "replicated.toml")
    assert add_random_faults(base, 1) == add_random_faults(base, 1) != add_random_faults(base, 2)
    faults = [fault for seed in range(100) for fault in add_random_faults(base, seed).faults]
    # `pause_worker` has one role, and `drop_datagrams` two. Wiping the helper is refused.
    assert (
        len({(fault.role, fault.action) for fault in faults})
        == len(SIMULATED_ROLES) * (len(RANDOM_ACTIONS) - 2) + 3 - 1
    )
    assert {fault.on_event for fault in faults} == {None}.union(*TRIGGER_EVENTS.values())


@pytest.mark.parametrize("core_count", [1, 2, 32, 256])
def test_demo_keeps_enough_devices_for_a_round_during_the_dropout(core_count):
    scenario = build_demo_scenario(core_count=core_count, memory_bytes=8 * 2**30)
    dropout_count = sum(len(plan.devices) for plan in Fleet(scenario).get_targets(len(scenario.faults) - 1))
    assert scenario.fleet.device_count - dropout_count > 200


def test_hosts_agree_on_addresses_and_share_no_process_or_port(tmp_path):
    scenario = Scenario.model_validate(MINIMAL_TABLE | ETCD | list_faults({"role": "store", "action": "partition"}))
    addresses = "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4"
    placements = [
        Placement.parse_options(addresses, index, "store=1-3, edge=0", "9000-9200", None) for index in range(4)
    ]
    configurations = [parse_table(build_cluster_table(scenario, placement), tmp_path) for placement in placements]
    views = [
        [
            endpoint.model_dump(exclude={"listen_host", "worker_count"})
            for role in Role
            for endpoint in each.get_endpoints(role)
        ]
        for each in configurations
    ]
    assert all(view == views[0] for view in views)
    ports = [value for endpoint in views[0] for key, value in endpoint.items() if key.endswith("port") and value]
    assert len(set(ports)) == len(ports)
    assert all(9000 < port <= 9200 for port in ports)
    assert [member.host for member in configurations[0].store.members] == addresses.split(",")[1:]
    assert all(sum(placement.is_local(Role.DEVICE, index) for placement in placements) == 1 for index in range(100))


def test_placement_list_assigns_several_servers_to_a_repeated_host():
    placement = Placement.parse_options("127.0.0.1,127.0.0.2,127.0.0.3", 0, "edge=0-2 + 2+1", "9000-9999", None)
    assert [placement.get_host_index(Role.EDGE, index) for index in range(6)] == [0, 1, 2, 2, 1, 0]


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (("127.0.0.1,127.0.0.1", 0, "", "9000-9999"), "distinct"),
        (("127.0.0.1,127.0.0.2", 2, "", "9000-9999"), "--host-index 2"),
        (("127.0.0.1,127.0.0.2", 0, "store=1-2", "9000-9999"), "--placement store: '1-2'"),
        (("127.0.0.1,127.0.0.2", 0, "camera=1", "9000-9999"), "'camera=1'"),
        (("127.0.0.1,127.0.0.2", 0, "", "9999-9000"), "--ports: '9999-9000'"),
        (("127.0.0.1,127.0.0.2", 0, "", "9000-9010"), "the scenario needs 137 ports"),
    ],
)
def test_invalid_placement_names_the_option(options, expected_text):
    with pytest.raises(InvalidInputError, match=expected_text):
        build_cluster_table(Scenario.model_validate(MINIMAL_TABLE), Placement.parse_options(*options, None))
