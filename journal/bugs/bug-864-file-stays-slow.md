# Bug 864: a file that a service plays stays slow after a passing overload

**Found by** a tester, whose file camera fell to 5 releases/s on a busy machine. After 4 s with little CPU, a file of 15 frames/s played at 7.5 for the rest of its run.

**Cause.** Reported misses doubled the period of the ticks, and nothing shortened it again.

**Fix.** A service halves the slowdown after 128 ticks. That number doubles, up to 8,192, each time the slowdown returns. Only noised misses and tick counts enter. The same case is back at 15 frames/s after about 20 s. `detect` keeps its period, since it need not run in real time and each trial would cost frames.

**Cost.** A board that is always too slow misses a few ticks at each trial, below 1% in the test.

**Test.** `test_file_returns_to_real_time_after_a_passing_overload` and `test_file_on_a_slow_board_rarely_tries_real_time_again`
