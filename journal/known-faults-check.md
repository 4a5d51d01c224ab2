# The known faults of release 0.2, run against it

Each of 44 known faults of release 0.2 (8aa761b) needs a test that fails there, but few of those tests had been run there. This check was made
without having written the fixes.

| Result on 8aa761b | Faults |
| --- | --- |
| Reproduced | 40, of which 7 only in part |
| Not reproduced | 1 |
| Not tried | 3 |

## Method

Most present test modules cannot be imported at 8aa761b, and an import error or a missing message shows nothing. So there were three methods:

- **Same:** the present test function, unchanged, in a checkout of 8aa761b.
- **Both:** one new script with the fault's commands, run on both commits. It differs only in renamed options and modules, `--yes`, and the model's
  format. All 21 such tests fail on 8aa761b and pass on 40b661a. The videos ran for 155 s each, over RTSP.
- **Ported:** the present test's input, through the interfaces of 8aa761b.

The tests below are under `tests/`, and each is given by a part of its name. They pass on 40b661a; that of the timing audit was not run.

## Counts

| Fault | Test | Method | On 8aa761b |
| --- | --- | --- | --- |
| The tutorial counts nothing | `test_tutorial.py` `is_counted`; `tracking/test_head.py` `intermittent` | Both, in part: only the tram stop | 0 of 15, with no alert. Now 11, with 109 of 148 s flagged. |
| A small budget | `test_tutorial.py` `too_small` (new); `edge/test_worker_feed.py` `cannot_count` | Both | 0 on PETS, with no alert; 21 with the default budget. Now every observed second is flagged. |
| Permuted weights | `rounds/test_approval.py` `permuted` | Both | Committed as version 2 |
| Exits at the border | `tracking/test_counting.py` `every_exit` | Ported | 0 of 15 at 5% from the right and the top; 15 at the other lines |
| A slow car; a pause | `tracking/test_counting.py` `slow_object` | Ported | No crossing in either |
| A recording | `feed/test_failures.py` `a_recording` | Both | One crossing is stored at the present time. |
| Night mode | `detector/test_view_state.py` `night_mode` | Ported | `covered` |
| A dashcam | `cli/test_camera.py` `dashcam` | Ported | Calibrated as `fixed` |
| A clock a year ahead | `feed/test_failures.py` `year_ahead` | Both | The crossing is deleted. |
| A rolled-back directory | `feed/test_lost_disks.py` `only_service` | Both | 1 of 2 crossings |
| A lost disk | The same | Both | No line, and 0 of 2 crossings |
| A long outage | `edge/test_reporting.py` `24_hours` | Both, in part: an edge's restart, but no full backlog | 1 of 2 crossings |
| A start on a full disk | `feed/test_failures.py` `start_on_a_full` | Both | Exit 2 |
| The backup | `feed/test_lost_disks.py` `one_backup` | Both | No line and no crossing |
| Local days | `feed/test_commands.py` `every_day` | Same | One row of 23.75 hours |
| `Südtor` | `feed/test_commands.py` `order_mark` | Both | No byte order mark |

## Keys and budgets

| Fault | Test | Method | On 8aa761b |
| --- | --- | --- | --- |
| A revoked accountant | `pki/test_fleet_statement.py` `does_not_stop_its` | Ported | 2 of 6 devices stop offloading. |
| A bundle without signatures | `pki/test_bundles.py` `altered_bundle` | Both | The foreign keys are installed. |
| `switch` after `finish` | `pki/test_bundles.py` `no_earlier_bundle` | Both | The retired root returns. |
| A forged version | `rounds/test_approval.py` `never_signed` | Both | The coordinator signs it. |
| A forged revocation | `pki/test_fleet_statement.py` `no_honest`, `withholds` | Ported | The edge refuses the honest accountant, and misses the real revocation. |
| An old `authority/` | `pki/test_rotation.py` `old_copy` | Both | The revoked coordinator gets the new key. |
| Round 2^63 - 1 | `rounds/test_aggregation_helper.py` `highest_number`; `accountant/test_server.py` `far_above` | Same | Both servers accept it. |
| `budget raise --all` | `accountant/test_plans.py` `raise_of_the_fleet`; `cli/test_operator.py` `previews` | Both | Factors of 28 and 2.4 million, instead of 1.25 and 1 |
| The forecast | `accountant/test_plans.py` `forecast` | Both, in part: only the shop | 41 days instead of 5 years |
| Spend above the receipts | `rounds/test_unanswered_charge.py` | Same | **Not reproduced.** The test is unchanged and passes: it shows that the cause is a lost reply, within B6. |
| An import after a backup | `administration/test_backup.py` `import_after` | Both | The import is gone. |
| A five-hour-old backup | `administration/test_backup.py` `only_if_a_round` | Ported | 200 of 200 training budgets are exhausted. |

## Stores and data sets

The first five tests are in `store/test_etcd_maintenance.py`.

