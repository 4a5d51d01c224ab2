"""Copies the lines of named pipes to stdout, each after the time at which it could be read: `result_reader.py PIPE...`.

It is a process of its own, with real-time priority where that is granted. In the relays' event loop, a line would wait
for the packets of all cameras.
"""

import contextlib
import os
import select
import sys
import time


def copy_lines(paths):
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    partial_lines = {os.open(path, os.O_RDWR): b"" for path in paths}
    print(flush=True)  # the pipes are open
    while True:
        descriptors = select.select(partial_lines, [], [])[0]
        contents = [(descriptor, os.read(descriptor, 2**16), time.monotonic()) for descriptor in descriptors]
        for descriptor, content, read_at_s in contents:
            *lines, partial_lines[descriptor] = (partial_lines[descriptor] + content).split(b"\n")
            sys.stdout.buffer.writelines(b"%f %b\n" % (read_at_s, line) for line in lines)
        sys.stdout.flush()


if __name__ == "__main__":
    copy_lines(sys.argv[1:])
