"""Records a device's datagrams, and what a replay of its encoder needs. It changes no value."""

import os
import pickle
import time
from pathlib import Path

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.device.link.edge_link import EdgeLink
from dpsplit.privacy import release

_send_message, _encode_frame = EdgeLink.send_message, CameraDetector.encode_frame
_sample_noise = release.sample_discrete_gaussian


def append_record(name, *record):
    with Path(os.environ["CAPTURE_DIRECTORY"], name).open("ab") as file:
        pickle.dump(record, file)


def send_message(link, plaintext):
    _send_message(link, plaintext)
    append_record("datagrams", time.monotonic(), plaintext)


def encode_frame(camera, pixels, **arguments):
    noises = []
    release.sample_discrete_gaussian = lambda **keys: noises.append(_sample_noise(**keys)) or noises[-1]
    encoding = _encode_frame(camera, pixels, **arguments)
    append_record("encodings", arguments, noises, encoding.clean_values)
    return encoding


EdgeLink.send_message, CameraDetector.encode_frame = send_message, encode_frame
