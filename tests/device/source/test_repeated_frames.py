"""A frame is recognised whatever its container, path or connection is."""

import contextlib
import dataclasses
import itertools
import threading

import numpy as np
import pytest

from dpsplit.device.camera.video_pipeline import open_source
from dpsplit.device.source.frame_history import (
    MAX_FRAME_COUNT,
    FileSegmentMatcher,
    FrameHistory,
    KeyframeOwners,
    SegmentHistory,
)
from dpsplit.device.source.video import (
    FileReplacedError,
    VideoSource,
    identify_recording,
    parse_source,
    probe_source,
    read_frames,
)
from dpsplit.device.source.video_schedule import plan_frames
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.video import RtspServer, run_ffmpeg, write_test_pattern


def identify_file(path):
    return identify_recording(parse_source(str(path)))


def list_repeated_numbers(history, numbers, *, is_recording=False, get_picture=lambda number: b"%d" % number):
    history.start_connection(is_recording=is_recording)
    return [number for number in numbers if history.record_frame(get_picture(number), is_keyframe=number % 10 == 0)]


@pytest.mark.parametrize("suffix", ["mkv", "ts", "h264"])
@pytest.mark.parametrize(
    ("input_options", "output_options"),
    [(("-ss", 1.4), ()), ((), ("-colorspace", "bt709", "-color_primaries", "bt709", "-color_trc", "bt709"))],
)
def test_digest_ignores_the_edit_list_and_the_color_space(tmp_path, suffix, input_options, output_options):
    source_path = write_test_pattern(tmp_path / "source.mp4", size="330x180", duration_s=3, options=("-bf", 2))
    run_ffmpeg(*input_options, "-i", source_path, "-c", "copy", *output_options, path := tmp_path / "original.mp4")
    run_ffmpeg("-i", path, "-c", "copy", remuxed_path := tmp_path / f"remuxed.{suffix}")
    assert identify_file(remuxed_path).digest == identify_file(path).digest


@pytest.mark.parametrize("pixel_format", ["bgr24", "yuyv422", "nv12", "yuv420p10le", "pal8", "monow", "gray"])
@pytest.mark.parametrize("suffix", ["nut", "avi"])
def test_digest_covers_the_right_end_of_a_picture_in_any_pixel_format(tmp_path, pixel_format, suffix):
    digests = []
    for index, color in enumerate(["black", "black", "white"]):
        options = ("-vf", f"drawbox=40:0:8:32:{color}:fill", "-c:v", "rawvideo", "-pix_fmt", pixel_format)
        digests.append(identify_file(write_test_pattern(tmp_path / f"{index}.{suffix}", size="48x32", options=options)))
    assert digests[0] == digests[1] != digests[2]


def test_file_may_grow_and_be_renamed_while_it_is_read_but_not_overwritten(tmp_path):
    options = ("-c:v", "libx264", "-vf", "noise=alls=40:allf=t")
    path = write_test_pattern(tmp_path / "latest.ts", duration_s=20, options=options)
    other_path = write_test_pattern(tmp_path / "other.ts", duration_s=20, options=(*options, "-qp", 20))
    frames = read_frames(open_source(parse_source(str(path)), None)[0], None, threading.Event())
    next(frames)
    path = path.rename(tmp_path / "renamed.ts")
    with path.open("ab") as file:
        file.write(other_path.read_bytes())
    next(frames)
    path.write_bytes(other_path.read_bytes())
    with pytest.raises(FileReplacedError):
        next(frames)


def test_cached_frames_are_recognised_after_a_reconnection_and_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.source.frame_history.MAX_FRAME_COUNT", 64)
    with contextlib.closing(FrameHistory(tmp_path / "data/history")) as history:
        assert list_repeated_numbers(history, range(125)) == []
        assert list_repeated_numbers(history, range(110, 137)) == list(range(110, 125))
    with contextlib.closing(FrameHistory(tmp_path / "data/history")) as history:
        assert list_repeated_numbers(history, range(120, 300)) == list(range(120, 137))


