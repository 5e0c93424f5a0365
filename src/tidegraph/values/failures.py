"""Carry a task's exception to the client, however badly it pickles."""

import contextlib
import enum
import traceback
from collections.abc import Callable, Hashable, Sequence
from typing import Any, Final

import msgspec

from tidegraph.errors import TaskError, _attributes, _blank, task_error
from tidegraph.values import causes
from tidegraph.values.codec import decode, encode

_MAX_TEXT: Final = 1 << 15
_MAX_PICKLE: Final = 1 << 20
# What Dask's local schedulers say of a ``PersistedKey``, which is not in any graph.
_PERSISTED_IN_A_TASK: Final = "Missing dependency persisted-"


class Stage(enum.IntEnum):
    """What the executor was doing for the task when the exception was raised."""

    RUNNING = 0
    LOADING_RECIPE = 1
    DECODING_INPUT = 2
    ENCODING_RESULT = 3
    STARTING = 4  # finding out whether it may run


class _Failure(msgspec.Struct, array_like=True):
    stage: Stage
    position: int
    summary: str
    traceback: str
    pickled: bytes  # empty if it could not be pickled
    trail: bytes


def encode_failure(
    error: BaseException,
    stage: Stage = Stage.RUNNING,
    position: int = -1,
    trail: bytes = b"",
    advice: str = "",
) -> bytes:
    """Never raises. With ``DECODING_INPUT``, ``position`` is the input's place in the list.

    ``trail`` says which part of a fused task failed.
    """
    try:
        message = str(error)
    except Exception:
        message = "<its message cannot be printed>"
    summary = f"{type(error).__name__}: {message}" if message else type(error).__name__
    if advice not in summary:
        summary += f"\n{advice}"
    text, pickled = summary, b""
    with contextlib.suppress(Exception):
        text = "".join(traceback.format_exception(error))
    with contextlib.suppress(Exception), causes.of_a_failure():
        pickled = bytes(encode(error))
    if len(pickled) > _MAX_PICKLE:
        pickled = b""
        with contextlib.suppress(Exception):
            lean = bytes(encode(_Lean(error)))
            pickled = lean if len(lean) <= _MAX_PICKLE else b""
    failure = _Failure(stage, position, _shorten(summary), _shorten(text), pickled, trail)
    return msgspec.msgpack.encode(failure)


class _Lean:
    """Pickles as an exception without its large parts, such as a document that did not parse."""

    def __init__(self, error: BaseException) -> None:
        self._error = error

    def __reduce__(self) -> Any:
        error = self._error
        arguments = tuple(x if _is_small(x) else "<too large to send>" for x in error.args)
        attributes = {name: x for name, x in _attributes(error).items() if _is_small(x)}
        return _blank, (type(error), arguments, attributes)


def _is_small(part: object) -> bool:
    return len(encode(part)) <= _MAX_TEXT


def _shorten(text: str) -> str:
    if len(text) > _MAX_TEXT:
        text = f"{text[: _MAX_TEXT // 2]} [...] {text[-_MAX_TEXT // 2 :]}"
    return text.encode(errors="backslashreplace").decode()


def decode_failure(
    blob: bytes,
    key: Hashable,
    input_keys: Sequence[Hashable] = (),
    blame: Callable[[Hashable, bytes], Hashable] | None = None,
) -> TaskError:
    """The error to raise for task ``key``. ``input_keys`` name its inputs, in order.

    ``blame`` turns the key of a fused task, and its trail, into the key of the part that failed.
    """
    failure = msgspec.msgpack.decode(blob, type=_Failure)
    cause = None
    with contextlib.suppress(Exception):  # its class may not exist here
        cause = decode(failure.pickled)

    if failure.stage is Stage.RUNNING:
        what = "raised"
    elif failure.stage is Stage.STARTING:
        what = "was refused:"
    elif failure.stage is Stage.LOADING_RECIPE:
        what = "could not be unpickled on its worker:"
    elif failure.stage is Stage.ENCODING_RESULT:
        what = "returned a value that cannot be pickled:"
    elif 0 <= failure.position < len(input_keys):
        what = f"could not unpickle the result of task {input_keys[failure.position]!r}:"
    else:
        what = "could not unpickle one of its inputs:"

    if not isinstance(cause, BaseException):
        cause = None
    culprit = blame(key, failure.trail) if blame and failure.trail else key
    error = task_error(culprit, f"{what} {failure.summary}", cause, failure.traceback)
    if culprit != key:  # the logs and ``tidegraph why`` know only this name
        error.add_note(f"It was fused into task {key!r}, the name to give `tidegraph why`")
    if _PERSISTED_IN_A_TASK in failure.summary:
        error.add_note(
            "This persisted collection came without its chunks, as it does in a module's global or "
            "after dask.optimize. Pass it to the task as an argument, as persist() returned it."
        )
    if cause is None or cause.__traceback__ is None:  # nothing else will show where it happened
        error.add_note(f"On the worker:\n{failure.traceback}")
    return error
