from dpsplit.protocol.messages import CameraDescription

CAMERA = CameraDescription(256, 192, 1.0, 15.0, "balanced", "1.0")
