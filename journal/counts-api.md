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
- pandas 3.1 reads both formats in a test. Grafana was not run: Debian 12 has no package of it, and we found none in conda-forge. pandas also reads the cells in a test.
- The privacy report stated only the minutes' retention, which the hourly sums had made untrue.

With 40,000 cameras, on two loaded cores for all servers and Chromium, the map appeared after 1.0 s and took 25 ms per frame while it moved. Totals by district took 1.9 s for today and 3.4 s for a week, by 10,000 sites 7.7 s, and by camera 21 s.

## Two page tests that could fail

Neither was a fault of the page. One kept a text selected while a scripted worker compiled its kernels on the page server's event loop; with a cold cache, the browser timed out and rightly emptied its table. The other waited for a notice that the page's own next read removes.

## Limits and the page's edits

A query of map cells reads at most 1,000,000 camera-hours of minutes. The command has only a limit of 2,000,000 rows for cells.

A tab keeps unsaved lines until it is closed or reloaded, so after a sign-in ends, open the new link in that tab. A save that gets no answer is shown as unknown until the page reads the saved lines, and it is safe to repeat.
