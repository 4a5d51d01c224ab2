"""The linearizable key-value store behind the accountants, the coordinator and the aggregation helper."""