def test_overlapping_parts_of_a_recording_are_recognised_without_a_writable_disk(tmp_path, caplog):
    (tmp_path / "file").touch()
    with contextlib.closing(FrameHistory(tmp_path / "file/history")) as history:
        for numbers in (range(50, 70), range(10, 25)):
            assert list_repeated_numbers(history, numbers, is_recording=True) == []
        assert list_repeated_numbers(history, range(99), is_recording=True) == [*range(10, 25), *range(50, 70)]
    assert caplog.text.count("not saved") == 1


def test_playback_without_a_duration_is_recognised_at_any_later_keyframe():
    history = FrameHistory(None)
    for numbers in (range(4000, 4070), range(2000, 2025)):
        assert list_repeated_numbers(history, numbers) == []
    assert list_repeated_numbers(history, range(4200)) == [*range(2000, 2025), *range(4000, 4070)]


def test_motion_after_a_picture_that_was_still_for_two_keyframes_is_recognised():
    history, get_picture = FrameHistory(None), lambda number: b"%d" % max(number, 11)
    list_repeated_numbers(history, range(30), get_picture=get_picture)
    assert set(list_repeated_numbers(history, range(40), get_picture=get_picture)) - {10, 11} == {*range(30)} - {10, 11}


def test_looping_live_stream_loses_one_cycle_at_a_reconnection():
    history, get_picture = FrameHistory(None), lambda number: b"%d" % (number % 2000)
    assert list_repeated_numbers(history, range(4505), get_picture=get_picture) == []
    assert 0 < len(list_repeated_numbers(history, range(4600, 12_000), get_picture=get_picture)) <= 2000


def test_still_street_loses_at_most_one_keyframe_interval_at_a_reconnection():
    history = FrameHistory(None)
    assert list_repeated_numbers(history, range(95), get_picture=lambda _: b"still") == []
    assert list_repeated_numbers(history, range(200, 400), get_picture=lambda _: b"still") == list(range(200, 205))


def test_recording_behind_an_rtsp_url_ends_and_is_recognised_in_the_next_run(tmp_path):
    with RtspServer(write_test_pattern(tmp_path / "street.mp4", duration_s=4)) as server:
        source = dataclasses.replace(parse_source(server.url), history_path=tmp_path / "history")
        runs = [list(itertools.islice(read_frames(source, 15, threading.Event()), 200)) for _ in range(2)]
    new_images = [frame.image.tobytes() for frame in runs[0] + runs[1] if not frame.is_repeated]
    assert 0 < len(new_images) == len(set(new_images))
    assert 0 < len(runs[1]) < 200


def test_segment_that_a_file_holds_twice_is_repeated_and_another_with_its_timestamps_is_not(tmp_path):
    first, other = (write_test_pattern(tmp_path / f"{name}.ts", options=("-vf", name)) for name in ("null", "hflip"))
    first.write_bytes(2 * first.read_bytes() + other.read_bytes())
    frames = read_frames(parse_source(str(first)), None, threading.Event())
    assert [frame.is_repeated for frame in frames] == [False] * 30 + [True] * 30 + [False] * 30


