# Bug 751: frames after a change of packet identifier are omitted

## How it showed

A tester found it. Of two joined transport streams with different identifiers, 150 of 300 frames were read, without a message.

## Cause

FFmpeg takes the second part for another stream.

## Fix

The option `merge_pmt_versions` continues the first stream. One frame then still seemed lost at each change.

The packets' positions showed that it was late instead. FFmpeg holds the last packet of an identifier until that identifier returns or the file ends, and the frame was then decoded against other references, or dropped for its timestamp. A first pass now collects such packets, and the reader puts them back at their positions. Turning the parser off changed nothing.

The cost is two more passes over the packets of a transport stream.

## Test

`test_change_of_the_packet_identifier_loses_no_frame` compares every image with those of the parts.
