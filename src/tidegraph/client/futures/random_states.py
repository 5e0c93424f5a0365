"""Pass a random generator from each of joblib's batches to the next, as a serial run would.

Most batches that hold a generator never draw from it, so all start at once, from the state that it
then has. They are judged in order. One that has read a state which an earlier one went on to change
is run again, and the state that each leaves is put in the caller's generator. From then on batches
start one at a time, until one leaves that generator alone.
"""

import concurrent.futures
import functools
import threading
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable
from typing import Any, Final, NamedTuple

from dask.base import get_annotations

from tidegraph.client.futures import freezing
from tidegraph.graph import once
from tidegraph.graph.recipes import draws
from tidegraph.values import randomness
from tidegraph.values.loans import Borrower, Returned

Future = concurrent.futures.Future[Any]
Start = Callable[[Borrower, freezing.Lender], Future]

_ALSO_THE_CALLERS: Final = (
    "a call drew from a random generator that its caller was drawing from too, so they would get "
    "the same numbers: give each call a seed, or a generator from spawn()"
)


class _Line:
    """The batches that hold one generator, in order."""

    def __init__(self, generator: Any) -> None:
        self.generator = generator
        self.turns: OrderedDict[_Turn, None] = OrderedDict()
        self.state = randomness.save(generator)  # unless the caller has changed it
        self.moves = 0


class _Loan(NamedTuple):
    line: _Line
    moves: int
    is_early: bool


class _Turn:
    def __init__(self, batch: Any, start: Start) -> None:
        self.batch, self.start = batch, start
        self.is_marked = bool(get_annotations().get("at_most_once"))
        self.answer = Future()
        self.run: Future | None = None
        self.lines: dict[_Line, None] = {}
        self.loans: dict[int, _Loan] = {}  # of this run, by the generator's id
        self.is_early = False  # whether this run began before its turn


class Relay:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._lines: dict[int, _Line] = {}  # by the generator's id
        self._holders: set[_Turn] = set()
        self._contested: set[int] = set()  # ids of generators
        self._unsent: deque[_Turn] = deque()

    def submit(self, batch: Any, start: Start) -> Future:
        turn = _Turn(batch, start)
        turn.answer.add_done_callback(functools.partial(self._if_cancelled, weakref.ref(turn)))
        self._review(turn, is_new=True)
        return turn.answer

    def _if_cancelled(self, reference: weakref.ref[_Turn], answer: Future) -> None:
        if answer.cancelled() and (turn := reference()):
            self._review(turn)

    def _review(self, turn: _Turn, *, is_new: bool = False) -> None:
        later: list[Callable[[], object]] = []  # joblib's callbacks take a lock of its own
        with self._lock:
            self._unsent += [turn] * is_new
            turns = [turn]
            for each in turns:  # which grows
                turns += self._judge(each, later)
            while self._unsent and not (self._contested and self._holders):
                if not (each := self._unsent.popleft()).answer.cancelled():
                    self._send(each, later)
            if not (self._unsent or self._holders):
                self._lines.clear()
        for step in later:
            step()

    def _send(self, turn: _Turn, later: list[Callable[[], object]]) -> None:
        is_again, borrower = turn.run is not None, Borrower(turn.batch)
        turn.loans, turn.is_early = {}, False

        def lend(generator: Any, name: str) -> str:
            if (key := id(generator)) not in turn.loans:
                line = self._lines[key] = self._lines.get(key) or _Line(generator)
                line.turns[turn] = turn.lines[line] = None
                self._holders.add(turn)
                is_early = not is_again and next(iter(line.turns)) is not turn
                turn.loans[key] = _Loan(line, line.moves, is_early)
                turn.is_early |= is_early
                borrower.generators.append(generator)
                borrower.are_early.append(is_early)
            # Early ones stop each other at their first draw, but never the one whose turn it is.
            return f"{name}-early" if turn.loans[key].is_early else name

        try:
            turn.run = turn.start(borrower, lend)
        except Exception as error:  # in a callback's thread, nobody would hear of it
            turn.run, turn.is_early = Future(), False
            turn.run.set_exception(error)
        later.append(functools.partial(turn.run.add_done_callback, lambda _: self._review(turn)))

    def _judge(self, turn: _Turn, later: list[Callable[[], object]]) -> list[_Turn]:
        """Answer it or run it again, if that is due. Gives those that may then be due."""
        if (run := turn.run) is None or not (run.done() or turn.answer.cancelled()):
            return []
        if run.cancelled() or turn.answer.cancelled():
            later += run.cancel, turn.answer.cancel
            return self._leave(turn, has_failed=True)
        error = run.exception()
        returned: Returned | None = None if error else run.result()
        loans = list(turn.loans.values())
        read = loans if returned is None else [loans[index] for index in returned.read]
        if turn.is_early and (read or (returned and returned.states)):
            if any(next(iter(line.turns)) is not turn for line in turn.lines):
                return []
            stale = [loan.line for loan in read if loan.moves != loan.line.moves]
            if stale or (returned and returned.was_stopped):
                if not (turn.is_marked or (once.in_use() and once.find_marked([turn.batch]))):
                    self._contested.update(id(line.generator) for line in stale)
                    self._send(turn, later)
                    return []
                error = error or RuntimeError(randomness.REFUSAL)
        if returned and not error:
            error = self._move_on(loans, returned)
        later.append(functools.partial(_answer, turn.answer, returned, error))
        return self._leave(turn, has_failed=bool(error))

    def _move_on(self, loans: list[_Loan], returned: Returned) -> Exception | None:
        if loans and self._contested.isdisjoint(
            id(loans[x].line.generator) for x in returned.states
        ):
            self._contested.clear()
        for index, state in returned.states.items():
            line = loans[index].line
            if randomness.save(line.generator) == line.state:
                randomness.restore(line.generator, state)
                draws.forget(line.generator)
                line.state, line.moves = randomness.save(line.generator), line.moves + 1
            elif index in returned.read:
                return RuntimeError(_ALSO_THE_CALLERS)
        return None

    def _leave(self, turn: _Turn, *, has_failed: bool) -> list[_Turn]:
        lines, turn.lines, turn.run = turn.lines, {}, None
        self._holders.discard(turn)
        for line in lines:
            del line.turns[turn]
            if has_failed:  # its draws were of no use, so may be made again
                draws.forget(line.generator)
            if not (line.turns or self._unsent):
                self._lines.pop(id(line.generator), None)
        return list(dict.fromkeys(next(iter(line.turns)) for line in lines if line.turns))


def _answer(answer: Future, returned: Returned | None, error: BaseException | None) -> None:
    if answer.set_running_or_notify_cancel():
        if error is None and returned is not None:
            answer.set_result(returned.results)
        else:
            answer.set_exception(error)
