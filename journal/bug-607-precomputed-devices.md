# Bug 607: most devices under random faults run no detector (open)

- **Found by:** A reading of the history.
- **Cause:** A round needs 200 devices, and a full device costs about 20 times the CPU time of a precomputed one.
- **Tried:** `replicated.toml` with `--random-faults 0` and only full devices, on four cores of a loaded machine. It violated none of 32 safety conditions, L4 included. But it skipped 6,125 frames and committed no round, so M7, M8 and M10 had nothing to check, and one fault was not injected. The unchanged scenario committed three rounds on the same cores. So the scenario stays.
- **Test:** An expected failure in `tests/simulation/test_scenario.py`.

Left to try: the full devices on a machine with 16 idle cores. Simulated devices also still lack the link process and its pacing.
