"""Random minutes of counts in a feed service's database, with gaps, flags and changed layouts."""

import time

import numpy as np

from dpsplit.counts.feed import count_records, database
from dpsplit.counts.feed.count_writer import CountWriter
from dpsplit.protocol import count_messages
from dpsplit.protocol.count_messages import ShapeNames
from dpsplit.protocol.identity import Role

CLASS_NAMES = ("pedestrian", "cyclist")
LAYOUTS = (ShapeNames(("gate",), ("left",)), ShapeNames(("it's", "gate"), ()), ShapeNames(("=door",), ("left",)))
DEVICE_IDS = ["a1", "a2", "b1", "plain"]
START_MINUTE = (int(time.time()) // 86400 - 3) * 1440


def store_fleet_counts(room):
    """Store two hours of DEVICE_IDS in the database of the stopped service `feed`, and return their crossings."""
    with database.open_writer(
        room.configuration.get_data_directory(Role.FEED, "feed") / database.FILE_NAME
    ) as connection:
        return store_minutes(connection, DEVICE_IDS, range(START_MINUTE, START_MINUTE + 120))


def store_minutes(connection, device_ids, minutes, *, seed=0, has_current_layouts=True):
    """Store `minutes` as one report would, and return each device's crossings."""
    generator = np.random.default_rng(seed)
    class_set_id = count_records.compute_class_set_id(CLASS_NAMES)
    crossing_counts = dict.fromkeys(device_ids, 0)
    rows = []
    with database.run_transaction(connection):
        writer = CountWriter(connection)
        writer.add_class_set(class_set_id, CLASS_NAMES)
        for device_id in device_ids:
            for minute in minutes:
                if generator.random() < 0.3:
                    continue
                names = LAYOUTS[(device_id.encode()[-1] + minute // 500 % 2) % len(LAYOUTS)]
                layout_id = count_records.compute_layout_id(device_id, names)
                writer.add_layout(layout_id, device_id, names)
                seconds = int(generator.integers(1, 2**60))
                values = [(count_messages.OBSERVATION_SERIES, int(generator.integers(1, 600)), seconds)]
                if generator.random() < 0.2:
                    flag = ("crowded", "takeover")[minute % 2]
                    values.append((count_messages.get_flag_series(flag), 1, seconds & 0xFFFF))
                class_index, direction_index, crossing_count = generator.integers([2, 2, 9]).tolist()
                values.append((count_messages.get_line_series(0, class_index, direction_index), crossing_count, 0))
                crossing_counts[device_id] += crossing_count
                if names.zones:
                    values.append((count_messages.get_zone_series(0, class_index), *generator.integers([900, 9])))
                rows += [(layout_id, minute, class_set_id, *item) for item in values]
        writer.add_records(np.array(rows, count_records.RECORD_DTYPE))
        writer.write_changes(0)
        for hour in {minute // 60 for minute in minutes}:
            writer.add_coverage(hour, "edge-0", 1, stored_count=1)
        if has_current_layouts:
            writer.set_current_layouts(dict.fromkeys(device_ids, LAYOUTS[0]))
    return crossing_counts
