"""Tell from a task's code whether it is going to add to a file that it has just closed.

A header that waits for its rows looks just like a finished file. So we look for a call that opens
that very path for appending, in the functions that are running and in those that they give it to.
"""

import dis
import functools
import inspect
import itertools
import os
import sys
from collections.abc import Iterator
from types import CodeType, FrameType, FunctionType
from typing import Any, Final, NamedTuple

from tidegraph.runtime.executor import file_watch

_MODES: Final = frozenset({"a", "ab", "at", "a+", "a+b", "ab+", "r+", "r+b", "rb+"})
_TAKE_MODES: Final = frozenset({"open", "File", "Dataset", "HDFStore", "ZipFile", "mode"})
_VARIABLES: Final = "LOAD_FAST", "LOAD_DEREF", "LOAD_GLOBAL", "LOAD_NAME", "STORE_FAST_LOAD"
_OUR_REFERENCES: Final = 3  # so the task has not kept it from ``locals()``


class _Call(NamedTuple):
    names: frozenset[str]  # of the variables and attributes in it
    adds_to_file: bool
    adds_to_store: bool
    reached_until: int  # its offset, or that of the end of the outermost loop around it


def will_append(path: str) -> bool:
    """By a call that comes later, or is in a loop."""
    is_store = os.path.isdir(path)
    return any(
        isinstance(value, str | os.PathLike) and _is_path(value, path)
        for frame in file_watch.own_frames()
        for value in _appended_to(frame, is_store)
    )


def _is_path(value: Any, path: str) -> bool:
    text = os.fsdecode(value).rstrip("/")
    return text.endswith(os.path.basename(path)) and os.path.realpath(text) == path


def _appended_to(frame: FrameType, is_store: bool) -> Iterator[object]:
    for call in _calls(frame.f_code):
        if call.reached_until < frame.f_lasti:
            continue
        helpers = (x for x in map(frame.f_globals.get, call.names) if type(x) is FunctionType)
        if _adds(call, is_store) or any(_adds_to_argument(x.__code__, is_store) for x in helpers):
            variables = _variables(frame)
            for name in call.names:
                yield (value := variables.get(name, frame.f_globals.get(name)))
                if name == "self":
                    yield from map(getattr(value, "__dict__", {}).get, call.names)


def _variables(frame: FrameType) -> dict[str, Any]:
    """Before Python 3.13 the frame keeps a copy of them, which would keep its files open."""
    variables = dict(copy := frame.f_locals)
    is_a_copy = type(copy) is dict and frame.f_code.co_flags & inspect.CO_OPTIMIZED
    if is_a_copy and sys.getrefcount(copy) <= _OUR_REFERENCES:
        copy.clear()
    return variables


def _adds(call: _Call, is_store: bool) -> bool:
    return call.adds_to_store if is_store else call.adds_to_file


@functools.lru_cache(1024)
def _adds_to_argument(code: CodeType, is_store: bool) -> bool:
    arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    return any(_adds(x, is_store) and not x.names.isdisjoint(arguments) for x in _calls(code))


@functools.lru_cache(1024)
def _calls(code: CodeType) -> list[_Call]:
    """Each has the instructions that are in its stretch of the source, and in no inner call's."""
    calls, pending = [], list[dis.Instruction]()
    steps = list(dis.get_instructions(code))
    starts = {x.offset: _start(x) for x in steps}
    loops = [(x.argval, x.offset) for x in steps if _ends_a_loop(x, starts)]
    for step in steps:
        pending.append(step)
        if step.opname not in ("CALL", "CALL_KW", "CALL_FUNCTION_EX"):
            continue
        own: list[dis.Instruction] = []
        while pending and _start(pending[-1]) >= _start(step):
            own.insert(0, pending.pop())
        loads = (x for x in own if x.opname.startswith((*_VARIABLES, "LOAD_ATTR", "LOAD_METHOD")))
        names = frozenset(name for x in loads for name in _texts(x.argval))
        constants = (code.co_consts[x.arg] for x in own if x.opcode in dis.hasconst and x.arg)
        words = names.union(*map(_texts, constants))
        has_mode = any(
            x.opname == "LOAD_CONST" and x.argval in _MODES and not after.opname.startswith("B")
            for x, after in itertools.pairwise(own)  # which is no subscript, list or dictionary
        )
        until = max([step.offset, *(last for first, last in loops if first <= step.offset)])
        adds_to_file = has_mode and bool(words & _TAKE_MODES)
        calls.append(_Call(names, adds_to_file, "append_dim" in words, until))
    return calls


def _ends_a_loop(step: dis.Instruction, starts: dict[int, tuple[int, int]]) -> bool:
    """A handler may jump back too, but to a later place in the source."""
    return "BACKWARD" in step.opname and not (0, 0) < _start(step) < starts[step.argval]


def _texts(value: object) -> list[str]:
    return [x for x in (value if type(value) is tuple else [value]) if type(x) is str]


def _start(step: dis.Instruction) -> tuple[int, int]:
    place = step.positions
    return (place.lineno or 0, place.col_offset or 0) if place else (0, 0)
