"""Carry a task's exception to the client, however badly it pickles."""

import contextlib
import enum
import pickle
import traceback
from collections.abc import Hashable, Sequence
from typing import Final

import cloudpickle
import msgspec

from tidegraph.errors import TaskError, task_error

_MAX_TEXT: Final = 1 << 15
_MAX_PICKLE: Final = 1 << 20


class Stage(enum.IntEnum):
    """What the executor was doing for the task when the exception was raised."""

    RUNNING = 0
    LOADING_RECIPE = 1
    DECODING_INPUT = 2
    ENCODING_RESULT = 3


class _Failure(msgspec.Struct, array_like=True):
    stage: Stage
    position: int
    summary: str
    traceback: str
    pickled: bytes  # empty if it could not be pickled


def encode_failure(error: BaseException, stage: Stage = Stage.RUNNING, position: int = -1) -> bytes:
    """Never raises. With ``DECODING_INPUT``, ``position`` is the input's place in the list."""
    try:
        message = str(error)
    except Exception:
        message = "<its message cannot be printed>"
    summary = f"{type(error).__name__}: {message}" if message else type(error).__name__
    text, pickled = summary, b""
    with contextlib.suppress(Exception):
        text = "".join(traceback.format_exception(error))
    with contextlib.suppress(Exception):
        from tblib import pickling_support

        pickling_support.install(error)
        pickled = cloudpickle.dumps(error)
    if len(pickled) > _MAX_PICKLE:
        pickled = b""
    failure = _Failure(stage, position, _shorten(summary), _shorten(text), pickled)
    return msgspec.msgpack.encode(failure)


def _shorten(text: str) -> str:
    if len(text) > _MAX_TEXT:
        text = f"{text[: _MAX_TEXT // 2]} [...] {text[-_MAX_TEXT // 2 :]}"
    return text.encode(errors="backslashreplace").decode()


def decode_failure(blob: bytes, key: Hashable, input_keys: Sequence[Hashable] = ()) -> TaskError:
    """The error to raise for task ``key``. ``input_keys`` name its inputs, in order."""
    failure = msgspec.msgpack.decode(blob, type=_Failure)
    cause = None
    with contextlib.suppress(Exception):  # its class may not exist here
        cause = pickle.loads(failure.pickled)

    if failure.stage is Stage.RUNNING:
        what = "raised"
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
    error = task_error(key, f"{what} {failure.summary}", cause, failure.traceback)
    if cause is None:  # no chained exception will show where it happened
        error.add_note(f"On the worker:\n{failure.traceback}")
    return error
