# A canary scan that does not depend on the scale

## Problem

Every plaintext message of a simulation is scanned for a leaked frame. A leak is more likely to be a normalised float
tensor than raw bytes, and a release costs the edge about 100 microseconds, so the scan must cost about 10.

## Options

| Option | Result |
| --- | --- |
| One byte string per layout, number format and normalisation | Rejected without building it. `x / 255` and `x * (1 / 255)` can differ in the last bit, and any unlisted mean and deviation is missed. |
| Match which neighbouring values are equal, in a two-level pattern | Chosen. It survives every function of the pixel value that keeps two levels apart. Only the stride must be listed: 15 cover all tested formats. |

A wrong first choice: levels 23 and 229. MessagePack writes them in one and two bytes, so a list of pixels has no constant
stride. Both levels are now below 128.

All offsets are matched at once, as bits of a Python integer, but 15 strides still exceed the budget on a datagram. The
pattern therefore repeats after 32 pixels. At any stride it then repeats two distinct 64-bit words, and one sort (4
microseconds) clears nearly every datagram. Requiring two words keeps zero padding on the fast path.

## Cost

| Input | Microseconds per KiB |
| --- | --- |
| 1 KiB of random bytes | 10.8 |
| 800 bytes of quantised Gaussian noise | 11.5 |
| 4 MiB of random bytes; of float32 weights | 22; 19 |
| English text (also parsed as base64, hexadecimal and numbers) | 106 |

## Limits

The scan first saw only the frame's top left 64 x 2 pixels, in row order. [Bug 604](bugs/bug-604-canary-crops.md) added stripes throughout the
frame, and removed the fast path. Features are covered by the comparison of payloads with clean values, not by the canary.
