"""A district server: finishes detection, sums masked uploads and caches model versions."""