def test_file_is_read_beyond_a_long_run_of_zeros(tmp_path):
    path = write_test_pattern(tmp_path / "damaged.ts", duration_s=20)
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2] + bytes(2**22) + content[len(content) // 2 :])
    *_, last_frame = read_frames(parse_source(str(path)), None, threading.Event())
    assert last_frame.timestamp_s > 19


def test_constant_picture_of_an_earlier_connection_is_repeated_for_one_keyframe_interval():
    def get_picture(number):
        return b"black" if 20 <= number < 60 or number >= 200 else b"%d" % number

    history = FrameHistory(None)
    assert list_repeated_numbers(history, range(95), get_picture=get_picture) == []
    assert list_repeated_numbers(history, range(150, 900), get_picture=get_picture) == list(range(200, 210))
    history = FrameHistory(None)
    list_repeated_numbers(history, range(95), get_picture=get_picture)
    assert list_repeated_numbers(history, range(95), get_picture=get_picture) == [*range(30), *range(60, 95)]


@pytest.mark.parametrize("is_recording", [False, True])
def test_frame_that_overtook_its_predecessors_at_a_disconnection_is_recognised(is_recording):
    history = FrameHistory(None)
    list_repeated_numbers(history, [*range(42), 44])
    assert list_repeated_numbers(history, range(99), is_recording=is_recording) == list(range(45))


@pytest.mark.parametrize("last_number", [17, 35])
def test_frames_that_a_lost_packet_had_damaged_are_recognised(last_number):
    history, numbers = FrameHistory(None), [number for number in range(last_number + 1) if number != 13]
    list_repeated_numbers(history, numbers, get_picture=lambda number: b"%d" % number + b"damaged" * (13 < number < 20))
    assert list_repeated_numbers(history, range(99)) == list(range(max(20, last_number + 1)))


@pytest.mark.parametrize("b_frame_count", [0, 2])
@pytest.mark.parametrize("max_fps", [None, 5])
def test_plan_has_a_tick_for_each_frame_of_a_file_that_repeats_a_short_segment(tmp_path, b_frame_count, max_fps):
    path = write_test_pattern(tmp_path / "street.mp4", duration_s=2, options=("-g", 10, "-bf", b_frame_count))
    run_ffmpeg("-i", path, "-c", "copy", "-f", "segment", "-segment_time", 0.5, tmp_path / "part-%d.ts")
    (path := tmp_path / "joined.ts").write_bytes(b"".join((tmp_path / f"part-{i}.ts").read_bytes() for i in "0112"))
    properties, frames = (
        probe_source(source := parse_source(str(path))),
        read_frames(source, max_fps, threading.Event()),
    )
    plan = plan_frames(properties.frame_times_s, nominal_fps=properties.nominal_fps, max_fps=max_fps)
    assert [frame.frame_index for frame in frames] == plan.frame_indexes.tolist()


@pytest.mark.parametrize(("pattern", "is_repeated"), [("testsrc2", True), ("smptebars", False)])
def test_segment_under_new_timestamps_is_repeated_unless_it_is_still(tmp_path, pattern, is_repeated):
    run_ffmpeg("-f", "lavfi", "-i", pattern, "-frames:v", 30, "-g", 10, path := tmp_path / "segment.mp4")
    run_ffmpeg("-stream_loop", 1, "-i", path, "-c", "copy", joined_path := tmp_path / "joined.mkv")
    frames = read_frames(dataclasses.replace(parse_source(str(joined_path)), may_loop=False), None, threading.Event())
    assert [frame.is_repeated for frame in frames] == [False] * 30 + [is_repeated] * 30


@pytest.mark.parametrize("may_loop", [False, True])
def test_clip_that_another_file_holds_is_repeated_unless_it_is_still(tmp_path, may_loop):
    def list_repeated_indexes(name):
        source = parse_source(str(path := tmp_path / f"{name}.mp4"))
        options = {"identity": identify_file(path), "history_path": tmp_path / "data/history", "may_loop": may_loop}
        frames = read_frames(dataclasses.replace(source, **options), None, threading.Event())
        return [frame.frame_index for frame in frames if frame.is_repeated]

    patterns = {"first": "testsrc2", "second": "testsrc2,hflip", "third": "testsrc2,vflip", "still": "smptebars"}
    for name, pattern in patterns.items():
        run_ffmpeg("-f", "lavfi", "-i", pattern, "-frames:v", 30, "-g", 10, tmp_path / f"{name}.mp4")
    (list_path := tmp_path / "list.txt").write_text("".join(f"file {name}.mp4\n" for name in patterns))
    run_ffmpeg("-f", "concat", "-i", list_path, "-c", "copy", tmp_path / "joined.mp4")
    # The accountant limits the frames of a file that starts as an earlier one does.
    assert not any(map(list_repeated_indexes, ("first", "second", "still", "second")))
    assert list_repeated_indexes("joined") == list_repeated_indexes("joined") == list(range(30, 60))
    assert list_repeated_indexes("third") == list(range(30))


def list_repeated_indexes_of_join(directory, *patterns, may_loop=False):
    """Read a file that joins one clip of 30 frames for each of FFmpeg's `patterns`, with the history of `directory`."""
    content = b""
    for pattern in patterns:
        run_ffmpeg(
            "-f",
            "lavfi",
            "-i",
            pattern,
            "-frames:v",
            30,
            "-c:v",
            "libx264",
            "-sc_threshold",
            0,
            path := directory / "clip.ts",
        )
        content += path.read_bytes()
    path.write_bytes(content)
    options = {"identity": identify_file(path), "history_path": directory / "history", "may_loop": may_loop}
    frames = read_frames(VideoSource("file", str(path), **options), None, threading.Event())
    return [frame.frame_index for frame in frames if frame.is_repeated]


@pytest.mark.parametrize("may_loop", [False, True])
def test_clip_that_moves_inside_a_joined_file_is_repeated(tmp_path, may_loop):
    first, second, third = "testsrc2", "testsrc2,hflip", "testsrc2,vflip"
    assert list_repeated_indexes_of_join(tmp_path, first, third, may_loop=may_loop) == []
    assert list_repeated_indexes_of_join(tmp_path, first, second, third, may_loop=may_loop) == list(range(60, 90))


def test_clips_that_share_only_a_black_first_frame_are_distinct(tmp_path):
    first, second = (f"testsrc2,{name},tpad=start=1" for name in ("null", "hflip"))
    assert list_repeated_indexes_of_join(tmp_path, first) == []
    assert list_repeated_indexes_of_join(tmp_path, second) == [0]


@pytest.mark.xfail(reason="bug 872: two shared pictures decide a whole keyframe interval", raises=OpenBugError)
def test_clips_that_share_two_frames_at_a_keyframe_are_distinct_after_them(tmp_path):
    def list_repeated_indexes(name, filters):
        options = "-frames:v", 30, "-c:v", "libx264", "-qp", 0, "-g", 10, "-sc_threshold", 0
        run_ffmpeg("-f", "lavfi", "-i", f"testsrc2,{filters}", *options, path := tmp_path / f"{name}.ts")
        source = VideoSource("file", str(path), identity=identify_file(path), history_path=tmp_path / "history")
        return [frame.frame_index for frame in read_frames(source, None, threading.Event()) if frame.is_repeated]

    assert list_repeated_indexes("first", "null") == []
    repeated_indexes = list_repeated_indexes("second", "hflip=enable='not(between(n,10,11))'")
    with expect_open_bug():
        assert set(repeated_indexes) <= {10, 11}, repeated_indexes


def test_service_that_starts_again_still_plays_a_loop(tmp_path):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2", "-frames:v", 30, "-g", 10, segment_path := tmp_path / "segment.mp4")
    run_ffmpeg("-stream_loop", 2, "-i", segment_path, "-c", "copy", path := tmp_path / "loop.mkv")
    source = VideoSource("file", str(path), identity=identify_file(path), history_path=tmp_path / "history")
    for _ in range(2):
        assert not any(frame.is_repeated for frame in read_frames(source, None, threading.Event()))


def test_clip_of_keyframes_only_is_recognised_in_a_joined_file(tmp_path):
    first, second = (
        write_test_pattern(tmp_path / f"{name}.ts", options=("-g", 1, "-vf", name)) for name in ("null", "hflip")
    )
    first.write_bytes(first.read_bytes() + second.read_bytes())
    for path in (second, first):
        source = VideoSource("file", str(path), identity=identify_file(path), history_path=tmp_path / "history")
        frames = list(read_frames(source, None, threading.Event()))
    assert [frame.is_repeated for frame in frames] == [False] * 30 + [True] * 30


def test_keyframes_outlast_a_torn_write_and_are_limited(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.source.frame_history.MAX_KEYFRAME_ENTRY_COUNT", 3)
    path, digests = tmp_path / "history", [bytes([number]) * 32 for number in range(5)]
    for digest in digests:
        KeyframeOwners(path, b"a" * 32).record_keyframe(digest, 0)
        path.write_bytes(path.read_bytes() + b"torn")
    assert [KeyframeOwners(path, b"b" * 32).has_other_owner(each, 0) for each in digests] == [False] * 2 + [True] * 3


def test_history_reserves_its_space_at_the_start(tmp_path):
    FrameHistory(path := tmp_path / "history").close()
    assert path.stat().st_blocks * 512 >= 8 * MAX_FRAME_COUNT


def test_recording_behind_an_rtsp_url_is_not_released_without_a_writable_disk(tmp_path):
    (tmp_path / "file").touch()
    with RtspServer(write_test_pattern(tmp_path / "street.mp4", duration_s=4)) as server:
        source = dataclasses.replace(parse_source(server.url), history_path=tmp_path / "file/history")
        assert {frame.is_repeated for frame in read_frames(source, 15, threading.Event())} == {True}


def read_file_frames(path, **options):
    source = VideoSource("file", str(path), identity=identify_file(path), **options)
    return list(read_frames(source, None, threading.Event()))


@pytest.mark.parametrize("b_frame_count", [0, 2])
@pytest.mark.parametrize("is_part_first", [False, True])
def test_trimmed_copy_is_recognised_by_the_keyframe_that_its_edit_list_hides(tmp_path, b_frame_count, is_part_first):
    whole_path, part_path = tmp_path / "whole.mp4", tmp_path / "part.mp4"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=r=10", "-frames:v", 60, "-g", 20, "-bf", b_frame_count, whole_path)
    run_ffmpeg("-ss", 2.5, "-i", whole_path, "-c", "copy", part_path)
    paths = (part_path, whole_path) if is_part_first else (whole_path, part_path)
    frames = {path: read_file_frames(path, history_path=tmp_path / "history") for path in paths}
    images = {path: [frame.image.tobytes() for frame in frames[path]] for path in paths}
    assert images[part_path] == images[whole_path][25:]
    assert [frame.frame_index for frame in frames[part_path]] == list(range(35))
    assert [frame.timestamp_s for frame in frames[part_path]] == pytest.approx([index / 10 for index in range(35)])
    assert not any(frame.is_repeated for frame in frames[paths[0]])
    assert all(frame.is_repeated for frame in frames[paths[1]][-35:])
    assert not any(frame.is_repeated for frame in read_file_frames(paths[0], history_path=tmp_path / "history"))


@pytest.mark.parametrize("is_file_first", [False, True])
def test_stream_and_its_recording_are_recognised_in_each_other(tmp_path, is_file_first):
    def read_file(path):
        return read_file_frames(path, history_path=tmp_path / "files", other_history_path=tmp_path / "streams")

    def read_stream(path):
        with RtspServer(path) as server:
            paths = {"history_path": tmp_path / "streams", "other_history_path": tmp_path / "files"}
            return list(read_frames(dataclasses.replace(parse_source(server.url), **paths), 15, threading.Event()))

    for name in ("null", "hflip"):
        run_ffmpeg(
            "-f", "lavfi", "-i", f"testsrc2=r=15,{name}", "-frames:v", 75, "-g", 15, "-bf", 0, tmp_path / f"{name}.mp4"
        )
    read_first, read_second = (read_file, read_stream) if is_file_first else (read_stream, read_file)
    assert {frame.is_repeated for frame in read_first(tmp_path / "null.mp4")} == {False}
    assert {frame.is_repeated for frame in read_second(tmp_path / "null.mp4")} == {True}
    assert {frame.is_repeated for frame in read_second(tmp_path / "hflip.mp4")} == {False}


@pytest.mark.parametrize("is_recording", [False, True])
def test_live_stream_that_loops_a_file_loses_one_cycle(tmp_path, is_recording):
    digests, rows = [bytes([number + 1]) * 32 for number in range(6)], np.zeros((2, 2), np.uint8)
    segments = SegmentHistory(KeyframeOwners(tmp_path / "files", b"a" * 32), may_loop=False)
    for index, digest in enumerate(digests):
        segments.record_frame(rows + 40 * index, digest, is_keyframe=index % 3 == 0)
    matcher = FileSegmentMatcher(tmp_path / "files")
    verdicts = [
        matcher.match_frame(rows + 40 * (index % 6), digest, is_keyframe=index % 3 == 0, is_recording=is_recording)
        for index, digest in enumerate(2 * digests)
    ]
    assert verdicts == [True] * 6 + [is_recording] * 6


def list_segment_verdicts(levels, path=None, file_digest=b""):
    """Each frame has one level of brightness, and every fifth one is a keyframe."""
    segments = SegmentHistory(path and KeyframeOwners(path, file_digest), may_loop=False)
    return [
        segments.record_frame(np.full((2, 2), level, np.uint8), bytes([level]) * 32, is_keyframe=index % 5 == 0)
        for index, level in enumerate(levels)
    ]


@pytest.mark.parametrize("levels", [[1, 1, 90, 90, 150], [1, 2, 3, 90, 150]], ids=["duplicates", "noise"])
def test_interval_whose_motion_begins_late_is_recognised_in_another_file(tmp_path, levels):
    assert not any(list_segment_verdicts(levels, tmp_path / "files", b"first"))
    assert not any(list_segment_verdicts(levels, tmp_path / "files", b"first"))
    assert all(list_segment_verdicts(levels, tmp_path / "files", b"copy"))
    assert list_segment_verdicts([1, 1, 70, 80, 99], tmp_path / "files", b"other") == [True] * 2 + [False] * 3


def test_late_motion_that_a_file_holds_twice_is_repeated_and_other_motion_in_the_same_view_is_not():
    verdicts = list_segment_verdicts([1, 1, 90, 120, 150, 1, 1, 70, 80, 99, 1, 1, 90, 120, 150])
    assert verdicts == [False] * 12 + [True] * 3


def test_file_that_shares_one_picture_with_a_stream_loses_only_that_picture(tmp_path):
    def list_repeated_in_file(get_picture):
        history = FrameHistory(tmp_path / "history", is_read_only=True)
        return list_repeated_numbers(history, range(10), is_recording=True, get_picture=get_picture)

    with contextlib.closing(FrameHistory(tmp_path / "history")) as history:
        list_repeated_numbers(history, range(50), get_picture=lambda number: b"%d" % max(number, 2))
    assert list_repeated_in_file(lambda number: b"2" if number < 2 else b"other %d" % number) == [0, 1]
    # After a second shared picture, other pixels may follow from a lost packet.
    assert list_repeated_in_file(lambda number: b"%d" % (number + 2 if number < 2 else -number)) == list(range(10))


@pytest.mark.parametrize("is_read_only", [False, True])
def test_recording_that_begins_before_a_full_history_is_recognised(tmp_path, monkeypatch, is_read_only):
    monkeypatch.setattr("dpsplit.device.source.frame_history.MAX_FRAME_COUNT", 61)
    with contextlib.closing(FrameHistory(tmp_path / "history")) as history:
        list_repeated_numbers(history, range(100))
    with contextlib.closing(FrameHistory(tmp_path / "history", is_read_only=is_read_only)) as history:
        assert list_repeated_numbers(history, range(110), is_recording=True) == list(range(40, 100))


def list_verdicts_of_intra_refresh_copy(tmp_path):
    whole_path, part_path = tmp_path / "whole.mp4", tmp_path / "part.mp4"
    options = ("-frames:v", 160, "-x264-params", "keyint=20:scenecut=0:bframes=0:intra-refresh=1")
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=r=10", *options, whole_path)
    run_ffmpeg("-ss", 5, "-i", whole_path, "-c", "copy", part_path)
    for _ in range(2):
        assert not any(frame.is_repeated for frame in read_file_frames(whole_path, history_path=tmp_path / "history"))
    return [frame.is_repeated for frame in read_file_frames(part_path, history_path=tmp_path / "history")]


def test_trimmed_copy_of_a_file_with_intra_refresh_is_recognised(tmp_path):
    verdicts = list_verdicts_of_intra_refresh_copy(tmp_path)
    assert len(verdicts) > 80 and all(verdicts[20:])


@pytest.mark.xfail(reason="bug 816: a copy is recognised only from its first whole refresh on", raises=OpenBugError)
def test_first_frames_of_a_trimmed_copy_with_intra_refresh_are_recognised(tmp_path):
    verdicts = list_verdicts_of_intra_refresh_copy(tmp_path)
    with expect_open_bug():
        assert all(verdicts)
