# Drawing decoys as indexes

## Problem

A release compared one random 16-bit value with a threshold for each of 37,336 cells, to find 30 to 90 decoys. That took 37 microseconds and 200 KB of cache, which is all that a simulated frame may cost.

## Options

Times are for epsilon 32, in a loop on a busy machine.

| Sampler | Microseconds | Verdict |
| --- | --- | --- |
| One value per cell | 37 | |
| A Poisson number of indexes, merged in a Python set | 10 to 15, without the `Release` | The size of the set would depend on the clean cells. |
| The same in one sorted array (chosen) | 7 to 8 without the `Release`, and 10.5 with it | The array's length depends only on the draws. |
| A pool of decoys, drawn in batches | About 6 (estimate) | A fork could copy the pool. |
| Numba | About 2 (estimate) | The link process would need 120 MiB more. |

K uniform indexes below M, with K Poisson of mean −M ln(1 − q), hit each index an independent Poisson number of times. So each cell is a decoy with probability q, and no index needs a second draw for being a repeat, as it would with a binomial K.

The table of K is rounded to 256 bits. The earlier sampler had a key of 256 bits, so neither is exact below that. `tests/privacy/test_release.py` computes from the table, in rational arithmetic, that no draw hits a set of s cells with probability (1 − q)^s to within 2⁻²⁵⁰. It also runs the sampler on every set of indexes of a small grid.

## What failed

The tests' seeded noise replaced `os.urandom` only in `randomness.py`, so seeded tests were random until it covered `release.py` too.
