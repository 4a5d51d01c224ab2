# Bug 985: a simulation's first round invites a fraction of the fleet

- **Found by:** A developer's runs of `three_failures.toml`. The first round had 300 to 515 devices in about half of them, and always 1,500 with release 0.3.
- **Cause:** Rounds now omit devices without video. A simulated device has no frame before time 0, and reports `no_video` after 2 s, so the outcome depended on how long the fleet took to start. The round opened once the edges had reported the first frames of 200 devices.
- **Fix:** A simulated device reports no missing video before its first tick. Real cameras are unchanged: after a start of the whole fleet, a round opens with the first 200 or more, as in release 0.3.
- **Test:** `test_devices_report_no_missing_video_before_time_0`, which fails without the fix. A first test counted the invitations of 500 devices. It passed without the fix, presumably because they started too quickly, so this one delays time 0.
