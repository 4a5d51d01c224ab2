from dpsplit.counts.clients.count_merging import merge_responses
from dpsplit.protocol.control_room_messages import CountSeries, CountsResponse


def build_line(device_id, values, observed_s, *flag_columns):
    return CountSeries(device_id, "line", "gate", "pedestrian", "forward", observed_s, values, None, *flag_columns)


def test_each_interval_comes_whole_from_the_more_complete_answer_and_the_shorter_page_ends_both():
    first = CountsResponse([build_line("b", [3, 1, None], [60, 20, 0]), build_line("c", [1] * 3, [60] * 3)], None)
    flagged_line = build_line("b", [2, 4, 0], [40, 60, 5], [5, 6, 0], ["crowded", "takeover", ""])
    second = CountsResponse([other_line := build_line("a", [1] * 3, [60] * 3), flagged_line], "c")
    expected_line = build_line("b", [3, 4, 0], [60, 60, 5], [0, 6, 0], ["", "takeover", ""])
    for responses in ([first, second], [second, first]):
        assert merge_responses(responses) == CountsResponse([other_line, expected_line], "c")
