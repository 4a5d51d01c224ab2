# Review of the slots, the compiled devices, the archive and the broker

A model that wrote none of this code read it at d11dc39c. Each finding in the first table has a test that failed before its fix, or is a strict expected failure. The rest comes from reading, unless it states a measurement.

## Findings

| Area | Finding | State |
| --- | --- | --- |
| Archive | A restore's batch mapped references by key. If two of its transactions wrote one key, both got the last one's value, so an acknowledged value could read as another. | Fixed |
| Archive | All three sweeps write the same values, through one temporary name. One thread could truncate the file that another was about to rename and acknowledge. The test shows the overlap, and not a lost copy. | Fixed with a lock |
| Archive | One value that no member had kept the rest of its page from being copied to a replaced member. | Fixed |
| Archive | A writer of blobs could store a value with the form of a reference. It read as another value, or failed every backup. | Refused |
| Archive | A sweep had a client's timeout of 0.7 s, so a slow disk never archived. The tests had set it to 30 s. | Fixed |
| Link | The periodic poll decoded frames' messages, whose size follows their objects, even when a release was due. | It skips its read within 1 ms of a slot and until the release has left. The timing audit was not run again. |
| Link | The slot of a model change is a fixed number after the model's check, but the check runs at low priority beside the detector, and is polled every 0.5 s. Checks of 0.4 and 0.6 s change the model 0.5 s apart, and the headers show it. 2e39289c has the same code, and did not list it. | Bug 1180 |
| Tests | `test_frames_outlast_failed_liveness_reports` failed with a cold Numba cache, since its first frame compiled the kernels in the event loop. | Every scripted edge now compiles them before it starts. |
| Broker | A revoked reader's persistent session stays in its shared subscription. The group's other reader got 5 of 10 crossings. The revoked key reads nothing. | Bug 1181 |

Bug 1180 is one coarse value per version. Looking at the check only after a fixed time, such as 10 s, would close it for most boards, but delays every new version. Bug 1181 needs the proxy to record which key has named which session, and to end those sessions.

The documents claimed more than the code in five places, which now agree with it:

- The Poisson table is finite, so the code's delta is not 0, but below 2⁻¹⁴⁷.
- Python calls that are over 2 s apart each show their time. The changelog had said that no call does.
- Nothing enforces that a slot's cells take less than the padding of 1 ms.
- Mosquitto 2.0.11 never expires a loaded session. Its test was deleted, and only the journal said so.
- L4 referred to a known issue that the archive had removed.

## The proof and the schedules

These hold as the proof states them:

- **The sampler.** The table's recurrence and its bisection give the Poisson distribution. A negative or too large entry sorts behind the sentinel, and duplicates are removed. `statuses` and `reports_miss` read only S.
- **The flat objects.** The bucket takes its minimum before it stores a count, and a grant's total is bounded by 2⁶³ − 1 on the wire, so neither wraps. The controller cannot exceed `max_cost`.
- **The schedules.** The measured timing reaches only `choose_request`, which changes no state, and a request is inside the clip. A miss changes no cost or header. A link that has slots ignores an anchor.
- **Headers and uploads.** Each header field comes from the slot, the budget, the model or the replies. The trainer counts slots and not frames, and sends a zero update at the same time if its computation is late.

100,000 draws per level without cells, and as many with ten, on the packaged grid of 37,337 cells:

| Epsilon | Decoys' mean, and expected | Their variance, and expected | Chi-squared per cell | Rate of a kept cell, and expected |
| --- | --- | --- | --- | --- |
| 8 | 50.12, 50.14 | 50.02, 50.07 | 0.989 | 0.799, 0.800 |
| 16 | 37.61, 37.60 | 37.62, 37.56 | 1.003 | 0.900, 0.900 |
| 32 | 30.20, 30.20 | 30.25, 30.17 | 1.004 | 0.969, 0.970 |
| 64 | 88.33, 88.31 | 87.89, 88.10 | 0.993 | 0.969, 0.970 |

Cells beyond the clip appeared at the decoys' rate.

Three small channels lie inside the listed exceptions, but say more than one anchor of 20 ms:

- After a start or a stall, a plan can reach the link after its first slot's time. That release then leaves at the poll that reads the plan.
- A file's lead and a caller's lead come from the start-up benchmark, which other cameras on the board can slow down.
- A new rate applies from the end of the plan, which arrival times can move across a step of 0.5 s.

## The simulator

No condition of the checker is weaker than at a905d724. The opening call counts as a reservation, which makes frames eligible sooner. `limit_workers` excuses no lost crossing, and F2 has two new conditions. This covers the checker up to 55b7c97e.

No path of the compiled links shortens the wait. A reply's time is the kernel's arrival plus what remained of the round trip before the request was sent. An unknown or repeated request takes the longer hold. A reply after the deadline goes to the interpreter, and no slot uses a grant before its arrival. `RELEASE_WAIT_S` and `REPLY_TIMEOUT_S` are unchanged.

There are two limits:

- **A stall that stops a device's process and its edge together is understated by up to half a round trip.** Take a round trip of 90 ms and a stall of 100 ms from the slot on. A real reply comes after 145 ms, and the simulated one after 100, which is on time. Delaying the request, as before, gave the same. It needs both on one host.
- **A paused process delivers the replies that came during its pause at their own times.** That is at most three frames per device at 15 frames/s. The latency omits paused devices, but D2 can no longer fail for them, so only full devices test a pause.

## Replaced tests

| Tests | Verdict |
| --- | --- |
| Slot schedules, bug 315 | As strict. The drift test still compares 950 slots. The test of calls covers intervals up to 1.5 s only. |
| Edge scheduling | The saturated case no longer requires 20 served releases of the backlog. The unsaturated one requires all 60. |
| Clocks and votes | The mechanism is gone, and the changelog says that dates are flagged instead of corrected. |
| Broker sessions | The mechanisms are gone. The changelog lacked the expiry of sessions. |
| Layouts | The new test did not assert that a response is bounded, which `test_layout_supply.py` now does. It does not assert that a removed layout goes. |
| Backlog queries, the decoder, the page, the feed's stubs, subnormals, bug 123 | As strict |
| Shared socket and slot schedule | Each of the four properties has a test in `test_compiled_links.py`. |
| People beside parked vans | Stricter on people, with 20 sessions instead of one. It now allows one session in which a parked van crosses its line, a rare wrong count that the known issues do not name. |
| The spread of downloads | 1cb07b64 expects 20 s instead of 60 without listing it. That is the intended change, and the changelog has it. |
| The canary filter | 073e3b6c lowered a count from 256 to 192 without listing it. It only guards against an empty sample, was 96 before, and the property is unchanged. |

## The archive and the broker otherwise

A reference is committed only after all members have acknowledged the value, and only if the key's revision is unchanged. Every read checks the digest. A sweep that cannot archive still logs nothing, and only the quota's warning shows it.

The broker registers a connection before it checks the key, so no revocation falls between the two. A publisher cannot leave a will, also with a padded length of its properties. A monitor's will cannot be published.

## Not reviewed

- The sessions' moves, and the RTSP client.
- `simulation/compiler.py`. The compiled devices call the shipped `sample_cells` through it.
- Most callers of `ReadReportsRequest`. The clock and broker tests were compared by name, and only a few by their assertions.
- The archive under a loss of power.
