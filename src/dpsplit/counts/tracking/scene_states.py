"""What the head can say about a camera's counts. This module does not import Numba."""

SCENE_STATES = ("clear", "moved", "covered", "crowded", "low_level", "low_frame_rate", "weak_tracks", "slow_board")
CLEAR, MOVED, COVERED, CROWDED, LOW_LEVEL, LOW_FRAME_RATE, WEAK_TRACKS, SLOW_BOARD = range(len(SCENE_STATES))
