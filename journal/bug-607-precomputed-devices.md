# Bug 607: most devices under random faults run no detector (open)

- **Found by:** A reading of the history.
- **Cause:** A round needs 200 devices, and a full device costs about 20 times the CPU time of a precomputed one.
- **Tried:** `replicated.toml` with `--random-faults 0` and only full devices, on four cores of a loaded machine. It violated none of 32 safety conditions, L4 included. But it skipped 6,125 frames and committed no round, so M7, M8 and M10 had nothing to check, and one fault was not injected. The unchanged scenario committed three rounds on the same cores. So the scenario stays.
- **Tried on 16 mostly idle cores:** The same run with 270 full devices violated none of 32 conditions, committed four rounds and skipped 46 frames. It missed only L3, with 92%. With those cores oversubscribed it committed one round and missed five goals, so it cannot run beside the other cluster tests.
- **Test:** An expected failure in `tests/simulation/test_scenario.py`.

Left to try: that run as a step of its own in CI. Simulated devices also still lack the link process and its pacing.