| Fault | Test | Method | On 8aa761b |
| --- | --- | --- | --- |
| Mixed versions | `two_minor_versions` | Same, and ported | Not ready after 120 s, at the first start or at a restart. Three members on 3.4 restart. |
| The quota | `full_store` | Ported | No error or warning in `status`; after a restart, the backup fails. |
| The upgrade to 3.6 | `out_of_order` | | **Not tried.** No etcd 3.6 was available. The present test uses a script that prints that version. |
| A panic on one copy | `unreadable_disk` | | **Not tried.** The test deletes a database instead of causing that panic, and fails there on a missing message. |
| Old SQLite; no `serialize` | `old_sqlite`, `no_serialize`; `feed/test_state.py` `old_sqlite` (new) | Same, in part: the version is mocked | No refusal; a `TypeError` |
| A directory as a sequence pattern | `datasets/test_datasets.py` `sequence_pattern` | Same | Ignored, with no warning |

With the real SQLite 3.24.0, 39 present tests of the store and the edge's reports pass, and `serve feed` exits with 2 and names the version that it needs.

## Pages, tests and benchmarks

| Fault | Test | Method | On 8aa761b |
| --- | --- | --- | --- |
| Old tracks; the date of silence | `feed/test_failures.py` `two_edges_track`; `feed/test_state.py` `silent_camera` | Both | 60 old frames; 21 s late |
| Outages | `feed/test_state.py` `a_pause_of`; `feed/test_lost_disks.py` `hung_service`; `monitoring/test_page.py` `tiles_claim` | Both; the tiles: same | The edge is not named, the hang is not listed, and the tiles say "6 of 6". |
| Sign-in | `monitoring/test_page.py` `foreign_sites`, `used_link` | Ported, in part: no dead link | Tracks without a sign-in; one link signs in two browsers. |
| The privacy report | `monitoring/test_privacy_report.py` `report_leads` | Both, in part: no revoked camera's spend | "1 active" for a camera that never ran; `True` in the log |
| The demo's report | `checker/test_report_page.py` `first_screen` | Ported | "missed D5", whose row is 4,900 pixels down |
| The editor and export | `monitoring/test_page.py` `errors_are_plain` | Same and ported, in part: no failed export | A raw path, an error after Discard, and another class in the export |
| The list; `x.pdf` | `monitoring/test_page.py` `list_finds`; `report_leads` | Same, ported and both | No match, the first page after Back, an overflow, and HTML |
| Detached challenges | `rounds/test_norm_proof.py` | Three mutations on both commits | None fails a test of that file. Now each fails two. |
| The timing audit | `audit/test_timing.py` `control_leaks` | | **Not tried.** By reading, it now bounds intervals and closes. |
| `round_cost.py` | `rounds/test_round_cost_benchmark.py` (new) | Same | With late uploads, the round closes without them. Now the default options commit all 40,000 on four cores. |

## Unflagged errors

A count without a flag can be too low. [Accuracy](../docs/accuracy.md#counts) states that for `square` and `night_street`. A small budget was another such input:

| Scene, 155 s | Default budget | `--feature-epsilon 30000` | Flagged with that budget |
| --- | --- | --- | --- |
| PETS | 63 | 6 | 151 of 152 s |
| The tram stop | 11 | 0 | 123 of 151 s |
| The tutorial test's sparse street | 30 | 24 and 26 | Never |

These are single runs. `low_level` had the threshold of `crowded`, about three objects per cell, but a low level also has more decoys per cell.
The new test of a small budget failed on the sparse street. It was moved to a busier one at first, and is back on the sparse one since this fix.

Each rule flags a session whose low level meets a condition for a share of the time, with a time constant of 3 s.

| Condition | Share | Result |
| --- | --- | --- |
| As many expected objects as cells | 0.3 | A false alert under the default budget: the share reached 0.41 on an empty street. |
| More expected objects than cells | 0.3 | Decoys among the status cells flagged the test's empty hour at the lowest level. |
| The probability of more objects than cells | 0.3 | Likewise, in 11 of 24 empty hours; the share reached 0.47. |
| That probability | From 0.6, until 0.2 | The sparse street had no flag within 120 s in 5 of 12 runs of the test. |
| Kept: that probability, or 1 while a track moves at the lowest level | The same | The sparse street is flagged within 4 s in 60 of 60 replays. None of 64 empty hours has a flag. |

These are means of 12 replays with the controller. The same cameras guided the thresholds. With the default budget, each of 13 cameras is flagged
for under 0.5% of its time.

| Camera | Budget per frame | Count error | Flagged time before | After |
| --- | --- | --- | --- | --- |
| `pets` | 16 | 33% | 42% | 93% |
| `freeway` | 16 | 29% | 24% | 100% |
| `approach` | 16 | 8% | 0% | 89% |
| `activity_50` | 16 | 15%, against 10% by default | 0% | 0% |
| `pairs` | Under 8 | 50% | 29% | 100% |
| `car_park` | Under 8 | 6% | 0% | 56% |
| `activity_20` | Under 8 | 48% | 0% to 9% | 49% |
| `activity_50` | Under 8 | 41% | 0% | 83% |

The rule flags `approach` and `car_park` needlessly, and misses a brief excess at a level of 16.

These replays also showed that a decoy among a session's first status cells can suggest a crowd. Judging the load only after three statuses
lowered such false flags from 6 to 1 in 3,000 starts.
