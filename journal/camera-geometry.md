# From a face in source pixels to a protected region

## Problem

The certificate covers one region of the 256 x 192 detector input. An operator knows a face's size in the camera's own
pixels. Between the two lie rotation, pixel aspect and a resampling filter, and every input pixel that the filter lets a
face reach must be inside the region. Sensitivity grows with the number of 4-pixel cells that the region touches: 13
pixels touch 4 per axis, 14 to 17 touch 5, which is 25% more noise.

## Options

H.264 at 1920 x 1080, CPU milliseconds per frame on one x86 core, three runs of 100 frames. Decoding takes 10 to 15 ms.

| Resampler | Time | Input pixels per axis for a 90-pixel face |
| --- | --- | --- |
| Conversion to RGB, then Pillow's box filter | 1.8 to 2.2, plus 4.9 to 5.1 | 13, by proof: each source pixel reaches one input pixel |
| swscale's area filter, straight from YUV 4:2:0 | 1.5 to 1.6 | 16, the largest of 60 measured positions, chroma subsampling included |

At 640 x 360 the two take 1.6 and 0.6 ms.

The box filter was chosen. swscale would save a third of a 1080p frame's cost, but its support depends on the pixel format
and the FFmpeg build, so a bound could only be measured, not derived. Data sets use the same box filter, so a model is
trained on what a camera gives it. A board that is short of CPU should read the camera's low-resolution stream, which also
cuts the larger cost, decoding.

The guarantee is therefore stated on decoded RGB frames. Chroma subsampling, like the rest of a lossy codec, acts before
that point and is listed as a limit.

## Decisions that follow

- **The region is never below 13.** A smaller `--face-size` would be sound, but the documents state the default for 13, and
  a typing error should not lower the noise.
- **A mask takes every cell that its area overlaps,** in integer arithmetic. Tests push rectangles through the production
  resampler, at every column for six source sizes, and compare.
- **A changed resolution is an error.** Scaling the face size with the width was rejected: a camera that switches from
  4:3 to 16:9 crops, so the face does not scale with either side, and the masks and the reference would be wrong too.
- **One calibration file,** with the reference inside as base64. With the image in a second file, a crash or a copy could
  pair a confirmed calibration with an image that nobody had looked at.

## A wrong first version

Files were read at their own frame rate with the fleet's token bucket. The bucket counts frames, so 10 s of a 30 frames/s
file could cost 225 caps, against the 150 that every report states. A review of the guarantees found it. Dropping frames to
`fleet.fps` would have left frames without a result, so the rate per frame is scaled by `fleet.fps / fps` instead.
