# Our own RTSP client

## Problem

FFmpeg's RTSP client passes H.264 and H.265 through a parser that ends a frame at the start of the next one. At 15 frames/s that took 67 of the 111 ms that a frame spent on the board ([bug 930](bugs/bug-930-rtsp-frame-waits-for-next.md)). The limit is the frame's transfer time plus its decoding.

Seven of 38 mock cameras, each built from a public fault report, also failed: three kinds of bad timestamps, parameter sets with the previous timestamp, a declared but unused reordering, dropped packets, and a refused transport.

## Options

| Option | Verdict |
| --- | --- |
| An option of FFmpeg | None reads the marker bit. |
| GStreamer | It has no Linux wheels. |
| aiortsp | It has no depacketizer, which is most of the work. |
| A 216-line prototype that trusts the marker bit and the timestamps | It had met one server, follows no redirect, and detects no loss. |
| Our client, with PyAV's decoder (chosen) | From the first byte to the decoded picture: 1.5 to 1.7 ms for 320 x 240 on loopback. |

With the old tick schedule still in place, the client alone took the median from sending to the result to 45 to 53 ms in three runs of the mock cameras. A fourth stayed one period late, at 115 ms, which the slots have since removed.

## Mechanisms

The changelog and comments of Retina, and the sources of gortsplib and go2rtc, list dozens of quirks. Most fall to five mechanisms.

**The bitstream delimits pictures.** Timestamps and marker bits are both unreliable, but the first bit of a slice says whether it begins a picture. That end comes a period late, so two earlier signs are checked against it for every picture: the marker, and a constant number of slices. A sign is used until it is wrong once. Cameras without markers, or with one on each slice, are therefore as prompt as others (1.5 and 1.7 ms), where the prototype waits a period for them. A sign that fails for the first time gives one partial picture, and the frames up to the next keyframe are then skipped.

**Packets leave the byte stream before text is parsed.** This one rule covers a packet inside a response, packets before the response to PLAY, stray bytes, and recovery after a truncated packet.

**The SPS is rewritten to allow no reordering.** FFmpeg takes the delay from the SPS. When a picture turns out to be out of order, a new decoder gets the original SPS and the units since the keyframe, so no keyframe interval is lost. Timestamps cannot show the order, since they step back for other reasons, and some cameras stamp B-frames in decoding order. H.264's decoder drops such a picture, and for H.265 the client reads the picture order count. The mock with four declared frames went from 385 to 53 ms. The first version passed on the two B-frames that precede the last picture of the first decoder. They spoiled the measured rate, and only 93 of 150 frames had a result.

**A loss restarts the decoder,** which then returns nothing until it has recovered. That also covers periodic intra refresh, which has no keyframe to wait for. A gap in the sequence numbers between two whole pictures one interval apart is no loss, so a restart of the numbers costs nothing. I assumed that the decoder flags a missing reference. For H.265 it drops the pictures, but for H.264 it returned five wrong ones with no flag and no error. So a gap in `frame_num` is a loss too, if the timestamps also have a gap. Either alone would stop good streams: variable rates have gaps in time, and an encoder may number its frames wrongly.

**One offset and one proposal repair timestamps** (`camera/time_axis.py`). A bad timestamp is replaced with the previous time plus the usual interval, which proposes a new offset, and the next frame takes the offset that fits it better. Outliers, steps and repetitions need no separate cases. Only the arrival time tells a jump ahead from a true gap, so it is read for such steps alone. The first version put a measured pause into the replaced time itself. With 38 cameras in one overloaded process, a backlog then looked like a pause, and the axis ran 1.5 s ahead. The pause is now only part of the proposal. Of 15 further mock cameras that I wrote afterwards, one failed: its frames shared timestamps in threes, and the connection began inside a group. Each repetition had renewed the proposal, so none ever fitted.

Removing a step back removed the reconnection that had let the frame history recognise a replayed segment. A step back of over 1 s now counts as a new connection there, and shorter ones are matched by timestamp and digest.

## The time of the first byte

One thread reads, decodes and detects, so a frame can wait in the socket. The client therefore takes the kernel's receive time (`SO_TIMESTAMPNS`), by peeking at one byte, which also works below TLS. Linux merges queued segments and keeps the later time: two segments 50 ms apart both read as the second. The error is thus at most the time over which data arrived while the thread was busy. It is a frame's transfer time, unless the thread is more than a period behind.

## What does not work

