"""What an edge's control process gives to the feed services: counts, which it keeps on disk, and liveness."""
