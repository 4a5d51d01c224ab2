# What a round costs the servers

## Problem

Secure aggregation has to survive 30% dropout, and a round of 40,000 uploads has to commit within 15 s of its close. `benchmarks/round_cost.py` measures both, and checks every unmasked sum against the updates that were sent.

## Two aggregators against pairwise masks

300 invited, 210 uploads of 7,914 values, Flower 1.42 with 51 shares and a threshold of 26. Three runs, each of ours followed by Flower's, side by side on separate cores of a 32-core AMD EPYC machine that also ran the large round below.

| CPU seconds per round | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Flower's SecAgg+ server workflow, no transport | 175.3 | 177.2 | 170.8 |
| Our aggregation code, no transport | 0.25 | 0.31 | 0.23 |
| All our running servers, from the opening to the commit | 3.27 | 2.92 | 3.22 |

At equal scope the ratio is 570 to 750. With TLS handshakes, durable charges, polling and the model's validation counted on our side only, it is 53 to 61. The price is trust: SecAgg+ needs no second party, and we need a helper that does not collude.

Flower's time hardly depends on the update's size (175 s at 11,860 values and 195 s at 20,000, both on a loaded machine), so the ratio says more about its secret sharing in Python than about the protocol. Fewer shares would be cheaper. By the binomial distribution, 21 shares lose a majority for 2.6% of secrets at this dropout, and one lost secret halts the round.

In the first cluster run our servers took 5.5 s. TLS was negotiating P-384; with X25519 they took 3.4 s, under similar load.

## The close of a large round

An upload costs the helper 145 µs for its receipt, 75 µs for its seed and 30 µs for a mask of 20,000 values: about 10 s for 40,000. Done at the close, that and the edges' own checks would use most of the 15 s. So the coordinator forwards headers as they arrive, and the helper keeps a running sum of masks. At the close it subtracts only the masks of uploads that were lost. This reveals nothing early: before the manifest is fixed, the helper says only which headers are invalid.

| Seconds after the close; 40,000 uploads, 24 edges, one run each | SQLite, 11,860 values, loaded machine | etcd, 7,914 values |
| --- | --- | --- |
| Districts summed | 0.21 | 0.10 |
| Manifest fixed | 0.41 | 0.41 |
| Sum unmasked | 1.00 | 0.90 |
| Version committed | 1.61 | 4.15 |

The last step grew between the two runs because the optimiser began to compute 96 public gradients there. A helper that restarts at the close has to redo its 10 to 13 s of work; that case was not run at this size.

## What did not work

Threads in the helper. Receipt verification alone ran three times faster on four threads, but HPKE and mask expansion ran slower (95 against 75 µs, and 91 against 30 µs), and the whole check took 290 to 336 µs per upload on four threads against 257 to 274 µs on one, on a loaded machine. The helper has one worker thread.

A 40,000-upload run on a machine with a load average above 130 failed: the load generators had not sent every upload when the round closed after 130 s.

## A close that waits for the load

With its default options, `round_cost.py` failed even on 30 free cores: "round 1 takes no more uploads". The round closed after a
fixed 120 s, and at most eight generators had to build and send 40,000 uploads by then. A longer interval would only have moved the
limit to a slower machine. The benchmark now closes the round once its generators have finished, and uses every core for them.

On four shared cores, with 22,792 values, the uploads took 530 s, and the version was committed 3.4 s after the last one. The
servers spent 933 CPU seconds: edges 453, accountants 228, the helper 138, the store 65 and the coordinator 49.
