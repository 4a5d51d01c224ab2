"""The privacy guarantees. No I/O. docs/privacy-proof.md has the proof.

The bound on a release depends on these modules alone:

    randomness, levels, release         exact draws, each level's epsilon, and the decoy mechanism
    profiles, spending, guarantees      each camera's cap, its token bucket, and the stated epsilons

`cell_grid` and `layout` give the cells a meaning, `emission` chooses them from a frame's candidates, and `controller`
chooses the level. The bound holds for any output of these.

`accounting`, `sampler` and `update_mechanism` bound the updates of training rounds.
"""
