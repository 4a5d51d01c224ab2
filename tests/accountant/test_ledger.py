import pytest
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule
from msgspec.structs import replace

from dpsplit.accountant import ledger, records
from dpsplit.accountant.ledger import Account, BudgetPlan
from dpsplit.common.errors import BudgetExhaustedError, ConflictError, DpsplitError, FencedError, InvalidInputError
from dpsplit.protocol.budget_messages import OpenIncarnationRequest, Receipt, ReserveBudgetRequest
from dpsplit.protocol.codec import encode_message

PLAN = BudgetPlan(feature_budget=300, training_budget=20, planned_frame_count=100)
DIGESTS = st.sampled_from([bytes([index]) * 32 for index in range(3)])


def create_open_account():
    return ledger.open_incarnation(ledger.create_account("bus", b"key", PLAN), OpenIncarnationRequest(0, bytes(32)))


class LedgerMachine(RuleBasedStateMachine):
    """Compares the account with a model that knows only what devices were told. Any request can be delivered again."""

    def __init__(self):
        super().__init__()
        self.account = self.previous_account = ledger.create_account("bus", b"key", PLAN)
        self.open_requests, self.reserve_requests = [], []
        self.open_run = None
        self.grants, self.frame_counts, self.frame_limits, self.receipts, self.round_costs = {}, {}, {}, {}, {}

    @rule(offset=st.sampled_from([0, 0, 0, -1, 1]))
    def start_run(self, offset):
        nonce = len(self.open_requests).to_bytes(32, "big")
        self.open_requests.append(OpenIncarnationRequest(max(0, self.account.incarnation + offset), nonce))
        self.deliver_open_request(self.open_requests[-1])

    @precondition(lambda self: self.open_requests)
    @rule(data=st.data())
    def repeat_open_request(self, data):
        self.deliver_open_request(data.draw(st.sampled_from(self.open_requests)))

    def deliver_open_request(self, request):
        account = ledger.open_incarnation(self.account, request)
        assert ledger.open_incarnation(account, request) == account
        if account != self.account:
            assert request.expected_incarnation == self.account.incarnation
            assert account.nonce == request.nonce
            assert account.incarnation not in self.grants
            self.open_run = account.incarnation
            self.grants[self.open_run] = 0
        self.account = account

    @rule(total=st.integers(0, 200), frame_count=st.integers(0, 80), source_id=DIGESTS, limit=st.integers(0, 50))
    def reserve_budget(self, total, frame_count, source_id, limit):
        request = ReserveBudgetRequest(self.account.incarnation, total, frame_count, source_id, limit)
        self.reserve_requests.append(request)
        self.deliver_reserve_request(request, is_stopped=False)

    @precondition(lambda self: self.reserve_requests)
    @rule(data=st.data(), extra=st.sampled_from([0, 50]), is_stopped=st.booleans())
    def repeat_reserve_request(self, data, extra, is_stopped):
        request = data.draw(st.sampled_from(self.reserve_requests))
        self.deliver_reserve_request(replace(request, cumulative_total=request.cumulative_total + extra), is_stopped)

    def deliver_reserve_request(self, request, is_stopped):
        if request.incarnation != self.open_run:
            with pytest.raises(FencedError):
                ledger.reserve_budget(self.account, request)
            return
        self.account = ledger.reserve_budget(self.account, request, is_offloading_stopped=is_stopped)
        assert ledger.reserve_budget(self.account, request, is_offloading_stopped=is_stopped) == self.account
        held_total = self.grants[self.open_run]
        max_total = held_total + (0 if is_stopped else self.account.feature_budget - sum(self.grants.values()))
        self.grants[self.open_run] = max(held_total, min(request.cumulative_total, max_total))
        assert self.account.incarnation_total == self.grants[self.open_run]
        self.frame_counts[self.open_run] = max(self.frame_counts.get(self.open_run, 0), request.frame_count)
        self.frame_limits[request.source_id] = max(self.frame_limits.get(request.source_id, 0), request.frame_limit)

    @rule(round_number=st.integers(1, 6), parameters_digest=DIGESTS, upload_digest=DIGESTS, cost=st.integers(1, 12))
    def charge_update(self, round_number, parameters_digest, upload_digest, cost):
        receipt = Receipt("bus", round_number, parameters_digest, upload_digest)
        last_round_number = max(self.receipts, default=0)
        if receipt == self.receipts.get(last_round_number):
            assert ledger.charge_update(self.account, receipt, cost=cost) == self.account
        elif round_number <= last_round_number:
            with pytest.raises(ConflictError):
                ledger.charge_update(self.account, receipt, cost=cost)
        elif sum(self.round_costs.values()) + cost > self.account.training_budget:
            with pytest.raises(BudgetExhaustedError):
                ledger.charge_update(self.account, receipt, cost=cost)
        else:
            self.account = ledger.charge_update(self.account, receipt, cost=cost)
            assert ledger.charge_update(self.account, receipt, cost=cost) == self.account
            self.receipts[round_number], self.round_costs[round_number] = receipt, cost

    @rule(feature_budget=st.integers(0, 600), training_budget=st.integers(0, 40))
    def raise_budget(self, feature_budget, training_budget):
        plan = BudgetPlan(feature_budget=feature_budget, training_budget=training_budget, planned_frame_count=0)
        self.account = ledger.raise_budget(self.account, plan)

    @rule(key_digest=DIGESTS)
    def replace_board(self, key_digest):
        if key_digest != self.account.key_digest:
            self.open_run = None
        self.account = ledger.replace_key(self.account, key_digest)

    @invariant()
    def check_spend_equals_acknowledged_charges(self):
        assert self.account.feature_spend == sum(self.grants.values()) <= self.account.feature_budget
        assert self.account.training_spend == sum(self.round_costs.values()) <= self.account.training_budget
        assert self.account.captured_frame_count == sum(self.frame_counts.values())
        assert self.account.frame_limits == {source: limit for source, limit in self.frame_limits.items() if limit}

    @invariant()
    def check_totals_never_decrease(self):
        for name in ("feature_budget", "training_budget", "planned_frame_count", "incarnation", "last_round_number"):
            assert getattr(self.account, name) >= getattr(self.previous_account, name)
        self.previous_account = self.account

    @invariant()
    def check_encoding_round_trip(self):
        assert records.decode_record("key", encode_message(self.account), Account) == self.account


