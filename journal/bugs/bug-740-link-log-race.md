# Bug 740: a log record of a thread crashes the link process

## How it showed

A developer found it. `test_service_offloads_without_a_writable_disk_and_logs_why` failed once with `BufferError` in the link process, which ends the device.

## Cause

`FleetState._save_statement` logs a failed write from its thread. The log handler appended to the buffer that the event loop was sending.

## Fix

A lock guards the buffer. It adds two uncontended acquisitions per message.

## Test

`tests/device/test_link_logging.py`
