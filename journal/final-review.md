# Final review: dependencies, dead code and caveats

## Assumptions about dependencies

"Excerpt" means that only the relevant passage of the page was read.

| Assumption | Evidence | Verdict |
| --- | --- | --- |
| etcd: reads and transactions are durable and strictly serializable; a timeout leaves the outcome unknown | etcd.io/docs/v3.5/learning/api_guarantees and the v3.3 page (excerpts) | Holds. Failed calls raise `UnavailableError`. |
| etcd: a transaction has one revision, and writes a key at most once | The `Txn` comment of `rpc.proto` (excerpt) | Holds. A batch ends before a key that it wrote. |
| etcd checks a peer's source address | Help text of `--experimental-peer-skip-client-san-verification` | **Wrong in the deployment guide.** The supervisor sets that option. The sentence was removed. |
| etcd: the log format that `raft_log.py` edits | Not a documented interface | **Tested with 3.4.23 only.** No 3.5 build was available, and the supervisor does not check the version. |
| SQLite: WAL with `synchronous = FULL` survives power loss | sqlite.org/pragma.html, as quoted by other projects | Holds |
| ONNX Runtime: uint8 x int8 saturates at 16 bits on x86 without VNNI | The quantisation guide, "When and why do I need to try U8U8?" (excerpt) | Avoided: weight codes are at most 64, and 2 x 255 x 64 = 32,640. For 8 random releases, replies and states were byte-identical on a VNNI processor and under `qemu-x86_64 -cpu Haswell`. |
| ONNX Runtime: the arrays of `add_external_initializers` may be freed after the session is built | microsoft/onnxruntime pull request 11109 (excerpt) | Holds on 1.22.0 and 1.32.0: overwriting the arrays changed no output. |
| cryptography: HPKE's third argument is `info`, and a failure is `InvalidTag` | `docs/hazmat/primitives/hpke.rst`, an early revision | Holds |
| cryptography 48 has `encrypt_into`, `decrypt_into` and HPKE with AES-256-GCM | No current page was found. The edge and federation tests ran on 48.0.0. | Holds |
| PyAV: `rtsps://` verifies the camera's certificate | No page was found. A loopback server with a self-signed certificate was refused before any request. | Holds for the bundled FFmpeg 9.1, and `tls_verify` is now explicit. A trusted certificate was not tested. |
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

## Caveats

One covered a leak under defaults. The camera guide said that only the owner can read results and annotated videos, but a
file that already existed kept its mode. It now gets mode 0600.

These remain, because no default can remove them:

- Timing side channels of decoding, a copied device key, and a second copy of an empty store.
- `dpsplit init` on one machine creates the aggregation helper's key, so that operator could unmask an update.
- A broker without the documented access rules lets every device read and write the feed.
- A replaced board releases a recorded file again, at full charge.

## Structure

A frame passes through `data`, `device`, `detector`, `privacy`, `protocol` and `edge`, and back to `detector` for fusion. An
update passes through `device`, `privacy`, `federation.masking`, the accountant, `edge`, the aggregation helper and the
leader. The modules read along both paths repeat no step. No source file exceeds 300 lines, and none was split.

Removed after a run of vulture: `Certificate.compute_sensitivity`, `letterbox_image` and `scenes.CONDITIONS`. No option was removed.

Left:

- `convert_steps`, `upload_size_bytes`, `predict_on_device` and `SAFETY_CONDITIONS`, which only tests and experiments use.
- 31 pairs of similar passages, judged by location: most are imports, field lists and signatures. The two switches of
  `cli/policy.py` are the closest pair, and are clearer apart.
- `write_private_file`, beside `write_file_atomically`. It does not synchronise, so a power loss just after enrolment can lose a new key.
