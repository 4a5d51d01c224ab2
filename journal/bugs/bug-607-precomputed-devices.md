# Bug 607: most devices under random faults run no detector (partly open)

- **Found by:** A reading of the history.
- **Cause:** A round needs 200 devices, and a full device costs about 20 times the CPU time of a precomputed one.
- **Tried:** `replicated.toml` with `--random-faults 0` and only full devices, on four cores of a loaded machine. It violated none of 32 safety conditions, L4 included. But it skipped 6,125 frames and committed no round, so M7, M8 and M10 had nothing to check, and one fault was not injected. The unchanged scenario committed three rounds on the same cores. So the scenario stays.
- **Tried on 16 mostly idle cores:** The same run with 270 full devices violated none of 32 conditions, committed four rounds and skipped 46 frames. It missed only L3, with 92%. With those cores oversubscribed it committed one round and missed five goals, so it cannot run beside the other cluster tests.
- **Fix:** CI runs that scenario with 270 full devices as a step of its own, `make test-exclusive`, which takes about 90 s. It requires no violation, a committed round whose noise was checked, and the recovery of every district.
- **Reliability:** Four runs on 32 idle AMD EPYC cores met every goal and committed four or five rounds. Eight runs on 16 cores, two at a time, committed three to five rounds; five missed L3 and two D5, which the test does not assert. All twelve injected 14 faults, violated nothing, and offloaded in every district's last second.

## Open: no link process

This was read, and not built. `run_link` starts a new interpreter and builds its own `Runtime`, so it would have neither the simulated network and clock nor the recorder. A device's history has one writer, and its order is evidence. With `Pacing`, a frame can take a later tick, whereas the checker joins captures, releases and results by one index, and B2 reads that index as time ([simulator-overload.md](../simulator-overload.md#the-shipped-ticker)). So it needs a second history per device and new joins in the checker. The expected failure is `test_full_device_has_a_link_process`.
