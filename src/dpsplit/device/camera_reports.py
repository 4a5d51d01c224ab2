"""What a device tells the servers about its configuration. None of it depends on a frame."""

import math

from dpsplit.common.version import get_software_version
from dpsplit.configuration.privacy import PrivacySettings
from dpsplit.device.frames import Camera
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, compute_limits
from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.messages import CameraDescription

_MAX_REPORTED_FPS = 1000


def build_camera_description(camera: Camera, privacy: PrivacySettings) -> CameraDescription:
    """Return what an edge needs to open a session."""
    letterbox = camera.view.letterbox
    return CameraDescription(
        letterbox.source_width,
        letterbox.source_height,
        letterbox.pixel_aspect_ratio,
        min(camera.view.fps, _MAX_REPORTED_FPS),
        privacy.profile,
        get_software_version(),
        is_recorded=camera.is_recording,
    )


def build_camera_settings(camera: Camera, privacy: PrivacySettings) -> CameraSettings:
    """Return what the accountant stores for the privacy report."""
    limits = compute_limits(privacy.build_profile(), fps=camera.view.fps)
    return CameraSettings(
        profile=privacy.profile,
        max_frame_cost=limits.cap,
        max_window_cost=math.ceil(limits.compute_max_spend(APPEARANCE_DURATION_S)),
        fps=limits.fps,
        software_version=get_software_version(),
    )
