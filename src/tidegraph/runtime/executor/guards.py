"""Tell whether a run is still doing what it does only because a folder was missing.

``if not exists(out): mkdir(out)`` and ``if not exists(out): fill(out)`` begin with the same calls.
But a rerun would skip only the second's files, and only the function's branches show that.
"""

import bisect
import dis
import functools
import sys
import traceback
from types import CodeType
from typing import Final, cast

from tidegraph.runtime.executor.file_watch import Site

_ENDS: Final = "RETURN_VALUE", "RETURN_CONST", "RAISE_", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD"


def is_within(test: list[Site]) -> bool:
    """The test was made at these sites, of a function and its callers."""
    return any(
        now[:2] == site[:2] and now.offset in _guarded(cast(CodeType, site.code), site.offset)
        for now in _sites()
        for site in test
    )


def is_handling() -> bool:
    """Whether any thread is, an exception. Python 3.11 gives each in a tuple."""
    handled = sys._current_exceptions().values()
    return any(x is not None and x != (None, None, None) for x in cast(list[object], handled))


def _sites() -> list[Site]:
    """No variable here may outlast the call with a frame, or the task's own would stay alive."""
    sites = []
    for top in sys._current_frames().values():
        sites += [Site(id(x), x.f_code, x.f_lasti) for x, _ in traceback.walk_stack(top)]
    del top
    return sites


@functools.lru_cache(256)
def _guarded(code: CodeType, test: int) -> frozenset[int]:
    """The offsets to which some outcomes of that test's line lead, but not all."""
    steps = list(bytecode := dis.Bytecode(code))
    offsets = [step.offset for step in steps]
    first = bisect.bisect(offsets, test) - 1

    def successors(number: int) -> list[int]:
        step = steps[number]
        jumps = [bisect.bisect_left(offsets, step.argval)] if step.opcode in dis.hasjrel else []
        return jumps + [number + 1] * (not step.opname.startswith(_ENDS))

    def reached(start: int) -> set[int]:
        found, ahead = set(), [start]
        while ahead:
            if (number := ahead.pop()) != first and number not in found and number < len(steps):
                found.add(number)
                handlers = vars(bytecode)["exception_entries"]
                ahead += successors(number)
                ahead += [
                    offsets.index(x.target) for x in handlers if x.start <= offsets[number] < x.end
                ]
        return found

    lines = [step.positions and step.positions.lineno for step in steps]
    forks = [
        n
        for n in range(first, len(steps))
        if lines[n] == lines[first] and "JUMP" in steps[n].opname and "_IF_" in steps[n].opname
    ]
    outcomes = [reached(start) for fork in forks for start in successors(fork)] or [set()]
    ends = [*offsets[1:], len(code.co_code)]
    guarded = set.union(*outcomes) - set.intersection(*outcomes)
    return frozenset(offset for n in guarded for offset in range(offsets[n], ends[n]))
