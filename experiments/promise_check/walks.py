"""The true scene: one person walks to the right, and is on the middle line at 2.5 s past every 5 s of Unix time.

No crossing is therefore within 2.5 s of a minute's end. As a program, this writes that scene as an H.264 stream, with a
person and a background from PETS 2009: walks.py VTEST_AVI OUTPUT
"""

import subprocess
import sys

import numpy as np

WALK_INTERVAL_S = 5
WALK_DURATION_S = 3.6
SPEED_WIDTHS_PER_S = 0.15
FPS = 15
WIDTH = 384
HEIGHT = 288
STREAM_DURATION_S = 1200
PERSON_FRAME_INDEX = 200
PERSON_SLICES = np.s_[260:372, 610:654]


def get_person_x(time_s):
    """Return the person's position as a fraction of the width, or None between two walks."""
    offset_s = time_s % WALK_INTERVAL_S - WALK_INTERVAL_S / 2
    return 0.5 + SPEED_WIDTHS_PER_S * offset_s if abs(offset_s) < WALK_DURATION_S / 2 else None


def write_stream(source_path, output_path):
    decoder = [
        "ffmpeg",
        "-v",
        "error",
        "-i",
        source_path,
        "-frames:v",
        "400",
        "-f",
        "rawvideo",
        "-pix_fmt",
        "rgb24",
        "-",
    ]
    frames = np.frombuffer(subprocess.check_output(decoder), np.uint8).reshape(-1, 2 * HEIGHT, 2 * WIDTH, 3)
    background = np.median(frames[::10], 0).astype(np.uint8)
    person = frames[PERSON_FRAME_INDEX][PERSON_SLICES]
    mask = np.abs(person.astype(int) - background[PERSON_SLICES]).max(2, keepdims=True) > 35
    options = f"-v error -y -f rawvideo -pix_fmt rgb24 -s {WIDTH}x{HEIGHT} -r {FPS} -i - -pix_fmt yuv420p -f h264"
    parameters = f"keyint={FPS}:min-keyint={FPS}:scenecut=0:bframes=0:repeat-headers=1:aud=1"
    encoder = ["ffmpeg", *options.split(), "-preset", "ultrafast", "-x264-params", parameters, output_path]
    generator = np.random.default_rng(0)
    with subprocess.Popen(encoder, stdin=subprocess.PIPE) as process:
        for index in range(STREAM_DURATION_S * FPS):
            frame = background[::2, ::2].copy()
            frame[-8:, :16] = generator.integers(0, 255, (8, 16, 1))  # so that no frame repeats an earlier one
            x = get_person_x(index / FPS)
            if x is not None:
                left = round(x * WIDTH - person.shape[1] / 2)
                np.copyto(frame[110 : 110 + len(person), left : left + person.shape[1]], person, where=mask)
            process.stdin.write(frame.tobytes())


if __name__ == "__main__":
    write_stream(*sys.argv[1:])
