# The first version that does the whole job

Tag `v0.1.0`, commit 46735257af6249357d3a875fe3d29138ff04ea5e. Later work is measured against it. All figures are single runs on an otherwise idle 32-core AMD EPYC virtual machine, unless stated.

| `dpsplit evaluate`, `balanced`, daylight | mAP50 | Cyclist recall |
| --- | --- | --- |
| Edge | 0.415 | 0.055 |
| Edge, fixed cameras | 0.672 | 0.109 |
| Edge, moving cameras | 0.132 | 0.002 |
| Fused | 0.735 | 0.469 |
| Best local-only | 0.883 | 0.775 |
| Noise-free | 0.737 | 0.485 |

The weights had been trained for a few minutes, and the head ran in float32.

| Rate | Value |
| --- | --- |
| Head alone, busy machine | about 4,000 frames/s per core |
| Device CPU, one device at 15 frames/s, first frames included | 3.5 to 3.8 ms per frame |
| Demo: 800 device processes at 5 frames/s | Three versions and no violation. Only 71% of frames were offloaded before any fault, and 23% at worst. Devices used 1,300 CPU-seconds and edges 151. |
| 240 devices at 1 frame/s, 20 cores, a few commits earlier | Every eligible frame offloaded, two versions, exactly the 12 low-budget devices exhausted |
