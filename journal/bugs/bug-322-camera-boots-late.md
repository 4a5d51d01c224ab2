# Bug 322: `serve device` exits while its camera boots

## How it showed

One of the round's opening testers found it. A camera that closed connections for 15 s ended the service with status 1.

## Cause

The source was probed once.

## Fix

A service repeats the probe every second, and logs each new cause. Statuses 401 and 403 still end it, because cameras lock an account after repeated failures.

## Test

`test_service_waits_for_a_camera_that_boots_but_not_for_a_refused_password`