TestLedgerMachine = LedgerMachine.TestCase


def test_fenced_run_reopens_only_while_no_other_run_is_open():
    account = create_open_account()
    with pytest.raises(FencedError):
        ledger.open_incarnation(account, OpenIncarnationRequest(1, b"n" * 32, is_reopening=True))
    request = OpenIncarnationRequest(2, b"n" * 32, is_reopening=True)
    account = ledger.open_incarnation(ledger.fence_incarnation(account), request)
    assert (account.incarnation, account.nonce) == (3, request.nonce)
    assert ledger.open_incarnation(account, request) == account


def test_full_source_table_refuses_new_sources_and_keeps_every_limit():
    account = create_open_account()
    source_ids = [index.to_bytes(32, "big") for index in range(ledger.MAX_SOURCE_COUNT + 1)]
    for source_id in source_ids[:-1]:
        account = ledger.reserve_budget(account, ReserveBudgetRequest(1, 0, 0, source_id, 7))
    with pytest.raises(ConflictError, match="recorded sources"):
        ledger.reserve_budget(account, ReserveBudgetRequest(1, 0, 0, source_ids[-1], 7))
    with pytest.raises(ConflictError, match="recorded sources"):
        ledger.open_incarnation(account, OpenIncarnationRequest(1, b"n" * 32, source_ids[-1]))
    account = ledger.reserve_budget(account, ReserveBudgetRequest(1, 0, 0, source_ids[0], 9))
    assert account.frame_limits == dict.fromkeys(source_ids[:-1], 7) | {source_ids[0]: 9}


def test_maximum_counts_in_every_run_do_not_overflow_the_record():
    account = create_open_account()
    for incarnation in range(1, 5):
        account = ledger.reserve_budget(account, ReserveBudgetRequest(incarnation, 2**63 - 1, 2**63 - 1))
        account = ledger.open_incarnation(account, OpenIncarnationRequest(incarnation, bytes([incarnation]) * 32))
    assert records.decode_record("key", encode_message(account), Account).feature_spend == PLAN.feature_budget


@pytest.mark.parametrize(
    ("value", "message"),
    [(encode_message({"format_version": 4}), "format_version 4"), (b"\xc1", "has an unknown format")],
)
def test_unknown_record_format_is_an_error(value, message):
    with pytest.raises(DpsplitError, match=f"accounts/bus .*{message}"):
        records.decode_record("accounts/bus", value, Account)


@pytest.mark.parametrize("feature_budget", [-1, 2**63, 1.5])
def test_plan_refuses_a_budget_that_the_ledger_cannot_hold(feature_budget):
    with pytest.raises(InvalidInputError, match="feature_budget"):
        BudgetPlan(feature_budget=feature_budget, training_budget=0, planned_frame_count=0)
