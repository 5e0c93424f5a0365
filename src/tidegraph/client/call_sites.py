"""What a function's bytecode says of the call in which an error left it."""

import dis
import functools
import inspect
import itertools
from collections import ChainMap
from collections.abc import Collection
from types import FrameType, FunctionType, MethodType
from typing import Any, Final

_SUSPENDING: Final = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_ATTRIBUTES: Final = ("LOAD_ATTR", "LOAD_METHOD")
_NO_CALLEE: Final = ("PUSH_NULL", "EXTENDED_ARG", "KW_NAMES", "LOAD_CONST")  # though at its place
_IN_AN_EXIT: Final = ("SWAP", "LOAD_CONST", "PRECALL", "CALL", "POP_TOP")
_IDLE_MANAGERS: Final = (  # any other may commit, or roll back
    *("open_dataset", "open_dataarray", "open_datatree", "open_mfdataset", "open_zarr"),
    *("annotate", "set", "set_options", "option_context", "errstate", "catch_warnings"),
    "ProgressBar",
)


def only_returns(frame: FrameType, place: int) -> bool:
    """Whether the call at this place was its last act, and that value went on unchanged."""
    code = frame.f_code
    if code.co_flags & _SUSPENDING:
        return False
    steps = list(dis.get_instructions(code))
    later, idle, due = [], _idle_exits(steps), place + 1
    for step in steps:
        if step.offset < due or step.opname in ("NOP", "EXTENDED_ARG"):
            continue
        if step.opname == "JUMP_FORWARD":
            due = step.argval
        elif step.positions not in idle or step.opname not in _IN_AN_EXIT:
            later.append(step)
    match [(step.opname, step.argval) for step in later[:3]]:
        case [("RETURN_VALUE", _), *_] | [("POP_TOP", _), ("RETURN_CONST", None), *_]:
            return True
        case [("POP_TOP", _), ("RETURN_VALUE", _), *_]:  # its ``None`` was taken for an exit's
            return later[1].positions in idle
        case [("POP_TOP", _), ("LOAD_CONST", None), ("RETURN_VALUE", _)]:
            return True
        case [("STORE_FAST", stored), ("LOAD_FAST", loaded), ("RETURN_VALUE", _)]:
            return bool(stored == loaded)
    rest = list(itertools.takewhile(lambda step: step.opname != "RETURN_VALUE", later))
    handlers = (steps[n + 1 :] for n, step in enumerate(steps) if step.opname == "PUSH_EXC_INFO")
    return any(_is_copy(rest, x) for x in handlers)  # so it is a ``finally``, which has run


def _is_copy(some: list[dis.Instruction], others: list[dis.Instruction]) -> bool:
    pairs = zip(some, others, strict=False)
    return all(a is not b and (a.opname, a.positions) == (b.opname, b.positions) for a, b in pairs)


def _idle_exits(steps: list[dis.Instruction]) -> set[dis.Positions | None]:
    """The places of those ``with`` statements that an error ends just as a return would."""
    found: dict[dis.Positions | None, bool] = {}
    for call, entry in itertools.pairwise(steps):
        if entry.opname == "BEFORE_WITH":
            is_idle = any(step.argval in _IDLE_MANAGERS for step in _callee(steps, call)[-1:])
            found[entry.positions] = is_idle and found.get(entry.positions, True)
    return {place for place, is_idle in found.items() if is_idle}


def _callee(steps: list[dis.Instruction], call: dis.Instruction) -> list[dis.Instruction]:
    before = (x for x in steps if x.offset < call.offset and x.opname not in _NO_CALLEE)
    return [step for step in before if _begins(step, call)]


def is_direct(frame: FrameType, place: int, called: Collection[str]) -> bool:
    """Whether it reached the functions that it ``called`` without passing through compiled code.

    That has no frame, but may have had more to do, as in ``list(map(...))`` or ``np.asarray``.
    """
    *before, call = (x for x in dis.get_instructions(frame.f_code) if x.offset <= place)
    if "CALL" not in call.opname:
        return call.opname == "LOAD_ATTR" and call.argval in called  # a property
    callee = _callee(before, call)
    if not callee or not callee[-1].opname.startswith("LOAD_"):
        return bool(callee)  # it was worked out, as from a table of steps
    if (name := callee[-1].argval) in called or f"__{name}__" in called:
        return True
    found = _named_by(callee, frame)
    is_python = isinstance(found, FunctionType | MethodType | functools.partial)
    return is_python or hasattr(found, "__wrapped__") or inspect.isfunction(type(found).__call__)


def _begins(step: dis.Instruction, call: dis.Instruction) -> bool:
    """Whether its source is the first part of the call's."""
    own, whole = step.positions or dis.Positions(), call.positions or dis.Positions()
    is_there = (own.lineno, own.col_offset) == (whole.lineno, whole.col_offset)
    return is_there and own != whole


def _named_by(steps: list[dis.Instruction], frame: FrameType) -> Any:
    """``None`` unless they are a name and its attributes."""
    if not (
        steps[0].opname.startswith("LOAD_") and all(x.opname in _ATTRIBUTES for x in steps[1:])
    ):
        return None
    found = ChainMap(frame.f_locals, frame.f_globals).get(steps[0].argval)
    for step in steps[1:]:
        found = inspect.getattr_static(found, step.argval, None)
    return found
