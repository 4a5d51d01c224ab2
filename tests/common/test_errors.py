from dpsplit.common import errors
from dpsplit.common.child_process import ChildLostError


def test_each_code_builds_the_type_that_declares_it():
    """ChildLostError inherits the code of DpsplitError, and must not replace that type."""
    assert ChildLostError.code == errors.DpsplitError.code
    for error_type in errors.DpsplitError, errors.PermissionDeniedError, errors.CallerRefusedError, errors.FencedError:
        assert type(errors.build_error(error_type.code, "text")) is error_type
    assert type(errors.build_error("UNKNOWN", "text")) is errors.DpsplitError
