from dpsplit.counts.feed import layout_supply
from dpsplit.protocol.partitions import ALL_CAMERAS


def test_response_with_layouts_has_a_bounded_size():
    layout_bytes = 500
    max_layout_count = layout_supply._TARGET_RESPONSE_BYTES // layout_bytes + 1
    supply = layout_supply.LayoutSupply(ALL_CAMERAS)
    supply.update_layouts({f"camera-{index}": bytes(layout_bytes) for index in range(2 * max_layout_count)})
    supply.start_subscription("edge")
    assert len(supply.select_due_layouts("edge")) == max_layout_count
