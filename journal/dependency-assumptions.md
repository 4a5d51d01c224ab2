# Assumptions about dependencies

A second reading, after the one in [final-review.md](final-review.md), against each project's own documents. The manuals
confirmed nearly everything. The faults came from etcd's change log, which describes the installed version and not the
intended one, and from running the one case that the first reading had left untested.

## Faults

**etcd can return a stale linearizable read.** The change log of 3.4.42 lists "Stale reads caused by process pausing", and
`tests/robustness/README.md` dates the defect to 3.4.20. Debian 12 ships 3.4.23. Charges were safe, because they compare a
revision. Reads that are answered without a write were not: the latest version that `open_incarnation` returns (M5), an
account's spend (B1), the revocations and a backup.

| Option | Verdict |
| --- | --- |
| Require 3.4.42 | Neither Debian 12 nor conda-forge has it |
| Read twice | Makes the fault rarer, with no argument that it is gone |
| Commit each batch of reads to the Raft log (chosen) | One `fsync` per batch. The answer comes from applying a committed entry, as a write's does. |

etcd logs any transaction that has an operation other than a range (`isTxnReadonly` in `etcdserver/v3_server.go`), so the
read carries a deletion in a branch that never runs. A scan takes its revision from such a read. In a fleet's start the
store's CPU per device was 2.12 and 2.44 ms before, and 1.78 and 2.60 ms after. The stale read itself was not reproduced;
the test checks that reads reach the log. Six episodes of `experiments/store/fault_schedules.py` (seed 71) then lost no write.

**etcd can lower its revision.** Before 3.4.32, a crash during a compaction loses the latest revision if that holds only
deletions. The coordinator deletes old rounds in such transactions, and the supervisor stops etcd with `SIGKILL`. Members
with different revisions would decide a comparison differently. A batch that deletes now also writes a key that no client
can name. This was not reproduced either.

**No `rtsps://` camera could connect on Debian.** The first reading saw a self-signed certificate refused, but so was every
other. Under `strace`, the GnuTLS in PyAV's wheel opens only `/etc/pki/tls/cert.pem`, which does not exist there. With the
`ca_file` option, a loopback server with the right authority received a request, and one with another authority or another
host name, or IP address, did not. The device now passes the file that Python's `ssl` module uses.

**etcd 3.7 cannot run under the supervisor.** Its upgrade guide removes an option that the supervisor passes, and the
snapshot files that `raft_log.py` reads. The supervisor accepts the 3.4 series only.

## Assumptions that hold

| Assumption | Document |
| --- | --- |
| etcd: a completed operation is durable, and a timeout leaves the outcome unknown | Website, v3.4: `learning/api_guarantees.md` |
| Nested transactions have no specified order. A batch writes a key once, and ends before a transaction that compares a key it wrote. | The same. That all comparisons come first is only in the source, `etcdserver/apply.go`. |
| Only the outer header's revision has a meaning, and a compacted revision is an error | `learning/api.md` |
| A retention of 60 s keeps 60 to 120 s, and compacted space is reused without defragmentation | `op-guide/maintenance.md` |
| 8 GiB is the largest suggested quota | `dev-guide/limit.md` |
| Members speak TLS 1.2 to each other | `CHANGELOG-3.4.md`: TLS 1.3 came with 3.4.25 |
| SQLite: in WAL mode, `synchronous = FULL` synchronises each commit; `journal_size_limit` truncates the log when it resets | The documentation of 3.40.1: `pragma.html` |
| A snapshot begins at the first read after `BEGIN`, and keeps the log from being reset | `lang_transaction.html`, `wal.html` |
| After `SQLITE_FULL` the application must roll back, which the connection's context manager does | `lang_transaction.html` |
| The log file moves with its database (`reset_store` moves the whole directory), and no connection crosses a fork | `wal.html`, `howtocorrupt.html` |
| ONNX Runtime: one intra-op thread and sequential execution start no pool | `docs/performance/tune-performance/threading.md` |
| Telemetry is on by default on Linux, and `ORT_DISABLE_TELEMETRY=1` before initialisation turns it off | `docs/Privacy.md` |
| Only uint8 x int8 on x86 without VNNI saturates | `docs/performance/model-optimizations/quantization.md` |
| An `OrtValue` on the CPU shares its array's memory, so the array must stay alive | `ortvalue_from_numpy` of 1.32.0 |
| The arrays of external initializers may be freed once the session exists | The C header's comment, read only in a Dart binding's generated copy |
| cryptography: `encrypt_into` and `decrypt_into` exist since 47, and take a buffer of the exact size | The source release of 50.0.2: `aead.rst` |
| `update_into` needs 15 spare bytes, and the mask's buffer has 16 | `symmetric-encryption.rst` |
| HPKE offers AES-256-GCM, takes `info` third, and fails with `InvalidTag` | `hpke.rst` |
| PyAV: FFmpeg's log, which could hold a camera's password, is off by default | 19.2: `av/logging.nim` |
| `timeout` is (open, read); `demux` ends with packets that drain the decoder; `rotation` is counterclockwise | The docstrings |
| Decoding uses slice threads by default, not the frame threads that delay output; a container must be closed explicitly | `docs/cookbook/basics.rst`, `docs/overview/caveats.rst` |
| paho-mqtt: a supplied TLS context verifies the broker's host name, and the queue limit does not apply to QoS 0 | `client.py` of 2.2.0 |
| An exception in a callback propagates to the network loop, so the status page catches decoding errors | The same |
| Mosquitto: with an `acl_file`, only the listed topics are accessible | `mosquitto.conf(5)` |

## Left as they are

- etcd before 3.4.24 can promote a learner that has not started, and before 3.4.32 a member accepts messages addressed to
  its predecessor. Neither change, as read, bears on which entries commit, so the likely cost is a slower recovery.
