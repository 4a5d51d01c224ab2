"""The network in PyTorch, its training on public data, and the export of its ONNX graphs."""
