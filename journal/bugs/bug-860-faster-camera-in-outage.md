# Bug 860: a camera that becomes faster during an outage stops offloading

## How it showed

A tester found it in the fix of bug 310. Without an accountant, a camera that rose from 7.5 to 15 frames/s offloaded 0 of 389 frames.

## Cause

A higher rate needs a new run. The old one ended, with its grant, before any accountant had answered.

## Fix

The device first renews its grant, and keeps its run and its rate until that succeeds. An outage that begins between that renewal and the new run, within about a second, still stops it.

## Test

`test_camera_that_becomes_faster_keeps_its_run_until_an_accountant_answers`
