import itertools

import pytest

from dpsplit.device.camera.network_selector import NetworkSelector

FPS = 15


def list_choices(selector, get_large_time_s, duration_s):
    """Return the network of each frame, on a board where the small one takes a third of the large one's time."""
    names = []
    for index in range(duration_s * FPS):
        names.append(selector.name)
        selector.record_detection(index / FPS, get_large_time_s(index / FPS) / (1 if selector.name == "large" else 3))
    return names


@pytest.mark.parametrize(
    ("large_time_s", "fps", "expected"),
    [(0.035, 15, "large"), (0.05, 15, "small"), (0.05, 1, "small"), (0.012, 60, "small")],
)
def test_steady_board_keeps_the_choice_of_the_fixed_input(large_time_s, fps, expected):
    selector = NetworkSelector(large_time_s=large_time_s, fps=fps)
    assert set(list_choices(selector, lambda _: large_time_s, 100)) == {expected}


def test_cameras_of_one_core_share_the_limit():
    names = [NetworkSelector(large_time_s=0.01, fps=FPS, cameras_per_core=count).name for count in (2, 3)]
    assert names == ["large", "small"]


def test_load_at_the_start_does_not_keep_the_small_network():
    names = list_choices(NetworkSelector(large_time_s=0.1, fps=FPS), lambda _: 0.005, 10)
    assert names[0] == "small" and set(names[3 * FPS :]) == {"large"}


def test_network_follows_a_lasting_load_and_ignores_a_short_one():
    selector = NetworkSelector(large_time_s=0.005, fps=FPS)
    names = list_choices(selector, lambda time_s: 0.07 if 5 < time_s < 5.5 or 20 < time_s < 60 else 0.005, 70)
    assert set(names[: 20 * FPS]) == set(names[63 * FPS :]) == {"large"}
    assert set(names[23 * FPS : 60 * FPS]) == {"small"}


def test_only_a_repeated_overload_selects_the_small_network():
    selector, names = NetworkSelector(large_time_s=0.005, fps=FPS), []
    for timestamp_s in (0, 60, 62):
        selector.record_overload(timestamp_s)
        names.append(selector.name)
    assert names == ["large", "large", "small"]


def test_returns_to_an_overload_become_rare():
    selector, return_times_s = NetworkSelector(large_time_s=0.005, fps=FPS), []
    for index in range(500 * FPS):
        if selector.name == "large":
            return_times_s.append(index / FPS)
            selector.record_overload(index / FPS)
            selector.record_overload(index / FPS)
        selector.record_detection(index / FPS, 0.002)
    intervals_s = [later - earlier for earlier, later in itertools.pairwise(return_times_s)]
    assert intervals_s == pytest.approx([15, 30, 60, 120, 240], abs=0.2)
