# Bug 321: the camera runs the heavy layers (open)

## How it showed

A reading of the brief against the manual found it. The brief has a board run the first few layers, and an edge the rest. Here the camera runs the whole per-frame network, and the edge only tracks.

## Cause

It is the design. Releases 0.1 and 0.2 sent noised early features, at an epsilon of over 2,000 per frame. [decoy-release.md](../decoy-release.md) has those attempts, and why the split moved. [early-split.md](../early-split.md) has a third one.

## Fix

None. No further early split is known that keeps both the epsilon and the detections, so no fix is left to try.

## Test

`test_edge_does_most_of_the_work_of_a_frame`, an expected failure
