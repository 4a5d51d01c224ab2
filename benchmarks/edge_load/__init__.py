"""The parts of `edge_capacity.py`: a workload, an open-loop generator, and the servers under test."""
