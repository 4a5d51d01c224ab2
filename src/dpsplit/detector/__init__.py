"""The split detector at run time. It needs ONNX Runtime only."""
