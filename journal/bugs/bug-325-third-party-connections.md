# Bug 325: a camera can contact third parties

## How it showed

A reading of the journal, history and manual found it. ONNX Runtime's telemetry stayed on in a program that imported it first, and `rtsps://` followed `http_proxy`.

## Cause

The telemetry's variable is read only at initialisation. FFmpeg's TLS reads `http_proxy` from the environment.

## Fix

`detector/graphs.py` also calls `disable_telemetry_events`, and opening an RTSP source removes `http_proxy`. By ONNX Runtime's `docs/Privacy.md`, that call suppresses non-essential events; a program that initialises it first may already have sent an initialisation event, which no library can undo. The test checks the call, and no traffic was measured.

## Test

`test_rtsps_ignores_the_proxy_of_the_environment` and `test_telemetry_is_disabled_in_a_program_that_imported_onnx_runtime_first`
