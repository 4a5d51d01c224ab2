"""What a device tells the servers about its configuration. None of it depends on a frame."""

import math

from dpsplit.common.version import get_software_version
from dpsplit.configuration.privacy import PrivacySettings
from dpsplit.detector.spec import INPUT_SCALES, CameraType
from dpsplit.device.frames import Camera
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, compute_appearance_cost, compute_limits
from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.messages import CameraDescription

_MAX_REPORTED_FPS = 1000


def build_camera_description(camera: Camera, privacy: PrivacySettings) -> CameraDescription:
    """Return what an edge needs to open a session."""
    view, letterbox = camera.view, camera.letterbox
    return CameraDescription(
        view.camera_type,
        view.rescale_input(INPUT_SCALES[view.camera_type]).region_sizes,
        letterbox.source_width,
        letterbox.source_height,
        letterbox.pixel_aspect_ratio,
        min(view.fps, _MAX_REPORTED_FPS),
        privacy.profile,
        get_software_version(),
        view.region_excess,
    )


def build_camera_settings(camera: Camera, privacy: PrivacySettings) -> CameraSettings:
    """Return what the accountant stores for the privacy report."""
    view, profile = camera.view, privacy.build_profile()
    camera_types: set[CameraType] = {view.camera_type, "moving"}  # a model may lack a network for fixed cameras
    all_limits = [compute_limits(profile, camera_type, fps=view.fps) for camera_type in camera_types]
    max_frame_cost, max_window_cost = (
        max(math.ceil(compute_appearance_cost(limits, duration_s=duration_s)) for limits in all_limits)
        for duration_s in (0, APPEARANCE_DURATION_S)
    )
    return CameraSettings(privacy.profile, max_frame_cost, max_window_cost, view.fps, get_software_version())