- The supervisor's status probe still uses etcd's own read. It decides when a member is asked, not what it answers.
- Past its quota, etcd refuses writes until it is defragmented and its alarm is cleared. No command of ours does either;
  a backup and a restore would replace the store.
- SQLite reports a refused `journal_mode` or a blocked checkpoint in a result row, which the store does not read. That
  takes a second process on the file, or a file system without shared memory. WAL mode does not work on a network file system.
- A program that initialises ONNX Runtime before it imports `dpsplit` keeps ONNX Runtime's telemetry.

## FFmpeg

PyAV 19.2's wheel holds FFmpeg 9.1. The documents are the sections on the options that we pass in `doc/*.texi` at the tag
`n9.1`, and the public headers' comments, which are the API's reference. Each fault has a test that fails on the earlier code.

| Document | Fault | Fix |
| --- | --- | --- |
| `avformat.h`: `r_frame_rate` is only a guess | A file with 30 s at 5 frames/s and then 30 frames/s was taken for 5, in MP4, Matroska and MPEG-TS. Its budget rate was not scaled, so 10 s could cost 225 caps against the stated 150. | The rate is that of the fastest 10 s, from one pass over the packets |
| `demuxers.texi`: `concat`, `hls` and `image2` open other files | `protocol_whitelist=file` allowed that. A playlist named `.mp4` that listed one file twice gave each frame twice, under a digest of the playlist alone. | FFmpeg gets an open file and no protocol. A list of allowed demuxers would have refused rare formats. |
| `scaler.texi`: chroma is scaled with the main algorithm, which PyAV sets to bilinear | From NV12 or 10-bit 4:2:0, a change in rows 24 to 39 reached rows 23 to 40 in RGB, before the box filter. Planar 8-bit frames of even size were exact. | Point sampling, at the same cost: 0.18 ms for 640 x 360 |
| PyAV's `open` sets `genpts` | B-frames in AVI and ASF got timestamps in decoding order. At `--fps 15`, 16 of 30 frames of a 15 frames/s file were used. | `-genpts`, and the DTS where there is no PTS. `best_effort_timestamp` was rejected: `decode.c` switches to the DTS when a PTS repeats, which would pass a repeated frame. |
| `display.h`: the matrix can mirror, and its angle can be NaN | All four mirrored orientations were wrong, and a singular matrix raised `ValueError` | The matrix's signs decide. The output equals the `ffmpeg` program's. |
| `avcodec.h`: any other negative code is a decoding error | Only `INVALIDDATA` was skipped, so one damaged MJPEG header ended a file. A camera whose packets stopped decoding never reconnected. | Every code except `ENOMEM` skips the packet, and the stall timeout applies between packets |
| `av_url_split`: the authority ends at the first `/`, `?` or `#` | With one in a password, the user name became the host | Refused, as is an `@` in the path after a port, which reads alike |
| `frame.h`: the encoder's user sets the colour space | The annotated video stated no matrix, and began at 1 ms | BT.709, from 0 |

These hold:

- `rtsp_transport`, `allowed_media_types`, `tls_verify` and `ca_file` have the names and values that we pass, and
  `analyzeduration` is in microseconds (`protocols.texi`, `formats.texi`).
- Limited and full range, in BT.601 and BT.709, decode to within 2 of 255. MP4's external tracks are off by default.
- FFmpeg never changes a frame's size before a release. Pillow's box filter does, so the region's one extra pixel stands.
- RTP's 32-bit timestamps are unwrapped (`rtpdec.c`). V4L2's may follow the wall clock (`indevs.texi`), whose steps the
  schedule treats as a reset or as drift.

Left as they are:

- FFmpeg follows an RTSP redirect, also from `rtsps://` to `rtsp://`, and drops the password if the origin changes
  (`rtsp.c`; not run). A protocol whitelist cannot prevent it, because TLS needs `tcp`. TLS also follows `http_proxy`.
- Fields stay interleaved: a deinterlacer would mix neighbouring rows and frames.
- YCgCo and constant-luminance BT.2020 are refused as unsupported.
- H.264 with B-frames in an MPEG program stream had timestamps up to three periods off in its last five frames.
- A file that states no timestamps has only its nominal rate, and a file that is encoded again has another digest.

## MQTT

The source is a Markdown copy of the OASIS Standard of 7 March 2019; OASIS's own repository does not hold it. The parts read were
3.1.2 and 3.1.3, the CONNACK properties from 3.2.2.3.5, 3.9, and 4.1 to 4.7. Each fault has a test that fails on the earlier code.

| Section | Fault | Fix |
| --- | --- | --- |
| 3.2.2.3.6: a client must respect the broker's Maximum Packet Size | paho does not. With Mosquitto's `max_packet_size 20000`, none of 130 devices arrived. | Messages are halved until they fit. Clients also state a limit of their own, 16 MiB, where they had none (3.1.2.11.4). |
| 3.1.3.1: a broker may refuse an empty client identifier | With `allow_zero_length_clientid false`, nothing connected | 22 random hexadecimal digits, with Clean Start. The edge's name was rejected: any device could connect under it (5.4.2). |
| 4.6: order holds per publisher and topic | The status page kept the last message, not the newest frame | It compares incarnation and sequence |
| 3.9.3: a SUBACK can refuse | The page showed an empty feed, and logged nothing | A warning |

These hold: paho applies a Server Keep Alive, and a check every second is well within 1.5 times our 10 s (3.1.2.10). Without
a Session Expiry Interval, a session ends with its connection, and the reader subscribes on each (3.1.2.11.2). QoS 0
delivers at most once (4.3.1). The patterns of `topic_prefix` and of names exclude `+`, `#`, `$` and NUL (4.7).
