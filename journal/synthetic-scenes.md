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

## Details that left the manual

These describe commit 9908dcd4.

### Data sets (datasets.md)

File and directory names match in any letter case, percent-encoding and Unicode composition. Hidden images and subdirectories are skipped. An image has at most 67 million pixels. EXIF orientation is applied, and a 16-bit image is scaled from the bit depth that it uses. Classes with one name, in any letter case, are merged. An invalid label or image stops the command, as do two COCO images that name one file. Labels without an image, and boxes outside their image, are reported and skipped.

The images of a sequence must have one size. A pattern that matches no image is reported. Only `evaluate` reads `is_fixed` and `reference`, for its warm-up and its rows by camera type.

### What `evaluate` reports (datasets.md)

Each result has `map50` (COCO's average precision at IoU 0.5) and `cyclist_recall` (at 90% precision). `edge`, also given by camera type, scores the immediate replies, `tracks` the feed's smoothed tracks, and `noise_free` the replies without noise. `fused` and `local` are the device's, with and without the reply. Classes match by name; the rest are `unscored_classes`. Each camera first runs unscored for 30 s (8 s if it moves), on a data set's following frames in reverse. Noise is never seeded, so runs differ slightly.

### Synthetic scenes (datasets.md)

A clip is a street with 1 to 5 objects, 32 to 95 pixels tall, of which a tenth stand still. Faces fit 13 x 13 pixels, and plates 24 x 10. Half of the cameras pan, and lighting, haze and sensor noise vary. `--condition` adds `night` (colours x 0.2 to 0.6), `fog` (contrast x 0.4) or `rain` (streaks on 3% of the pixels). `evaluate` scores 6 frames per clip, from seeds that training never uses.
