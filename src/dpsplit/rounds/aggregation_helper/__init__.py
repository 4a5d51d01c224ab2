"""The aggregation helper role."""
