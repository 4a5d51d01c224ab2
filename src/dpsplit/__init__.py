"""Differentially private split object detection and federated training for camera fleets."""

import os

# ONNX Runtime and OpenBLAS read these variables at import. Every role runs one thread of arithmetic per process,
# and a device makes no connection that its configuration does not name.
os.environ["ORT_DISABLE_TELEMETRY"] = "1"
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
