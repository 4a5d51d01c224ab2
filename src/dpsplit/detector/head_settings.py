"""The parameters of the edge's head. They belong to a model version, and this module does not import Numba."""

import msgspec


class HeadSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The defaults come from benchmarks/tune_head.py. A model file stores only the values that differ from them."""

    birth_rate_hz: float = 1.0  # new objects per camera
