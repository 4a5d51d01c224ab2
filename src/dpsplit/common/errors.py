"""Errors that cross a process boundary or end a command. `code` is the name on the wire."""


class DpsplitError(Exception):
    code = "INTERNAL"
    http_status = 500


class InvalidInputError(DpsplitError):
    """A file, option or request is malformed. Commands exit with status 2."""

    code = "INVALID_INPUT"
    http_status = 400


class PermissionDeniedError(DpsplitError):
    """The caller's role, identity or signature does not authorise the request."""

    code = "PERMISSION_DENIED"
    http_status = 403


class CallerRefusedError(PermissionDeniedError):
    """The calling process is revoked, whoever it acts for. A server must not pass this on to its own callers."""

    code = "CALLER_REFUSED"


class NotFoundError(DpsplitError):
    code = "NOT_FOUND"
    http_status = 404


class ConflictError(DpsplitError):
    """The request contradicts durable state, and repeating it cannot succeed."""

    code = "CONFLICT"
    http_status = 409


class FencedError(DpsplitError):
    """A later incarnation of the device exists."""

    code = "FENCED"
    http_status = 409


class BudgetExhaustedError(DpsplitError):
    code = "BUDGET_EXHAUSTED"
    http_status = 409


class UnavailableError(DpsplitError):
    """No answer was obtained. The request may or may not have taken effect, and may be repeated."""

    code = "UNAVAILABLE"
    http_status = 503


class NoSpareCapacityError(DpsplitError):
    """A full or unhealthy edge has refused an optional session, or a busy store member a bulk call."""

    code = "NO_SPARE_CAPACITY"
    http_status = 503


def build_error(code: str, message: str) -> DpsplitError:
    """`DpsplitError` comes last, because a subclass without a code of its own inherits that one."""
    error_types: list[type[DpsplitError]] = [*DpsplitError.__subclasses__(), CallerRefusedError, DpsplitError]
    return {error_type.code: error_type for error_type in error_types}.get(code, DpsplitError)(message)