- **B-frames.** With two of them, a reference frame's first byte arrives three periods before the decoder may return it, which is 200 ms at 15 frames/s. Even a release right after the last B-frame would start at 133 ms. So at most two frames in three are truly on time; we measured 64% and 67%, with every frame intact. The mock camera's check expects 80% `offloaded`, which the old code met only through its wrong labels. Detecting in decoding order would meet it, but would give the background model and the tracker a time that runs backwards.
- **UDP** is refused with its cause. Anyone on the camera's network could inject packets, and ONVIF cameras also offer TCP.
- **Bugs 753 and 759** remain. The first concerns Motion JPEG, which FFmpeg still reads, and the second is about pixels.

## A second reader

A model that had not written the client read it against RFC 2326, 6184 and 7798, as it knew them, and against Retina's changelog, the history of gortsplib and the source of go2rtc. No real camera was at hand, so each fault has a mock in `tests/device/source/rtsp/`, apart from the order of the headers.

| Fault | Effect | Now |
| --- | --- | --- |
| A host named `rtsp`, without a port | The path was searched for after the scheme, so the URL was wrong. | Fixed |
| Status 403 after an accepted password, as at a camera's limit of sessions | It counted as a refused password: an exit at the start, or retries after up to 30 minutes. | An ordinary error, retried after 1 s |
| A session that is assigned before SETUP | It was not sent back. | Any successful response can assign it. |
| A track with several formats, of which the server sends a later one | No video | The first packet selects the format. |
| H.264 described as H.265, or H.265 described as H.264 with aggregated parameter sets | No video | Either codec is recognised by its first parameter set. |
| A space in `Content-Base` | A malformed request line | It is escaped. |
| Servers that depend on the order of the headers, by go2rtc's source | Unknown | The order of LIVE555 |

These were left as they are:

- **Responses are not matched by `CSeq`.** The set-up has one request at a time, and Retina reports cameras that repeat an old number.
- **A redirect keeps the password for another host,** where go2rtc drops it. A server that can redirect can also ask for Basic authentication.
- **Field pictures of H.264** look like reordering, by reading, so such an encoder would get the advice about B-frames. x264 cannot produce them.
- **RTCP packets are not filtered by SSRC.** Another session's report can only affect the test for a backlog, and its BYE a camera below 2 frames/s.

## Fuzzing

`tests/support/rtsp_fuzzing.py` plays bytes to the client, the depacketizer and the decoder, from four valid sessions. It accepts only a `DpsplitError` without the password. Three runs of atheris with about 230,000 inputs in all found no error; the last, of 115,000, ran on the final parser. Setting up the mocks limits it to about 250 inputs a second, so this is a modest run.

## What the client accepts

- The client answers a Digest challenge with MD5, SHA-256 or SHA-512-256, and a Basic challenge only if there is no other. It sends a wrong password once per connection.
- Up to five redirects are followed, with the same password, within 10 s.
- At least every 5 s, the client sends an RTCP receiver report and, in turn, `OPTIONS` or `GET_PARAMETER`. Any of them renews a session.
- A message's headers and its body have at most 64 KiB each, and a frame 4,096 NAL units.

| The camera | The device |
| --- | --- |
| Sets no marker bit, or one on every slice | Ends a frame by its number of slices. If that number varies, each frame waits for the next one. Its first change loses the frames up to the next keyframe, and in H.265 can give one partial picture. |
| Declares a reordering that it does not use | Decodes each frame at once. |
| Drops packets or frames, or cuts a packet short | Skips frames up to the next keyframe, and logs that. After 5 s without a picture it reconnects. |
| Sends a timestamp that repeats, steps back or jumps ahead | Replaces it with the previous time plus the usual interval. After 5 s of such timestamps it reconnects. |
| States another frame rate than it sends | Uses the rate of the timestamps of its first ten frames. |
| Has wrong parameter sets in its description, or names H.264 for H.265 | Uses those in the stream. |
| Mixes in packets of another type or session, also inside a response | Ignores them. |

## Reconnection and repeated frames

A live source reconnects after a 5 s stall or a 2 s lag, discards its first second, and waits up to 600 s for a keyframe. A delay that grows by the same amount with every frame while the decoder waits, as with a slow camera clock, is no lag, unless the camera's RTCP reports are late too. A URL that plays a recording of a stated duration ends like a file, or with status 1 if two playbacks stop early at the same frame.

`serve device` starts a recording once it can offload, or after 2 s, and shortens a gap between its timestamps to 30 s.

A segment that a file holds twice with the same timestamps is released once, and its second time is missing from a service's counts. `detect` also recognises one with new timestamps, unless it is still; a service plays it as a loop, and releases it again. A gap in its timestamps counts as frames that a later copy may hold, so a second run of such a file labels as many more frames `repeated_frame`. If a file is replaced while the device starts, the command starts again with the new one.

A stream and its recording in a file are recognised in each other, and a live stream that loops such a file loses one cycle.
