import subprocess
import sys

PROGRAM = """
import onnxruntime
onnxruntime.disable_telemetry_events = lambda: print("disabled")
import dpsplit.api
"""


def test_telemetry_is_disabled_in_a_program_that_imported_onnx_runtime_first(monkeypatch):
    monkeypatch.setenv("ORT_DISABLE_TELEMETRY", "1")  # the test itself must send nothing
    assert subprocess.check_output([sys.executable, "-c", PROGRAM]) == b"disabled\n"
