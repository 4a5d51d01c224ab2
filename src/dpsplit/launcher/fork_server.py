"""The process that builds a program once, forks every process of a cluster from it, and reaps them.

It reads start requests from its parent, to which it and its children send notifications. When the parent closes the
connection, for any reason, it kills every descendant and exits.
"""

import contextlib
import ctypes
import functools
import gc
import logging
import os
import pkgutil
import selectors
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn, Protocol

import msgspec
import psutil

from dpsplit.common.child_process import STOP_SIGNALS, ParentConnection, set_parent_death_signal
from dpsplit.common.errors import DpsplitError
from dpsplit.launcher import roles
from dpsplit.protocol.identity import Role

STARTED, FAILED, REAPED, EXITED = "started", "failed", "reaped", "exited"
FORK_SERVER_TOKEN = 0
_PR_SET_CHILD_SUBREAPER = 36
_MAX_ERROR_CHARACTER_COUNT = 600  # only a short notification is written atomically

_logger = logging.getLogger(__name__)


class Program(Protocol):
    """Constructed once from strings, before any fork. The constructor must start no thread."""

    async def run_process(self, role: Role, name: str, notify: Callable[..., None]) -> None:
        """Run until cancelled. `notify(kind, **values)` sends a short notification to the launcher."""


class StartRequest(msgspec.Struct, frozen=True):
    token: int
    role: Role
    name: str
    log_path: str
    niceness: int


class Notification(msgspec.Struct, frozen=True):
    token: int
    kind: str
    values: dict[str, Any]


def _write_notification(parent: ParentConnection, token: int, kind: str, /, **values: Any) -> None:
    parent.send_message(Notification(token, kind, values))


def _redirect_output(log_path: str) -> None:
    input_descriptor = os.open(os.devnull, os.O_RDONLY)
    log_descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
    for target_descriptor, descriptor in enumerate((input_descriptor, log_descriptor, log_descriptor)):
        os.dup2(descriptor, target_descriptor)
    for descriptor in (input_descriptor, log_descriptor):
        os.close(descriptor)


def _report_failure(notify: Callable[..., None], error: Exception) -> None:
    if isinstance(error, DpsplitError | OSError):
        _logger.error("%s", error)
    else:
        _logger.exception("the process failed")
    message = str(error) if isinstance(error, DpsplitError) else f"{type(error).__name__}: {error}"
    code = error.code if isinstance(error, DpsplitError) else DpsplitError.code
    notify(FAILED, code=code, message=message[:_MAX_ERROR_CHARACTER_COUNT])


class _ForkServer:
    def __init__(self, program: Program, parent: ParentConnection) -> None:
        self._parent = parent
        self._program = program
        self._notify = functools.partial(_write_notification, parent)
        self._tokens_by_group: dict[int, int] = {}
        self._exit_codes_by_group: dict[int, int] = {}
        self._selector = selectors.PollSelector()
        self._wakeup_descriptors = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def serve_requests(self) -> None:
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._wakeup_descriptors[1], warn_on_full_buffer=False)
        for descriptor in (self._parent.socket.fileno(), self._wakeup_descriptors[0]):
            self._selector.register(descriptor, selectors.EVENT_READ)
        while not self._parent.is_closed:
            for request in self._parent.read_messages(is_blocking=False):
                self._start_child(request)
            if any(key.fd == self._wakeup_descriptors[0] for key, _ in self._selector.select()):
                os.read(self._wakeup_descriptors[0], 4096)
                self._reap_children()

    def kill_descendants(self) -> None:
        for group_id in self._tokens_by_group:
            signal_group(group_id, signal.SIGKILL)
        # The second pass finds descendants that left their process group.
        for descendant in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                descendant.kill()
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()

    def _start_child(self, request: StartRequest) -> None:
        process_id = os.fork()
        if process_id == 0:
            self._run_child(request)
        os.setpgid(process_id, process_id)
        self._tokens_by_group[process_id] = request.token
        self._notify(request.token, STARTED, process_id=process_id)

    def _run_child(self, request: StartRequest) -> NoReturn:
        notify, exit_code = functools.partial(self._notify, request.token), 1
        try:
            os.setpgid(0, 0)
            set_parent_death_signal(signal.SIGKILL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            _redirect_output(request.log_path)
            for descriptor in self._wakeup_descriptors:
                os.close(descriptor)
            os.nice(request.niceness)
            Path("/proc/self/comm").write_text(request.name)
            roles.configure_logging(request.name)
            roles.run_until_terminated(self._program.run_process(request.role, request.name, notify))
            exit_code = 0
        except Exception as error:
            _report_failure(notify, error)
        finally:
            os._exit(exit_code)

    def _reap_children(self) -> None:
        """Report the CPU time of each ended process, and the exit of each group once its last member is gone."""
        with contextlib.suppress(ChildProcessError):
            while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                group_id = os.getpgid(child.si_pid)
                _, status, usage = os.wait4(child.si_pid, 0)
                if group_id in self._tokens_by_group:
                    self._notify(self._tokens_by_group[group_id], REAPED, cpu_s=usage.ru_utime + usage.ru_stime)
                    if child.si_pid == group_id:
                        self._exit_codes_by_group[group_id] = os.waitstatus_to_exitcode(status)
        for group_id in list(self._exit_codes_by_group):
            if not signal_group(group_id, signal.SIGKILL):
                exit_code = self._exit_codes_by_group.pop(group_id)
                self._notify(self._tokens_by_group.pop(group_id), EXITED, exit_code=exit_code)


def signal_group(group_id: int, signal_number: int) -> bool:
    """Return whether the process group still has a member."""
    try:
        os.killpg(group_id, signal_number)
    except ProcessLookupError:
        return False
    return True


def run_fork_server(parent: ParentConnection, log_path: str, program_name: str, *arguments: str) -> None:
    set_parent_death_signal(0)  # it outlives its parent for long enough to kill its descendants
    os.setsid()
    _redirect_output(log_path)
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
    notify = functools.partial(_write_notification, parent, FORK_SERVER_TOKEN)
    roles.configure_logging("fork-server")
    try:
        # A collection in a child would write to every page that holds an inherited object, and so copy it.
        gc.disable()
        server = _ForkServer(pkgutil.resolve_name(program_name)(*arguments), parent)
        gc.freeze()
        gc.enable()
    except Exception as error:
        _report_failure(notify, error)
        return
    try:
        server.serve_requests()
    except Exception as error:
        _report_failure(notify, error)
    finally:
        server.kill_descendants()
