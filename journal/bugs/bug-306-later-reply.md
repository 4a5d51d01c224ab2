# Bug 306: an `offloaded` result holds a later frame's reply

## How it showed

One of the round's opening testers found it. With every 15th datagram lost, 43 results had track identifiers although their frames had no reply.

## Cause

The edge answered a retried or reordered release with its session's latest reply.

## Fix

A worker keeps four replies per session, by sequence. A retry gets its own, or `refused_deadline` if it is older. A reordered release, which advances no track, gets the empty reply that the feed records for it. It costs up to 0.8 KB per session.

## Test

`test_retry_is_answered_and_leaves_the_history_unchanged`, which expected the later reply, and `test_late_release_never_gets_the_reply_of_a_later_one`
