# A device on ARM64

## Does it install?

`pip install --only-binary :all: --python-version 3.11` for the `manylinux` `aarch64` platforms resolves every dependency,
415 MB installed.

## Does it run?

Debian 12's arm64 Python ran under `qemu-aarch64-static` 7.2 with `-cpu cortex-a72`, which has no dot-product instructions.
It was an enrolled device in its own network namespace, against x86 servers with three etcd members.

- Importing ONNX Runtime crashed at first, while it probed the processor: user-mode emulation shows the host's x86
  `/proc/cpuinfo`. With an ARM `proc/cpuinfo` in the directory given to `-L`, it loads. A real board does not need this.
- `dpsplit detect` gave all 100 frames of a 640 x 360 file a result. 54 were offloaded. The rest missed the deadline and
  were labelled `local`: emulation on a loaded machine made the median latency 144 ms. This says nothing about a board's speed.
- On ten frames and two models, the encoder's cells differed from x86's by at most 7e-7, and the certified bound agreed to 15
  digits. Clipping, in float32, rounded one of 122,880 values differently by one step, within the norm bound. From equal clipped
  cells, the integer projection was identical.

## Measured again

On commit 6acda66, with the same method:

- All 55 dependencies resolve to wheels, and none needs a glibc above 2.28. The `--target` directory takes 425 MiB by `du -m`,
  with bytecode and without pip. A whole x86-64 virtual environment takes 506 MiB.
- Importing ONNX Runtime 1.32 still crashes without the ARM `cpuinfo`.
- Three runs, on different clips of 100 frames, gave every frame a result. 15, 41 and 58 were offloaded, at median latencies of
  154, 148 and 143 ms: an emulated frame takes about as long as the deadline.
- The numerical comparison with x86 was not repeated.

## Should a device's installation be lighter?

A device never imports Matplotlib with fontTools (75 MB), gRPC (18 MB), Jinja or the MQTT and COCO packages, so they cost
disk and no memory. An extra for them would save about a quarter of the 415 MB. The rest is what a device needs: FFmpeg's
libraries (62 MB), ONNX Runtime (64 MB) and NumPy (71 MB). Extras can only add to a plain installation, and a plain
installation has to run the demo, with its report. A quarter of the disk space does not justify a second distribution.

## Estimates for four processors

These are the millions of ARM64 instructions per frame of 640 x 360 H.264, counted under QEMU with a Cortex-A53's instruction set:

| Work | Large network | Small network | Frame without the network |
| --- | --- | --- | --- |
| The network | 128 | 24 | 0 |
| Other pixel work, up to the cells and the result's boxes | 8.3 | 3.8 | 2.9 |

The small network's count is that of another architecture with the same number of multiplications. On x86, their times are within 5%.

[The manual's estimates](../docs/boards.md#estimates-for-arm) take a network's time from the int8 rate in ncnn's published benchmark of MobileNet. The rest follows from the instructions above, an assumed 3 million for the stream and the link, and an assumed instruction rate.

| Core | Int8 GMAC/s | Assumed instructions/ns |
| --- | --- | --- |
| Cortex-A53 | 3.1 | 0.7 |
| Cortex-A55 | 7.6 | 1.4 |
| Cortex-A72 | 6.7 | 1.5 |
| Cortex-A76 | 39 | 4.3 |
