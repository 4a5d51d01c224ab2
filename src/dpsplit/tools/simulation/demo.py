"""The scenario of `dpsplit demo`: the three failures that the system is built to survive, on a fleet that fits."""

from dpsplit.tools.simulation.scenario import Scenario

# With 30% of the largest district cut off, a round still finds its 200 devices.
_MIN_DEVICE_COUNT = 250
_MAX_DEVICE_COUNT = 800
_DEVICES_PER_CORE = 12
_FPS = 15  # of the full devices, whose accuracy the report shows
_PRECOMPUTED_FRAMES_PER_CORE_S, _MIN_PRECOMPUTED_FPS = 125, 0.5
_MIN_LATENCY_CORE_COUNT = 4  # On fewer cores, waiting for a core already takes that long.
# A round of 250 devices takes about 25 s of CPU time, so a small machine gets more time for it.
_ROUND_CORE_SECONDS, _MIN_ROUND_INTERVAL_S, _MAX_ROUND_INTERVAL_S = 70, 20, 40
_CORES_PER_FULL_DEVICE = 2  # The other devices are precomputed, at a twentieth of the CPU per frame.
_DEVICE_MEMORY_BYTES = 40 * 2**20


def build_demo_scenario(*, core_count: int, memory_bytes: int) -> Scenario:
    affordable_count = min(core_count * _DEVICES_PER_CORE, memory_bytes // _DEVICE_MEMORY_BYTES, _MAX_DEVICE_COUNT)
    device_count = max(_MIN_DEVICE_COUNT, affordable_count)
    full_count = min(device_count, max(1, core_count // _CORES_PER_FULL_DEVICE))
    interval_s = min(max(_MIN_ROUND_INTERVAL_S, _ROUND_CORE_SECONDS // core_count), _MAX_ROUND_INTERVAL_S)
    dropout = {"action": "partition", "role": "device", "district": 0, "fraction": 0.3}
    precomputed_fps = max(_MIN_PRECOMPUTED_FPS, core_count * _PRECOMPUTED_FRAMES_PER_CORE_S // device_count)
    return Scenario.model_validate(
        {
            "seed": 7,
            "duration_s": 3 * interval_s + 5,
            "cluster": {"edge_count": 2, "accountant_count": 2, "round_interval_s": interval_s},
            "fleet": {
                "device_count": device_count,
                "precomputed_fraction": 1 - full_count / device_count,
                "fps": _FPS,
                "precomputed_fps": min(_FPS, precomputed_fps),
                "district_skew": 0.2,
                "activity_skew": 0.5,
                "conditions": ["day", "night", "rain", "fog"],
                "low_budget_fraction": 0.02,
            },
            "network": {"round_trip_ms": 20, "jitter_ms": 10} if core_count >= _MIN_LATENCY_CORE_COUNT else {},
            "faults": [
                # An edge dies during a round, and its whole district retries.
                {"at_s": interval_s - 6, "action": "kill", "role": "edge", "index": 0, "duration_s": 8},
                # An accountant commits charges whose replies are lost, and then dies.
                {"at_s": interval_s + 6, "action": "drop_replies", "role": "accountant", "index": 0, "duration_s": 4},
                {"at_s": interval_s + 10, "action": "kill", "role": "accountant", "index": 0, "duration_s": 8},
                # 30% of a district drops out of a round to which it was invited.
                dropout | {"at_s": 2 * interval_s + 2, "duration_s": interval_s - 1},
            ],
        }
    )
