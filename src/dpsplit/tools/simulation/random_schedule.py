"""Seeded random fault schedules. Each of their actions meets every role, in any overlap that a scenario allows."""

import random
from typing import Any

import pydantic

from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.scenario import LEADER, SIGNAL_ACTIONS, SIMULATED_ROLES, TRIGGER_EVENTS, Action, Scenario

# A further action would change the schedule of every seed.
_OMITTED_ACTIONS = (Action.DELAY_LINK, Action.STALL_LINK, Action.CHANGE_ADDRESS, Action.LIMIT_WORKERS)
RANDOM_ACTIONS = [action for action in Action if action not in _OMITTED_ACTIONS]
_MEAN_INTERVAL_S = 3
_DURATIONS_S = (0.2, 1, 2, 4, 8, 15)
_CLOCK_OFFSETS_S = (-86_400, -60, -3, 3, 60, 86_400)
_DEVICE_FRACTIONS = (0.02, 0.1, 0.3, 1)
_RATES_KBIT_S = (64, 160, 1000)
_CPU_FRACTIONS = (0.05, 0.2, 0.5)
_PEER_ROLE_PROBABILITY = 0.5
_TRIGGER_PROBABILITY = 0.85
_LEADER_PROBABILITY = 0.5
_PEER_ROLES = {
    Role.DEVICE: (Role.EDGE, Role.ACCOUNTANT),
    Role.EDGE: (Role.COORDINATOR, Role.ACCOUNTANT, Role.DEVICE),
    Role.ACCOUNTANT: (Role.STORE, Role.EDGE, Role.DEVICE),
    Role.COORDINATOR: (Role.STORE, Role.EDGE, Role.AGGREGATION_HELPER),
    Role.AGGREGATION_HELPER: (Role.COORDINATOR,),
    Role.STORE: (Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR),
    Role.FEED: (Role.EDGE, Role.FEED, Role.STORE),
}


def add_random_faults(scenario: Scenario, seed: int) -> Scenario:
    """Return `scenario` with faults added at the times of a Poisson process. The same `seed` gives the same faults."""
    generator = random.Random(seed)
    table = scenario.model_dump(exclude_none=True)
    at_s = 0.0
    while (at_s := round(at_s + generator.expovariate(1 / _MEAN_INTERVAL_S), 2)) < scenario.duration_s:
        action = generator.choice(RANDOM_ACTIONS)
        while True:
            candidate = table | {
                "faults": [*table["faults"], _draw_fault(scenario, action, generator) | {"at_s": at_s}]
            }
            try:
                scenario = Scenario.model_validate(candidate)
            except pydantic.ValidationError:
                continue
            table = candidate
            break
    return scenario


def _draw_fault(scenario: Scenario, action: Action, generator: random.Random) -> dict[str, Any]:
    role = generator.choice(SIMULATED_ROLES)
    fault: dict[str, Any] = {"role": role.value, "action": action.value, "duration_s": generator.choice(_DURATIONS_S)}
    if role is Role.DEVICE:
        fault["district"] = generator.randrange(scenario.cluster.edge_count)
        fault["fraction"] = generator.choice(_DEVICE_FRACTIONS)
    elif role in (Role.STORE, Role.COORDINATOR) and generator.random() < _LEADER_PROBABILITY:
        fault["index"] = LEADER
    else:
        fault["index"] = generator.randrange(scenario.count_servers(role))
    if action is Action.CLOCK_SKEW:
        fault["offset_s"] = generator.choice(_CLOCK_OFFSETS_S)
    if action is Action.SLOW_LINK:
        fault["rate_kbit_s"] = generator.choice(_RATES_KBIT_S)
    if action is Action.LIMIT_CPU:
        fault["cpu_fraction"] = generator.choice(_CPU_FRACTIONS)
    if action is Action.PARTITION and generator.random() < _PEER_ROLE_PROBABILITY:
        fault["peer_role"] = generator.choice(_PEER_ROLES[role]).value
    if action in SIGNAL_ACTIONS and role in TRIGGER_EVENTS and generator.random() < _TRIGGER_PROBABILITY:
        fault["on_event"] = generator.choice(TRIGGER_EVENTS[role])
    return fault
