"""Training rounds: masking, round state, the coordinator, the aggregation helper and the model registry."""
