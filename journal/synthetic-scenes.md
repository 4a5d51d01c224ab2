# Continuous scenes with a stationary difficulty

## Problem

The edge integrates tens of releases, and a simulation runs for minutes, so clips must be continuous and of any length.
Their difficulty must not drift with time: the target is 1 to 5 objects in view, half of them pedestrians, with uniform
sizes and speeds.

## Options

| Option | Result |
| --- | --- |
| Spawn objects at a constant rate, with the target distribution | Rejected without building it. Time in view is inversely proportional to speed, so slow pedestrians would fill the view, and a head with history finds slow objects easier. |
| Each object re-enters with a new appearance | Exact, but a long clip has only five sizes and speeds. |
| One object enters whenever one leaves, drawn in proportion to its speed | Chosen. |

Over 300 clips, frame 0 has 2.95 objects with class shares 0.51, 0.24, 0.25 and mean height 64.2 pixels. Frame 99 has
2.95, with 0.52, 0.25, 0.23 and 63.6.

An object whose centre is less than 16 pixels inside the frame is an ignore region. It is still drawn, and it occludes.

Activity below 1 alternates groups of objects with exponential pauses. Requested 0.05, 0.3 and 0.8 gave 0.047, 0.267
and 0.781 (60 clips of 600 frames).

## Speed

Rendering takes 0.7 to 1.2 ms per frame, a third of it for lighting. Sprites are drawn once per gait phase, and sensor
noise is a window into a fixed pool. A frame bank of 16 clips of 150 frames takes 1.3 s on two cores.

The bank plays each clip forwards and backwards. Restarting it would teleport every object and invalidate the edge's
history every 10 s. Reversal keeps positions continuous, but velocities still flip.

## Sizes and conditions

A clip is a street with 1 to 5 objects, 32 to 95 pixels tall, of which a tenth stand still. Faces fit 13 x 13 pixels, and plates 24 x 10. Half of the cameras pan, and lighting, haze and sensor noise vary. `--condition` adds `night` (colours x 0.2 to 0.6), `fog` (contrast x 0.4) or `rain` (streaks on 3% of the pixels). `evaluate` scores 6 frames per clip, from seeds that training never uses.

Before it scores a camera, `evaluate` runs it for 30 s, or 8 s if it moves, on a data set's following frames in reverse.
