# Tracks, movements and dwell times

## Problem

Planners ask for turning movements, the time spent in a zone, and how many cyclists a bus has seen. Each needs the identity of an object, and the head's tracks break: PETS has 9 arrivals of people in its scored part, and 15.8 confirmed tracks. Every takeover breaks all tracks, which makes 40 with one every 10 s.

## Storage: no new table

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Dwell time | Occupancy, which was stored already, over a count of visits (Little's law) | The duration of each completed visit gives a maximum and a histogram, but each break or takeover cuts it, and a visit that outlasts a session is never complete. Not built. |
| Stored once | Events are rows of a report's `crossings`, and pass the same claims. The writer removes them before MQTT. | Plain records are smaller, and double when two sessions count the same releases. |
| Series | The unused half of the 16-bit series has 256 pairs of lines for 32 classes. The pairs of equal lines hold tracks and visits. | A wider series changes every stored blob. Directions in a movement would leave 8 classes. |
| Which pairs | Every ordered pair | Only consecutive lines: drawing a third line between two would end their movement. |
| Time before the upgrade | `ShapeNames.has_events` makes it another layout, so its events are missing | Without it, old observed time reads as zero tracks. |
| Output | `--kind`, with its own columns | More rows by default would be added into the sums of existing scripts, and 16 lines have 240 pairs. |

One mistake landed for 20 minutes: the migration of format 1 built its names with the present function, and so claimed events for old time. Moving that file showed it. Its test now asks for tracks.

## Joining tracks

`tracking/objects.py` has a table of objects beside the head's slots, since a freed slot is the next one to be used. To tune it, I matched each reported object to a labelled person by position, and counted duplicates, false objects and missed people, relative to the people that some track covered for 0.5 s. Totals alone would have let misses hide duplicates. Means of six cameras and 8 runs, changing one constant at a time:

| Change | Duplicates | False | Missed | PETS tracks, of 9 |
| --- | --- | --- | --- | --- |
| First guess: gaps of 3 s, velocity within 1.5 sizes/s | 0.16 | 0.26 | 0.39 | 12.0 |
| No joining | 0.25 | 0.27 | 0.33 | 14.5 |
| Gaps of 1 s | 0.19 | 0.27 | 0.37 | 12.3 |
| Gaps of 5 s | 0.14 | 0.25 | 0.42 | 11.3 |
| No minimum travel | 0.20 | 0.29 | 0.35 | 13.0 |
| No minimum duration | 0.16 | 0.26 | 0.39 | 12.0 |
| Joining only in a track's first frame | 0.20 | 0.26 | 0.37 | 12.5 |
| Velocity within 3 sizes/s | 0.14 | 0.25 | 0.42 | 9.8 |

The false objects are mostly of `entrance`, which I then left out. The velocity limit became 2.5: people on PETS turn while hidden.

**Wrong guess: that broken tracks are the main bias.** They are on the one clear camera. On the others, joining trades a duplicate for a miss, and the count is too low already. The first full run showed it on all crowded cameras, the four unfitted ones included, so those are not blind to the rule that followed:

| In a flagged scene | Duplicates | Missed | Error of movements | `stroller`, of 80 tracked people |
| --- | --- | --- | --- | --- |
| Join as in a clear one | 0.18 | 0.36 | 26.3% | 32 |
| Gaps of 1 s | 0.20 | 0.34 | 24.9% | 39 |
| Half the distance, velocity within 1 | 0.20 | 0.32 | 24.3% | 39 |
| **No joining** | 0.22 | 0.31 | 24.4% | 48 |

On PETS the result is 10.5 tracks instead of 15.8. Joining took its error of movements from 18% to 14% in the tuning runs.

## Takeovers

Objects that appear in a new session's first moments are taken as reported. Cells are tracks with a takeover every 10 s, relative to none.

| Window | `pets` | `shopfront` | `square` | `freeway` |
| --- | --- | --- | --- | --- |
| None | 3.74 | 1.63 | 1.47 | 1.08 |
| 0.2 s | 1.70 | 1.04 | 0.97 | 0.89 |
| **0.7 s** | 1.34 | 0.92 | 0.89 | 0.83 |
| 1.5 s | 1.02 | 0.77 | 0.72 | 0.76 |

No window suits both slow people, whose tracks are confirmed late, and fast cars. Exempting boxes that enter at the picture's border should help the cars, and was not built. Half of the movements of PETS are lost at that rate of takeovers (bug 1170). Only a transfer of state between edges would keep them.

## Cost

`benchmarks/edge_stages.py`, with 1,000 cameras, five times each before and after, alternately. The machine's load changed all stages by a factor of two, so the ratio to the head, which did not change, is the measure.

| | `counts`, microseconds per frame | Relative to the head |
| --- | --- | --- |
| Before | 0.62, 0.57, 1.31, 1.07, 0.99 | 0.123 to 0.139 |
| After | 0.69, 1.30, 1.02, 1.15, 1.16 | 0.143 to 0.155 |

That is about 0.12 microseconds, or 1% of a frame. The pass reads one more cache line per session and one or two per object, which are prefetched with the paths. A session takes 6 KB more. An event costs about 6 microseconds in Python, from the worker's encoding to the compressed report, and an object that crosses two lines and a zone has three. Cameras without a layout now report their observed time, as those with lines always did.

A script passed one district's reports through the builder and a service's state: 1,667 cameras with a zone, and per camera and second 0.6 crossings and 0.9 events. Three runs each, without synchronised writes or queries:

| | Builder, cores per edge | Storing, cores for 24 edges | Bytes per report |
| --- | --- | --- | --- |
| Without events | 0.016 to 0.020 | 0.10 to 0.11 | 18,200 |
| With events | 0.026 to 0.032 | 0.12 to 0.14 | 26,800 |

`benchmarks/feed_cost.py` generates no events, so its figures lack this part.

## What stands in the way

`stroller` has 151 labelled people. Some track covers 80 of them, and there are only 56 tracks, so one track often passes from person to person. That also makes the false movements of the cameras at eye level. A release has no appearance by which to tell two people apart, by design.

## A wrong label

A near person's labelled feet are below the picture, where the benchmark's lines had ended. `stroller` has 130 crossings and not 105. Its counter's error is 28% and not 17%, and that of the feed's tracks 13% and not 34%, in one run. PETS gains one crossing; a new run of its feed's tracks had 13%, where the previous one had 6%. Cached observations hold the old crossings, so delete them.

## Reading the totals

The error of the movements is summed over each pair of lines. A right total can hide errors that cancel: on `entrance`, most counted tracks match no labelled person's position. A visit ends after 1 s outside its zone, and an object that stands for the whole interval adds to the dwell time and not to the visits.

With a takeover every 10 s (`benchmarks/object_counts.py --takeover-interval-s 10`), `pets` has 12.7 tracks, a dwell time of 7.3 s and 94 movements. The vehicles lose 13% to 17% of their tracks, and 10% to 18% of their movements.

`benchmarks/cyclist_counts.py` gave these in 24 runs each:

| Camera | Seconds | Cyclists, model-labelled | Counted: the mean, and the range |
| --- | --- | --- | --- |
| `driving`: from a car | 7 | 3 | 3.3; 2 to 5 |
| `car_park` | 54 | 2 | 2.0; 2 |
| `motorway` | 30 | 1 | 1.0; 0 to 2 |
| `station_walk`, `stroller`, `sunny_walk`: moving through crowds, with 150 counted pedestrians | 157 | 0 | 1.1; 1 to 2 |
