# Bug 749: a pipe without a reader blocks a service

## How it showed

A tester found it. Nothing was offloaded or logged, and SIGTERM had no effect.

## Cause

The event loop opened the pipe with a blocking call.

## Fix

A service opens without blocking, logs the failure, and tries again at the next line. Writes still block in their own thread, so a slow reader loses no line.

## Test

`test_service_does_not_wait_for_the_reader_of_a_named_pipe`
