# The HTTP API, and the page's totals and map

## The problem

A dashboard or a data frame could get counts only through a monitor's client certificate and MessagePack. That certificate also reads live tracks, which are personal data.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| A process of its own, or the page's | Both, with one handler | Off loopback the page is readable by anyone, so the API needs a server without it. On loopback, `dpsplit up` then has the API with nothing to start. |
| Tokens off loopback | Refuse to start without a certificate | A warning would leave bearer tokens in plain text. The monitor's own certificate names no host, so it cannot be the default. |
| Where tokens live | Digests in the store, in backups, with a revocation as a record of its own | Sign-in tokens are left out of backups, so that no restore revives one. The same rule would break every dashboard at each restore. The change log repeats a later revocation, and a separate record makes the order irrelevant. |
| A cache of checked tokens | None | A check is one small call, and a revocation then applies to the next request. The API is down while the store is. |
| JSON | One array of flat objects | `pandas.read_json` reads it without options. |
| Streaming | None; at most 500,000 rows | A failure after status 200 would look like a complete, shorter table. |
| The cost of a small answer | A service refuses a sum of over 400,000 camera-hours of minutes | A month of the fleet in 15-minute totals has only 17,000 rows, and would take hours. Only the service knows which hours its files supply. |
| The description | Generated from the parameter table and the row types | It cannot drift from the parser. |
| The map | A canvas with a graticule and a scale | Tiles would need an outside server, or gigabytes. Cameras lie along streets, so a fleet draws its own map. |

One class, `CountReport`, gives the rows to the command, the API and the page.

## What the checks found

- Schemathesis 4.32 passed 1,352 generated requests. Its check that every schema-valid request succeeds was off, because a well-formed name can be unenrolled. Its first run showed that the schema allowed empty names.
- 28 hostile queries found one status 500: Monrovia's offset had seconds until 1972, so no whole minute was its midnight. They also showed that an unescaped `+01:00` arrives as a space, which is now read.
- pandas 3.1 reads both formats in a test. Grafana was not run. pandas also reads the cells in a test.
- The privacy report stated only the minutes' retention, which the hourly sums had made untrue.

With 40,000 cameras, on two loaded cores for all servers and Chromium, the map appeared after 1.0 s and took 25 ms per frame while it moved. Totals by district took 1.9 s for today and 3.4 s for a week, by 10,000 sites 7.7 s, and by camera 21 s.

## Two page tests that could fail

Neither was a fault of the page. One kept a text selected while a scripted worker compiled its kernels on the page server's event loop; with a cold cache, the browser timed out and rightly emptied its table. The other waited for a notice that the page's own next read removes.

## Details that left the manual

These describe commit 9908dcd4.

### Rows (counts.md)

| Column | Meaning |
| --- | --- |
| `count` | A line's crossings. They are current within 2 s. |
| `mean_occupancy`, `max_occupancy` | The objects in a zone. They are current within 7 s. The mean is over the observed time. |
| `flags` | The reasons for flagged or missing time: `takeover` for about 6 s after a camera changes its session, `clock_skew` and `clock_step` for a wrong clock, and the names of the first six alerts. Spaces separate them. |

A camera that had no link supplies that time after its return, so a past interval can still grow. Time is missing while a camera releases nothing, is covered or reports that it was moved, during a gap of its video, before the line or class existed, and while the only copy of its counts cannot be reached. The 6 s after a gap, or after four consecutive lost releases, have the flag `low_frame_rate`, without an alert. So does time in which a slow board misses about half of its frames, which is still counted. `dpsplit detect FILE` stores no counts and raises no alert for its view, because a recording does not say when it was made.

### Sums (counts.md)

| Option | Effect |
| --- | --- |
| `--group-by KEY` | Sums the cameras that have the same values of up to 8 keys. `device_id` is a key too. |

### The HTTP API (counts.md)

| Path | Returns | Parameters |
| --- | --- | --- |
| `/v1/counts`, `/v1/counts.csv` | The rows or sums of `dpsplit counts` | Its options: `device`, `label`, `group_by`, `sum`, `total`, `kind`, `line`, `since`, `until`, `interval`. `time_zone` is an IANA name, by default `UTC`. |
| `/v1/cells`, `/v1/cells.csv`, `/v1/cells.geojson` | The map cells | `cell_size`, and those of counts except `sum`, `total` and `kind` |
| `/v1/openapi.json` | The OpenAPI 3.1 description. It needs no token. | |

| Status | Cause |
| --- | --- |
| 400 | An unknown or invalid parameter. Or the result has over 500,000 rows, or a sum would read the minutes of over 400,000 camera-hours of one partition, or cells over 1,000,000 in all. The command has only a limit of 2,000,000 rows for cells. |
| 503 | A feed service or the store does not answer, or the query has not finished within 120 s. The API runs two queries at a time, and others wait. |

A token reads counts, states and labels of all cameras, and no tracks. It lasts for `--lifetime-days`, by default 365. `dpsplit tokens list` shows the tokens, and `dpsplit tokens revoke NAME` ends one at once. Revoking an operator ends the tokens that it has issued. The store holds only their digests, and a restore repeats issues and revocations from the change log.

### The page (control-room.md)

The page shows the fleet, its outages, each camera's counts and live tracks, totals by label, and a map of the cameras' positions, which loads nothing from another server. `dpsplit up` serves it, as does `dpsplit serve page` wherever a monitor's credentials are. It listens on loopback, and there serves states and counts only to the user who runs it and to root. Reach it through that user's SSH tunnel, or name further users, such as an authenticating proxy's, with `serve page --allow-user`. On another `--host`, anyone who reaches it can read them. It answers only to `localhost`, an IP address or the name in `--host`.

The page and its CSV export use the browser's time zone, which the header names. A tab keeps unsaved lines until it is closed or reloaded, so after a sign-in ends, open the new link in that tab. A save that gets no answer is shown as unknown until the page reads the saved lines, and it is safe to repeat. If another operator has saved meanwhile, *Reload* takes their lines, and *Merge* applies your changes to them, for you to check and save. A camera whose edge has stopped answering is *Unknown* until another edge reports it, and has `is_edge_unreachable` in `dpsplit devices --json`.
