"""The edge's head, which turns releases into tracks, and the lines and zones that count them (no I/O)."""
