"""After an error, a call that is made again waits for its first making, if that is still pending.

A serial run would have stopped at the error. Here the other calls go on, so a repeat could take the
file that one is writing for whole. The user may have mended the function or any argument meanwhile.
So a repeat is known by its function's name, and by a literal that set the first apart from its
siblings, such as its path. Calls that equal a failed one were meant to run side by side.
"""

import contextlib
import functools
import itertools
import pickletools
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from typing import Any, Final

from dask.utils import funcname

from tidegraph.client.call_state import Call

_LITERALS: Final = ("UNICODE", "BININT", "LONG1", "FLOAT", "SHORT_BINBYTES")
_MOST_STEPS: Final = 20_000  # of one pickle. A longer one counts only whole

_Mark = tuple[str, Hashable]
Pickles = tuple[bytes, ...]
"""Of a call, with its inputs' names. There are none if there was no room to keep them."""


class Family:
    """The pending calls of one function."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._fresh: dict[Call, Pickles] = {}  # with no submission since an error
        self._earlier = defaultdict[Hashable, list[list[Call]]](list)  # the others, by their marks
        self._pending: set[Call] = set()  # of those
        self._errors: list[Pickles] = []  # the latest, until the next submission
        self._failed: set[int] = set()  # hashes, until such a call is made again

    def note_error(self, pickles: Pickles) -> None:
        self._errors[:] = [pickles]

    def admit(self, calls: dict[Call, Pickles]) -> dict[Call, list[list[Call]]]:
        """Gives the groups that some of these must come ``after``."""
        found = {}
        with self._lock:
            if not self._pending:
                self._earlier.clear()
            if self._errors:
                self._mark(self._errors.pop())
            for call, pickles in calls.items() if self._earlier else ():
                marks = () if self._has_failed(pickles) else _marks(pickles) & self._earlier.keys()
                if groups := [x for mark in marks for x in self._earlier[mark] if _last_pending(x)]:
                    found[call] = groups
            self._failed.difference_update(map(hash, calls.values()) if self._failed else ())
            self._fresh.update(calls)
        ended = self._ended
        for call in calls:
            call.family = self
            call.watch(ended)
        return found

    def _has_failed(self, pickles: Pickles) -> bool:
        return bool(pickles) and hash(pickles) in self._failed

    def _mark(self, failed: Pickles) -> None:
        fresh, self._fresh = self._fresh.copy(), {}
        marks = {call: _marks(own) for call, own in fresh.items() if not self._has_failed(own)}
        siblings = [*marks.values(), *[_marks(failed)] * bool(failed)]
        counts = Counter(itertools.chain(*siblings))
        groups = defaultdict[Hashable, list[Call]](list)
        for call, own in marks.items():
            for mark in _telling(own, counts, len(siblings)):
                groups[mark].append(call)
            self._pending.add(call)
            call.watch(self._pending.discard)
        for name, group in groups.items():
            self._earlier[name] = [*filter(_last_pending, self._earlier[name]), group]

    def _ended(self, call: Call) -> None:
        pickles = self._fresh.pop(call, ())
        if call.status == "error":
            self._failed.add(hash(pickles := pickles or pickles_of(call)))
            self.note_error(pickles)


def pickles_of(call: Call) -> Pickles:
    if (again := call.again) is None:
        return ()
    return *again.frozen[:3], *(key.encode(errors="replace") for key in again.frozen.inputs)


def note_error(failed: Call, beside: Iterable[Call] = ()) -> None:
    """The user is being told, and may have submitted more since it came."""
    calls, met = [failed, *beside], set[Call]()
    for call in calls:  # which grows
        if call not in met and (again := call.again) and (call is failed or call.outcome is None):
            calls += (key.call for key in again.frozen.inputs)
        met.add(call)
    for family in {call.family for call in met} - {None}:
        family.note_error(pickles_of(failed) if family is failed.family else ())


def family_name(function: Callable[..., Any]) -> str:
    """A lambda is known by the names that it uses."""
    name, code = funcname(function), getattr(function, "__code__", None)
    return " ".join([name, *code.co_names]) if name == "lambda" and code else name


def after(groups: list[list[Call]], go_on: Callable[[], object]) -> None:
    """Have that called, as a watcher is, once none of these is pending."""
    if call := next(filter(None, map(_last_pending, groups)), None):
        call.watch(lambda _: after(groups, go_on))
    else:
        go_on()


def _last_pending(group: list[Call]) -> Call | None:
    """Any thread may shorten a group. A retry waits for no repeat, so it may stay in one."""
    for index in reversed(range(len(group))):
        for call in group[index : index + 1]:
            if call.status == "pending":
                return call
        del group[index:]
    return None


def _marks(pickles: Pickles) -> set[_Mark]:
    marks: set[_Mark] = {("any", None)}
    for kind, own in zip(("function", "given", "given"), pickles, strict=False):
        marks.update((kind, x) for x in (_literals if len(own) > _MOST_STEPS else _recent)(own))
    return marks | {("whole", hash(arguments)) for arguments in pickles[2:3]}


def _telling(marks: set[_Mark], counts: Counter[_Mark], siblings: int) -> set[_Mark]:
    """Its rarest literals. If none sets it apart, only equal arguments make a repeat."""
    given, whole = ({x for x in marks if x[0] == kind} for kind in ("given", "whole"))
    if siblings == 1 or not whole:
        return given | whole or marks
    rare = {x: counts[x] for x in marks - whole if counts[x] < siblings}
    least = min(rare.values(), default=0)
    return {x for x in rare if rare[x] == least} or whole


def _literals(encoded: bytes) -> set[Hashable]:
    with contextlib.suppress(ValueError):
        steps = pickletools.genops(encoded[encoded.index(b"\x80\x05") :])
        some = itertools.islice(steps, _MOST_STEPS)
        found = {value for step, value, _ in some if value is not None and _is_literal(step.name)}
        return set() if next(steps, None) else found
    return set()


@functools.cache
def _is_literal(name: str) -> bool:
    return any(kind in name for kind in _LITERALS)


_recent: Final = functools.lru_cache(maxsize=8)(_literals)
