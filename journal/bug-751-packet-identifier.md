# Bug 751: frames after a change of packet identifier are omitted

## How it showed

A tester found it. Of two joined transport streams with different identifiers, 150 of 300 frames were read, without a message.

## Cause

FFmpeg takes the second part for another stream.

## Fix

The option `merge_pmt_versions` continues the first stream. One frame is still lost at the change.

## Test

`test_transport_stream_is_read_beyond_a_change_of_its_packet_identifier`

## Open

One frame is lost at the change. The expected failure in `tests/camera/test_source_faults.py` shows it.

Left to try: flush FFmpeg's parser at the change, or read each identifier as a stream of its own.
