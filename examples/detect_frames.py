"""Give frames to a detector, and print each labelled result. A temporary cluster on this machine serves them."""

from dpsplit.api import Detector
from dpsplit.scenes.clips import SceneSettings, render_clip

# Any RGB arrays of one size will do. These come from the synthetic street.
images = render_clip(SceneSettings(seed=3, frame_count=20, condition="day", is_moving=True)).frames

# An enrolled camera passes configuration_path="/var/lib/dpsplit".
with Detector(min_score=0.5) as detector:
    for image in images:
        result = detector.detect_frame(image)
        objects = ", ".join(f"{box.class_name} at ({box.x0:.0f}, {box.y0:.0f})" for box in result.boxes)
        print(f"{result.source} in {result.latency_ms:.0f} ms, version {result.model_version}: {objects}")
