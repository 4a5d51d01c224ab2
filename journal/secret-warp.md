# The secret warp

## Problem

Another face moves a box by a fraction of a pixel. An attacker who has every other pixel of the video can run the detector on each candidate face, and compare the boxes with the releases. In the prototype that identified 20 to 61% of 100 heads in 10 s. A distortion of the input that the attacker does not know lowered this to 3 to 10%, against a weaker attacker. `docs/audit.md` has the present rates.

The prototype shifted pixels with OpenCV's bilinear `remap`: a smooth field of 0.5 pixels' deviation, and a gain pattern of 4%. The network's input has 512 x 384 pixels, so its cost matters.

## Options

CPU milliseconds per frame of three planes, in a warm loop on a shared machine.

| Option | ms | Verdict |
| --- | --- | --- |
| OpenCV, bilinear, float maps: planar; interleaved | 1.3 to 1.6; 1.2 | Too slow, and a new dependency on a camera |
| OpenCV, bilinear, fixed-point maps | 2.7 | We expected this to be the fastest. |
| OpenCV, nearest neighbour: planar; interleaved | 0.65; 0.44 | The frames are planar. |
| Ten shifted copies under bit masks: NumPy; OpenCV with eight | 0.46; 0.26 | It limits the shift to two input pixels. |
| **NumPy `take` with a stored index** | 0.49 | Chosen |
| The gain, in 16-bit integers | 0.13 | Added to each option |

So the shift is a whole number of input pixels, which is half a unit of box coordinates. Nearest sampling does not blur, and each output pixel has exactly one source, so the mask needs no margin: a pixel whose source is hidden keeps its own value.

In a running camera the caches are cold, and the warp took 1.25 ms. Skipping the padding's rows, writing the masks after the warp instead of copying the frame before it, and storing gains as bytes reduce the memory that it touches by about two fifths on a 16:9 source.

## Cost in accuracy

The device's own mAP50 on five synthetic clips of each kind, with the first single network: 0.976 without and 0.971 with the warp on fixed cameras, and 0.686 and 0.678 on moving ones. Cyclist recall fell by 0.02 and 0.04.

On the ten fixed cameras and the driving one, the mean fell from 0.578 to 0.559 with that network, and from 0.718 to 0.705 with early weights of the network that also reads appearance. There it cost 0.05 to 0.06 on the overhead and the driving camera, 0.02 on the bridge, and at most 0.01 elsewhere. Each figure is one run with one secret.

Running the network a second time on the plain frame would avoid that, at twice the cost.

## The secret

An observer could average over several warps, so nothing may renew one.

- The fields come from SHAKE-256, since NumPy does not promise that a generator's stream survives an upgrade. A test holds a digest of one field.
- The secret is an HMAC of the private scalar, not of the key file, whose line endings a copy can change.
- A temporary cluster has a new key in every run, so all of a user's runs share one stored secret. If that file cannot be written or is damaged, `detect` stops: a silent replacement would be a new warp.

## The masks' file

If the configuration is a symbolic link, `calibration.toml` may be beside the link or beside its target; two different files are refused. A calibration stores the orientation of its preview, and every frame of a live source gets that orientation. Without a calibration, the first frame's orientation applies to all.
