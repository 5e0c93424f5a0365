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


def only_returns(frame: FrameType, place: int) -> bool:
    """Whether the call at this place was its last act, and that value went on unchanged."""
    code = frame.f_code
    if code.co_flags & _SUSPENDING:
        return False
    later = (step for step in dis.get_instructions(code) if step.offset > place)
    match [(step.opname, step.argval) for step in itertools.islice(later, 3)]:
        case [("RETURN_VALUE", _), *_] | [("POP_TOP", _), ("RETURN_CONST", None), *_]:
            return True
        case [("POP_TOP", _), ("LOAD_CONST", None), ("RETURN_VALUE", _)]:
            return True
        case [("STORE_FAST", stored), ("LOAD_FAST", loaded), ("RETURN_VALUE", _)]:
            return bool(stored == loaded)
    return False


def is_direct(frame: FrameType, place: int, called: Collection[str]) -> bool:
    """Whether it reached the functions that it ``called`` without passing through compiled code.

    That has no frame, but may have had more to do, as in ``list(map(...))`` or ``np.asarray``.
    """
    *before, call = (x for x in dis.get_instructions(frame.f_code) if x.offset <= place)
    if "CALL" not in call.opname:
        return call.opname == "LOAD_ATTR" and call.argval in called  # a property
    callee = [step for step in before if _begins(step, call) and step.opname != "PUSH_NULL"]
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
    return is_there and own != whole and step.opname != "EXTENDED_ARG"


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
