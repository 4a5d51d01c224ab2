"""What a camera's process and its link process tell each other, beside the state machine's requests and answers."""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from dpsplit.common.errors import DpsplitError
from dpsplit.detector.model import Model
from dpsplit.privacy.update_mechanism import UpdateMechanism


class StartTicks(Struct, frozen=True):
    """Start the ticks, or change their phase and period. A tick's request is issued `lead_s` before its capture time.

    An infinite `period_s` gives one tick. With `is_deferred`, the present ticks continue until `first_capture_s`.
    """

    first_capture_s: float
    period_s: float
    lead_s: float
    is_deferred: bool = False


class StopTicks(Struct, frozen=True):
    """End the run."""


class RenewGrant(Struct, frozen=True):
    """Answer with `GrantRenewed` once an accountant has replied."""


class GrantRenewed(Struct, frozen=True):
    pass


class ModelChecked(Struct, frozen=True):
    digest: bytes
    error: DpsplitError | None


class UpdateComputed(Struct, frozen=True):
    due_at_s: float  # of the request
    clipped_update: NDArray[np.int64]


class LinkOnline(Struct, frozen=True):
    error: DpsplitError | None  # the accountant's refusal, or the failure of the feed service


class TicksPaused(Struct, frozen=True):
    """No frame has been encoded for a while. `StartTicks` resumes."""


class CheckModel(Struct, frozen=True):
    model: Model


class LoadCheckedModel(Struct, frozen=True):
    pass


class ComputeUpdate(Struct, frozen=True):
    """Answer at `due_at_s`, and not when the computation ends."""

    model: Model
    mechanism: UpdateMechanism
    due_at_s: float


class DiscardTrainingFrames(Struct, frozen=True):
    pass
