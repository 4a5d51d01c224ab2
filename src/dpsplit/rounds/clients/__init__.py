"""What devices, edges and commands need to fetch and verify a model version."""
