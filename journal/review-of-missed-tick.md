# Review of the missed tick's cell

The fix of bug 207 sends the reserved cell of a missed tick, which releases had omitted, and changed two tests. A developer who wrote none of it checked the proof against the code.

## The bound holds

- `build_levels` gets `cell_count + 1`, so the reserved cell always was one of the N cells, with the same decoy and dropout draws. A missed tick's list holds it alone, so |T| = 1.
- The proof bounds all of S. Omitting the cell was only post-processing. The payload and `reports_miss` read S alone.
- The largest index is below the marker of an empty slot, and the payload's size has not changed.
- The tracker and `read_status` ignore the cell.

The cost is practical, and inside epsilon: the cell is a decoy in at most 0.24% of releases and is kept in 80 to 97% of misses, so an edge now sees most missed ticks. The timing audit already told its attacker every miss. The manual said that the cell is removed, and now says this.

## The tests

| Change | Verdict |
| --- | --- |
| `test_release.py` required the cell in over 75% of the payloads that report it | Too loose: only a full payload may omit it. The test now requires exactly that, and the declared rate in the payloads themselves. A new test shows that nothing after the sampler reads whether the tick was missed. |
| The checker takes the reserved cell as a missed tick's true cell | Stricter than before, but no test ran it. With the former rule, 2,520 correct missed ticks give false violations of P3 and B9. `test_reserved_cell_of_a_missed_tick_needs_the_dropout` passes them, and catches a cell without dropout. |

## One fault beside it

A live frame that an earlier connection had delivered (bug 303) released the empty list. The edge took such a replay for observed time without crossings. It is now a missed tick, so its time is missing. A file keeps the empty list, since reported misses slow its ticks. `test_repeated_live_frame_keeps_its_tick_and_releases_no_cell` shows both.
