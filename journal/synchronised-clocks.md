# Require NTP, and delete the votes on the time

## Problem

Counts were dated by the median of the edges' and the feed services' clocks. The mechanism had six modules and 404 lines, plus its callers. Six bug notes (206, 212, 721, 807, 848, 910) record its repairs, and three bugs stayed open. Each repair added a rule for a tie, an absent voter or a reboot. Certificates and restores assumed right clocks all along, and the manual never asked for NTP.

## Options

| Option | Why not, or its cost |
| --- | --- |
| Keep the votes | Open bugs 212, 720 and 807, and feed services that read each other's clocks, which partitions would multiply |
| Date counts at the service | A backlog of 24 hours has no date, and two replicas would disagree |
| Ask the kernel whether NTP has synchronised | It says nothing in a container, and nothing about a wrong NTP source. Not built. |
| **Date on the edge, compare, and flag** | A misdated count stays misdated |

## Design

One rule serves the edge, the service and `status`: a clock is skewed if more than half of the others differ from it by over 2 s. In a tie both sides are skewed, which errs towards a flag.

- **The edge decides, not the service.** A report then has the same flags at every replica. Sums that are copied merge by their maximum, so anything that a service dated or moved by its own view could be counted twice.
- **The others' clocks are kept as offsets from the edge's monotonic clock.** That gave three cases without further code. A step during an outage of every service is seen at once. A restart of the process keeps its reference. A reboot invalidates it, with no boot identifier, and the counts are flagged until a service answers.
- **A reading is an interval.** The edge keeps its previous estimate if the round trip allows it, and `status` compares intervals. So a paused service shows no skew (the old bug 206), and hides none.
- **Cameras' states use the service's clock.** The service subtracts the edge's measured offset from each liveness. Without that, a slow edge's cameras would all be `silent`.
- **A step back of all clocks together** has no skew, so the edge still keeps the spans that it has counted. It presumes that other edges counted in the hour before its start. A single high-water mark was rejected on paper: a clock that is a year fast for 10 s would flag the whole next year. What remains is bug 720.

## No clock deletes counts

The votes had protected retention in two ways that I first overlooked.

| Case | Without the votes | Now |
| --- | --- | --- |
| A service is a year fast for long | `advance_retention_time` gains 10 s per second, so 9 days delete 90 | Its retention time stands still while the edges disagree |
| An edge is slow by more than the retention | Its counts expire on arrival | An hour that gets a late report expires by that arrival (`late_hours`) |
| An edge's time is before 1970, as in a simulation's `offset_s = -86400` | The builder dropped the counts | They go to minute 0, flagged |

`late_hours` does not wait for the flag, because a crossing can be summed, archived and deleted in the pass before its flag arrives.

## Checks

F2 has a further condition: every crossing that one edge dated by a skewed clock is in each service's last answer, in a minute with the flag. `tests/checker/test_feed_conditions.py` breaks it both ways. A run of 70 s with an edge 86,400 s slow and then a service 86,400 s fast passed, as did one with an edge 60 s fast after another's kill.

## Weaker than before

A wrong edge's counts have wrong dates. A rebooted edge flags right counts while no service answers. With one edge and one service, a wrong service flags the edge's right counts. A service's own alerts, incidents and sign-ins use its own clock.
