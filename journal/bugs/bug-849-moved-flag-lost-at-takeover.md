# Bug 849: a moved camera's counts lost their flag at another edge

**Found by** a tester. The camera changed edges while the only service was down, and 33 of 54 observed seconds were flagged.

**Cause.** Only edges wrote the flag, and an edge learns of another's moves from a service.

**Fix.** A service flags all observed time from a move to its acknowledgement when it stores it. If the move arrives after that time, it flags what it has stored. Telling every edge of every move was rejected on paper, because it misses a move during the outage. The first version flagged from the first move to the last acknowledgement, also if the service had missed another one in between. Once a move is acknowledged, it now flags only from the last move.

**Cost.** A starting service waits up to 2 s for the store's acknowledgements before it reads the edges. One that cannot read the store flags time that was acknowledged at its peer.

**Test.** `tests/feed/test_move_flags.py`.
