"""What an edge gives to the feed services and the broker: counts, which it keeps on disk, liveness and tracks."""
