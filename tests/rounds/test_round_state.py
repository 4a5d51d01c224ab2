"""Two coordinators with stale views, three edges that lose their uploads, and one record under compare-and-swap."""

import contextlib

import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, rule, run_state_machine_as_test

from dpsplit.common.errors import ConflictError
from dpsplit.privacy.aggregation import round_state
from dpsplit.privacy.aggregation.round_state import FixedSum
from dpsplit.protocol.round_messages import StoredUpload, UploadHeader
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.coordinator.upload_table import UploadTable

EDGE_NAMES = ("a", "b", "c")
VALID, FORGED = b"valid", b"forged"
coordinators = st.integers(0, 1)
edges = st.sampled_from(EDGE_NAMES)


def build_headers(indexes, signature=VALID):
    return [UploadHeader(f"device-{index}", bytes(32), bytes(80), signature) for index in indexes]


class CoordinatorView:
    def __init__(self, record):
        self.record = record
        self.table = UploadTable()
        self.summed_headers = []  # what the edges really added up, with repeats


class RoundMachine(RuleBasedStateMachine):
    def __init__(self, reached_states):
        super().__init__()
        self.reached_states = reached_states
        self.history = []
        self.fixed_sums = []
        self.held_headers = {name: {} for name in EDGE_NAMES}
        self.views = [CoordinatorView(None), CoordinatorView(None)]

    @property
    def record(self):
        return self.history[-1] if self.history else None

    def commit_record(self, index, build_record):
        """Return whether the transition was allowed and the coordinator's record was still the stored one."""
        view = self.views[index]
        with contextlib.suppress(ConflictError):
            record = build_record(view.record)
            if view.record is self.record:
                self.history.append(record)
                self.reached_states.add(record.state)
                self.views[index] = CoordinatorView(record)
                return True
        return False

    @initialize(upload_count=st.sampled_from([200, 200, 199, 0]))
    def open_first_round(self, upload_count):
        """Without this, few examples collect the 200 uploads that the states "fixed" and "committed" require."""
        self.open_round(0, 1)
        self.receive_uploads("a", 0, upload_count, VALID)

    @rule(index=coordinators)
    def restart_coordinator(self, index):
        self.views[index] = CoordinatorView(self.record)

    @rule(index=coordinators, increment=st.integers(0, 2))
    def open_round(self, index, increment):
        def build_record(previous):
            round_number = previous.round_number + increment if previous else 1
            options = {"parameters": Signed(b"", b""), "closes_at_s": 0, "blob_digest": b"", "invited_count": 300}
            return round_state.open_round(previous, round_state.RoundRecord(round_number, "open", **options))

        self.commit_record(index, build_record)

    @rule(
        edge=edges,
        start=st.sampled_from([0, 1, 100]),
        count=st.sampled_from([100, 199, 200]),
        signature=st.sampled_from([VALID, VALID, FORGED]),
    )
    def receive_uploads(self, edge, start, count, signature):
        for header in build_headers(range(start, start + count), signature):
            self.held_headers[edge].setdefault(header.device_id, header)

    @rule(edge=edges)
    def restart_edge(self, edge):
        self.held_headers[edge] = {}
        for view in self.views:
            view.table.remove_edge(edge)

    @rule(index=coordinators, failing_edges=st.sets(edges, max_size=1), is_validated=st.booleans())
    def sum_districts(self, index, failing_edges, is_validated):
        view = self.views[index]
        for edge, headers in self.held_headers.items():
            view.table.add_uploads(edge, [StoredUpload(header, b"") for header in headers.values()])
        if is_validated:
            for upload in view.table.list_unverified_uploads():
                view.table.record_verdict(upload.header, is_valid=upload.header.receipt_signature == VALID)
        for edge, device_ids in view.table.assign_uploads().items():
            if edge in failing_edges:
                view.table.remove_edge(edge)
            else:
                view.table.record_sum(device_ids)
                view.summed_headers += [self.held_headers[edge][device_id] for device_id in device_ids]
        if is_validated and not failing_edges:
            held_headers = {header for headers in self.held_headers.values() for header in headers.values()}
            assert {header for header in held_headers if header.receipt_signature == VALID} <= set(view.summed_headers)

    @rule(index=coordinators)
    def fix_manifest(self, index):
        self.sum_districts(index, set(), True)
        view = self.views[index]
        fixed_sum = FixedSum(view.table.list_summed_headers(), b"")
        if view.record and self.commit_record(index, lambda record: round_state.fix_manifest(record, fixed_sum, b"")):
            self.fixed_sums.append((self.record.round_number, fixed_sum))

    @rule(index=coordinators, transition=st.sampled_from([round_state.commit_round, round_state.abort_round]))
    def end_round(self, index, transition):
        if self.views[index].record:
            self.commit_record(index, transition)

    @invariant()
    def check_manifest_lists_exactly_the_valid_uploads_in_the_sum(self):
        for view in self.views:
            assert view.table.list_summed_headers() == sorted(view.summed_headers, key=lambda header: header.device_id)
            assert all(header.receipt_signature == VALID for header in view.summed_headers)

    @invariant()
    def check_each_round_fixes_one_sum_of_200_distinct_devices(self):
        assert len(dict(self.fixed_sums)) == len(self.fixed_sums)
        assert all(len({header.device_id for header in fixed.headers}) >= 200 for _, fixed in self.fixed_sums)

    @invariant()
    def check_rounds_run_one_at_a_time_and_commit_only_a_fixed_sum(self):
        for earlier, later in zip(self.history, self.history[1:], strict=False):
            if later.round_number == earlier.round_number:
                allowed_states = {"open": ("fixed", "aborted"), "fixed": ("committed", "aborted")}
                assert later.state in allowed_states.get(earlier.state, ())
            else:
                assert later.round_number > earlier.round_number
                assert (earlier.state, later.state) in (("committed", "open"), ("aborted", "open"))


def test_no_interleaving_counts_a_device_twice_or_fixes_a_second_sum():
    reached_states = set()
    run_state_machine_as_test(
        lambda: RoundMachine(reached_states), settings=settings(max_examples=300, stateful_step_count=40)
    )
    assert reached_states == {"open", "fixed", "committed", "aborted"}


@pytest.mark.parametrize("indexes", [range(199), [*range(199), 0], [*range(200), 0]])
def test_too_few_or_repeated_devices_are_refused(indexes):
    with pytest.raises(ConflictError, match="at least 200 devices with one upload each"):
        round_state.check_contributors(build_headers(indexes))
