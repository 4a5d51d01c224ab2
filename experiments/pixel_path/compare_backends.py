"""The fused sampling of one 640 x 360 frame in NumPy, ONNX Runtime and Numba: `compare_backends.py BACKEND`.

Prints the import's duration, the memory that it adds to a process with a running network, and CPU time per frame.
"Cold" is after a sleep of one frame period. journal/pixel-path.md has the results.
"""

import ctypes
import sys
import time

import numpy as np
import onnxruntime
import psutil

from dpsplit.detector.frames import Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.images import COEFFICIENT_BIT_COUNT, PlanarImage, get_yuv_color_space
from dpsplit.detector.model import load_packaged_model

COLOR_SPACE = get_yuv_color_space(2, False)
MATRIX = np.array(COLOR_SPACE, np.float32) / 2**COEFFICIENT_BIT_COUNT
GENERATOR = np.random.default_rng(0)
PLANES = tuple(GENERATOR.integers(0, 256, shape, np.uint8) for shape in ((360, 640), (180, 320), (180, 320)))


def build_tables():
    """Return each plane's flat index and the gain of every input pixel, in the order of the network's blocks."""
    positions = np.indices((288, 512)) + np.rint(GENERATOR.normal(size=(2, 36, 64))).repeat(8, 1).repeat(8, 2)
    rows, columns = (positions.clip(0, [[[287]], [[511]]]) * 1.25).astype(np.int32)
    tables = (rows * 640 + columns, rows // 2 * 320 + columns // 2, GENERATOR.normal(1, 0.04, rows.shape).astype("f4"))
    return [table.reshape(72, 4, 128, 4).swapaxes(1, 2).ravel() for table in tables]


def build_numpy_step():
    luma_indexes, chroma_indexes, gains = build_tables()
    indexes = [each.astype(np.intp) for each in (luma_indexes, chroma_indexes, chroma_indexes)]
    samples = np.empty((3, len(gains)), np.uint8)

    def run_step():
        for plane, plane_indexes, output in zip(PLANES, indexes, samples, strict=True):
            plane.take(plane_indexes, out=output, mode="clip")
        colors = MATRIX[:, :3] @ samples.astype(np.float32)
        colors += MATRIX[:, 3:]
        colors.clip(0, 255, out=colors)
        colors *= gains
        return colors.clip(0, 255, out=colors).astype(np.uint8).view("V16").T.copy()

    return run_step


def build_onnx_step():
    from onnx import TensorProto, helper, numpy_helper

    luma_indexes, chroma_indexes, gains = build_tables()
    constants = {"luma": luma_indexes, "chroma": chroma_indexes, "gains": gains, "shape": np.array([3, -1])}
    constants |= {"matrix": MATRIX[:, :3], "bias": MATRIX[:, 3:], "low": np.float32(0), "high": np.float32(255)}
    constants |= {"one": np.float32(1), "block_shape": np.array([3, -1, 16])}
    nodes = [
        helper.make_node("GatherElements", ["y", "luma"], ["y_samples"]),
        helper.make_node("GatherElements", ["u", "chroma"], ["u_samples"]),
        helper.make_node("GatherElements", ["v", "chroma"], ["v_samples"]),
        helper.make_node("Concat", ["y_samples", "u_samples", "v_samples"], ["joined"], axis=0),
        helper.make_node("Reshape", ["joined", "shape"], ["samples"]),
        helper.make_node("Cast", ["samples"], ["values"], to=TensorProto.FLOAT),
        helper.make_node("Gemm", ["matrix", "values", "bias"], ["colors"]),
        helper.make_node("Clip", ["colors", "low", "high"], ["clipped"]),
        helper.make_node("Mul", ["clipped", "gains"], ["scaled"]),
        helper.make_node("QuantizeLinear", ["scaled", "one"], ["codes"]),
        helper.make_node("Reshape", ["codes", "block_shape"], ["planes"]),
        helper.make_node("Transpose", ["planes"], ["blocks"], perm=[1, 0, 2]),
    ]
    inputs = {name: plane.ravel() for name, plane in zip("yuv", PLANES, strict=True)}
    graph = helper.make_graph(
        nodes,
        "sampling",
        [helper.make_tensor_value_info(name, TensorProto.UINT8, array.shape) for name, array in inputs.items()],
        [helper.make_tensor_value_info("blocks", TensorProto.UINT8, None)],
        [numpy_helper.from_array(np.asarray(array), name) for name, array in constants.items()],
    )
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 18)], ir_version=9)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model.SerializeToString(), options)
    return lambda: session.run(None, inputs)


def build_numba_step():
    import dpsplit.detector.camera_detector  # noqa: F401 (it loads every kernel)
    from dpsplit.detector.sampling import fit_image
    from dpsplit.detector.view import CameraView
    from dpsplit.detector.warp import SecretWarp

    view = CameraView(fps=15, warp_secret=b"a", letterbox=Letterbox(640, 360))
    warp = SecretWarp(view)
    return lambda: warp.stack_frame(fit_image(PlanarImage(PLANES, COLOR_SPACE), view.letterbox), 2)


def measure_cpu_us(run_step, sleep_s):
    durations_s = []
    for _ in range(60):
        time.sleep(sleep_s)
        start_s = time.thread_time()
        run_step()
        durations_s.append(time.thread_time() - start_s)
    return round(1e6 * np.median(durations_s))


def main():
    for parameter in (-1, -3):  # as the device does, glibc keeps freed memory
        ctypes.CDLL(None).mallopt(parameter, 2**25)
    load_graphs().load_network_session(load_packaged_model(), "large")
    before = psutil.Process().memory_full_info()
    start_s = time.process_time()
    run_step = {"numpy": build_numpy_step, "onnx": build_onnx_step, "numba": build_numba_step}[sys.argv[1]]()
    run_step()
    setup_s = time.process_time() - start_s
    after = psutil.Process().memory_full_info()
    resident_mib = (after.rss - before.rss) / 2**20
    file_mib = (after.shared - before.shared) / 2**20
    print(f"{sys.argv[1]}: start {setup_s:.2f} s, {resident_mib:.0f} MiB, of which {file_mib:.0f} are mapped files,")
    print(f"  {measure_cpu_us(run_step, 0)} us warm, {measure_cpu_us(run_step, 1 / 15)} us cold")


if __name__ == "__main__":
    main()
