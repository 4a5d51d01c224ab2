# Final review: dependencies, faults, caveats and structure

## Assumptions about dependencies

"Excerpt" means that only the relevant passage of the page was read.

| Assumption | Evidence | Verdict |
| --- | --- | --- |
| etcd: reads and transactions are durable and strictly serializable; a timeout leaves the outcome unknown | etcd.io/docs/v3.5/learning/api_guarantees and the v3.3 page (excerpts) | Holds. Failed calls raise `UnavailableError`. |
| etcd: a transaction has one revision, and writes a key at most once | The `Txn` comment of `rpc.proto` (excerpt) | Holds. A batch ends before a key that it wrote. |
| etcd checks a peer's source address | Help text of `--experimental-peer-skip-client-san-verification` | **Wrong in the deployment guide.** The supervisor sets that option. The sentence was removed. |
| etcd: the log format that `raft_log.py` edits | Not a documented interface | Holds for [three 3.4 releases](#etcd-versions). Other series are refused. |
| SQLite: WAL with `synchronous = FULL` survives power loss | sqlite.org/pragma.html, as quoted by other projects | Holds |
| ONNX Runtime: uint8 x int8 saturates at 16 bits on x86 without VNNI | The quantisation guide, "When and why do I need to try U8U8?" (excerpt) | Avoided: weight codes are at most 64, and 2 x 255 x 64 = 32,640. For 8 random releases, replies and states were byte-identical on a VNNI processor and under `qemu-x86_64 -cpu Haswell`. |
| ONNX Runtime: the arrays of `add_external_initializers` may be freed after the session is built | microsoft/onnxruntime pull request 11109 (excerpt) | Holds on 1.22.0 and 1.32.0: overwriting the arrays changed no output. |
| cryptography: HPKE's third argument is `info`, and a failure is `InvalidTag` | `docs/hazmat/primitives/hpke.rst`, an early revision | Holds |
| cryptography 48 has `encrypt_into`, `decrypt_into` and HPKE with AES-256-GCM | No current page was found. The edge and federation tests ran on 48.0.0. | Holds |
| PyAV: `rtsps://` verifies the camera's certificate | No page was found. A loopback server with a self-signed certificate was refused before any request. | Holds for the bundled FFmpeg 9.1, and `tls_verify` is now explicit. A trusted certificate was refused too on Debian, until `ca_file` named the host's authorities. |
| PyAV: `VideoStream.width` and `height` | The deprecation warning of 19.2 | **Deprecated.** The codec context is used now. |
| paho-mqtt: a subscription must be renewed in `on_connect`; QoS 0 messages queue without a limit | A copy of paho's README, and the README of carstenandrich/python_asyncio_mqtt (excerpts) | Holds. The edge drops an interval while `want_write()` is true. |

## Lower bounds

The runtime dependencies were installed with `uv pip install --resolution lowest-direct`. Three bounds were wrong:

| Bound | Failure | Now |
| --- | --- | --- |
| `typer>=0.15` | No command started: `Literal` options are not supported | 0.19 |
| `protobuf>=5` | `aetcd.rpc` did not import | 5.27.2 |
| `grpcio>=1.66` | The same | 1.66.2 |

With those, 770 tests passed and 2 failed. One needs PyTorch, which was not installed; the other is described below. The
protocol and detector tests passed in an earlier run. The pretraining, simulation and cluster-marked tests were not run,
so the bounds of the optional dependencies are unverified. The lowest PyAV that resolved was 19.2.

The round state machine's coverage assertion failed on Hypothesis 6.120. On the current release it failed for 19 of 32
random seeds, so it had passed by the luck of its fixed seed. 150 examples in place of 40 left 3 failures in 16. An open
first round and 300 examples left none in 32, at 6 s. No invariant was violated in any run.

## Faults

The second pass read the operator's commands, the cluster, store, federation, data and audit packages, the simulator's
runner, checker and report, and the device's and edge's parts of a round. Each fault has a test, except where noted.

| Fault | Cause | Fix |
| --- | --- | --- |
| `models list` said `deleted` for weights that could be exported | It applied the retention rule, but deletion runs only at committed numbers, and one commit later | It reads the store wherever the deletion may not have run |
| A restore deleted the weights under the backup's latest number | The jump aged that version | Weights expire only at their own number |
| A repeated operator action overcharged its device | Logged spend plus the whole period | [One bound per snapshot](restore.md) |
| A restore undercharged a device that read its first file after the backup | No limit on the rate of a file | 60 frames/s on an enrolled device |
| A restore's timed-out write could later put an old account back | Unconditional writes | [A fence](restore.md#atomicity) |
| A power loss could lose an enrolled key | Neither files nor new directories were synchronised | One durable writer, below |
| `enroll local` overwrote the key of a pending request | It tested only for the trust file | An existing key is kept |
| The text log of actions omitted model versions | Only budgets were formatted | Versions are printed |
| An edge with over 1,024 open descriptors could not reconnect to the feed's broker | paho's loop calls `select`, and reports its ValueError as a lost connection | The event loop drives the socket. A paused and a restarted broker were also tried under uvloop. |
| `evaluate`, `train` and `audit` accepted a region below 13 pixels, which no camera uses | Two copies of the rule | One. Edge mAP50 on PETS is [0.38, not 0.52](real-footage.md#the-region-was-too-small). |
| The supervisor edited the log of any etcd version | No check | Only 3.4.x runs. It is checked at the start, and before each edit or wipe. |
| The calibration preview, a raw frame, stayed on disk | The guide asked the operator to delete it | It exists only during the prompt |
| `evaluate` and `audit` could print an epsilon rounded downwards | A second formatter | One, which rounds upwards. No test of its own. |
| An output file that already existed kept its mode | | It gets mode 0600 |

### The cost of durable keys

Seconds to enrol 2,000 local devices, timed alternately with the unsynchronised writer:

| Writer | Runs | Unsynchronised |
| --- | --- | --- |
| Each file written atomically, devices in threads | 17.7, 20.2, 15.7 | 3.0, 3.8, 3.7 |
| All files written, then all synchronised, then all renamed (chosen) | 3.7, 5.7, 4.9 | 2.7, 2.9, 2.2 |

`sync` took 0.15 s and 1.6 s for 4,000 files, against 1.1 to 1.6 s for `fsync` in threads. It was rejected because it waits
for every other program's data too.

### etcd versions

The 36 etcd tests of `tests/store` pass with 3.4.3 and 3.4.16, as with 3.4.23. A real 3.3.15 is refused. No build of 3.5 or
3.6 was available, so those are refused as untested, not as known to be incompatible.

## Two rare test failures

**`test_scan_reads_one_snapshot_across_pages`** failed in its set-up, which queued 6,002 writes at once. With 24 busy
processes on its two cores it failed 3 times of 3: twice on the 3 s queue limit, and once on the 1 s attempt timeout. The
store shed load as designed, but the restore wrote in the same way. The set-up now uses the restore's writer, and passed 4
times of 4 under that load. Its keys and assertions, and the store's limits, are unchanged.

**The browser test's timeout was not explained.** It passed 53 times before these changes and 46 times after them, three at
once on two cores. With 1,100 open descriptors it did hang, which is how the feed's fault was found, but a test worker holds
at most 241. An error in its traffic task would have appeared as a timeout, and is now raised.

## Caveats that remain

No default can remove these:

- Timing side channels of decoding, a copied device key, and a second copy of an empty store.
- `dpsplit init` on one machine creates the aggregation helper's key, so that operator could unmask an update.
- A broker without the documented access rules lets every device read and write the feed.
- A restore without the operator's change log loses later revocations.
- A replaced board releases a recorded file again, at full charge. So can a device that first read the file after a restored backup.

## Structure

A frame passes through `data`, `device`, `detector`, `privacy`, `protocol` and `edge`, and back to `detector` for fusion.

An update is computed in `device.training_data`, clipped and noised in `privacy`, masked in `federation.masking`, stored,
charged by an accountant, and held by `edge.district_sum`. The leader lists it in `upload_table`, the helper validates it,
`collector` sums it, and `leader` fixes the manifest, unmasks the sum and passes it to `model_builder` and `registry`. Only
the receipt is verified twice, by the edge and by the helper, which do not trust each other.

| Change | Items |
| --- | --- |
| Merged | The budget options of four commands and the operator options of all; the two switches; two private-file writers and two key readers; two tables of epsilons; key deletion; the latest and the next version number; the initial model; PNG encoding; the check for PyTorch; the limits of epsilon and the list of conditions |
| Split | `protocol/files` (settings), `federation/round_state` (upload table), `cli/evaluate` (shared options), `cli/deployment` (`serve`), `cli/operator` (text output) |
| Removed | `rounds.use_teacher_labels`; the checker's exemptions for operator actions, which no run recorded; its unread `spend_curve`; `SAFETY_CONDITIONS`; the audit's scaling of subjects |

Left:

- The leader's test for a negative wall time, which only a simulated clock meets. A round test depends on it.
- `decode_record` in both the accountant and the federation, whose stored formats state their version differently.
- The checker's own arithmetic and constants, which are independent on purpose.
- One-word methods whose object is their receiver, such as `close`, `kill` and `create`.

## Tests, benchmarks and examples

All three directories were read in full at 377d5e0. Every property test is derandomised, and no test asserts a speed.

### Mutations

| Mutation | Before | Change |
| --- | --- | --- |
| The trainer sets no frame aside | **All 14 trainer tests passed** | A test follows frames into the upload |
| An edge always reports 0 sessions | **The expiry test passed** | It first waits for a positive count |
| Two etcd members restart without the third; a scan changes its snapshot; the trainer ignores its tokens; TLS 1.2 or chunked requests are accepted; a checker worker is omitted | Each failed its test | None |
| Each of 51 conditional `raise` statements in 17 privacy, accountant, round, edge, signature and store modules is deleted | **11 passed their module's tests** | Ten fail new tests. The test for a finite certificate remains uncovered, because non-finite weights are refused earlier. |

The ten include the helper's compare-and-swap on its answer, which its lock hid from the concurrency test, and the edge's
refusal of sessions before it has read the revocations. None of the new tests found a fault in the source.

`test_packaged_device_graphs_equal_the_network` failed in 36 of 27,000 runs, in a few boxes each time. Its reply had fresh
noise, and the likely cause is a rounding error at a tie in non-maximum suppression. The noise is now seeded, and the
tolerances are unchanged.

### Benchmarks

`benchmarks/ruff.toml` sorts dpsplit before NumPy, so the package's OpenBLAS default applies without being repeated. Our
aggregation took 0.34, 0.36 and 0.40 CPU-seconds before, and 0.32, 0.32 and 0.35 after, alternately on 3 cores. Flower's
process already inherited one thread from `round_cost.py`, and is unchanged.

| Benchmark | Finding |
| --- | --- |
| `fleet_start.py` | It exited with 0 if a device was charged but got no grant. Fixed. Its devices use a minimal HTTP client in place of aiohttp. |
| `round_cost.py` | Its edges run no detection workers. Flower uses 51 shares and a threshold of 26, and only its completed rounds count. |
| `edge_capacity.py` | The head alone runs moving cameras only, while the edge serves both types. Frames/s: 17,770, 12,707 and 11,068, against 12,430, 10,847 and 12,153 with both. Kept, since it does not favour the edge. |

### Structure

Five helpers that ran the command, three tables of entry points and four deployment fixtures are now one each. Seven test
files were split out of files that covered two modules. Of about 1,650 distinct function names, 18 in the source and about 15 in the
tests' helpers were changed, most because they had no noun. `retry_unavailable` and a few like `run_concurrently` remain.

Of 23 pairs of similar passages, two repeated logic and were merged: holding a simulated process down or paused, and the update
source of a simulated camera. The other 21 hold no logic: 9 lists of fields, constants or properties, 4 signatures,
3 constructors' assignments, 2 calls' keyword arguments, 2 tables of test cases and 1 import list.
