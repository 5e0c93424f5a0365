"""Ask the scheduler for turns at writing. See ``graph.writes.claims``."""

import asyncio
import contextlib
import logging
import math
import os
import socket
import threading
import time
from typing import Any, Final

from tidegraph.client.connection import TICK, Connection, Patience
from tidegraph.client.session import Session
from tidegraph.errors import ClusterError, GraphLost, SchedulerUnavailable
from tidegraph.graph.recipes.fencing import refuse_if_silent
from tidegraph.graph.writes import addresses
from tidegraph.graph.writes.claims import LOST
from tidegraph.net import processes
from tidegraph.protocol.targets import Targets
from tidegraph.protocol.turns import Caution, Exposure, Risk, Writer
from tidegraph.protocol.wire import (
    Answer,
    AskRelease,
    AskTops,
    AskTurn,
    AskTurnHeld,
    EndTurn,
    Query,
    Tops,
    TurnView,
)

logger = logging.getLogger(__name__)

_QUIET_SECONDS: Final = 10.0
_JOINING_SECONDS: Final = 5.0
_SURE: Final = 0.6  # of a lease: how long an answer is relied on

_returned: Final[set[Writer]] = set()  # calls of this process whose end may not have been heard of


class SessionTurns:
    """A turn belongs to one session, and is lost with it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self.session = connection.session(Patience())
        self.lease = self.session.lease
        self.patience: Patience | None = None  # for ``is_held``
        self._asked: set[str] = set()
        self._ventured: set[str] = set()
        self._heard: dict[str, float] = {}  # when each was last asked about, and found to be held
        self._ticked = self._woke = _now()  # when the loop last ran, and last ran after a pause

    def take(
        self, name: str, targets: Targets, unfenced: bool, exposure: Exposure, within: list[str]
    ) -> tuple[str, Caution]:
        def queue() -> TurnView:
            began, view = _now(), self._ask(AskTurn, *request, False, patience=Patience())
            self._heard[name] = began
            is_decided = view.is_held or view.caution.silent
            return view if is_decided else self._ask(AskTurn, *request, True)

        self._asked.add(name)
        self._connection.post(lambda: self.session.spawn(self._keep(name)))
        request = name, _caller(name), targets, unfenced, exposure, within
        view = queue()
        if dead := [writer.name for writer in view.caution.silent if _is_over(writer)]:
            self._connection.ask(AskRelease, dead)
            view = queue()
        if not view.is_held:
            refuse_if_silent(view.caution)
        return view.cluster, view.caution

    def tops(self, folders: list[str]) -> list[str]:
        """A worker tells of its own just after it has joined."""
        deadline, names = _now() + _JOINING_SECONDS, list(map(os.fsencode, folders))
        while (view := self._answer(AskTops, names, patience=Patience()).result) is not None:
            assert isinstance(view, Tops)
            if view.tops is not None:
                return list(map(os.fsdecode, view.tops))
            if not view.workers or _now() > deadline:
                break
            time.sleep(TICK / 10)
        return _likely_tops(folders)

    def venture(self, name: str, risk: Risk) -> None:
        """Return once the scheduler has saved it, however long it is away."""
        self._ventured.add(name)
        try:
            view = self._ask(AskTurnHeld, name, risk, patience=Patience(math.inf))
        except SchedulerUnavailable as error:
            raise GraphLost(LOST) from error
        if not view.is_held:
            raise GraphLost(LOST)

    def is_held(self, name: str) -> bool:
        return self._ask(AskTurnHeld, name, patience=self.patience).is_held

    def require(self, name: str, *, is_fenced: bool) -> None:
        """Raise if it has been lost. This seldom has to ask.

        With no scheduler to say, a call goes on, unless no fence can tell and it was paused or is
        writing. Then it waits, since it may only be cut off.
        """
        if (now := _now()) < self._heard[name] + _SURE * self.lease:
            return
        was_paused = now > self._ticked + _SURE * self.lease or self._woke > self._heard[name]
        try:
            waits = name in self._ventured or (was_paused and not is_fenced)
            patience = Patience(math.inf) if waits else Patience()
            is_held = self._ask(AskTurnHeld, name, patience=patience).is_held
        except SchedulerUnavailable:
            was_paused |= self._woke > self._heard[name]
            is_held, now = is_fenced or not (was_paused or name in self._ventured), _now()
        if not is_held:
            raise GraphLost(LOST)
        self._heard[name] = now

    def end(self, name: str) -> None:
        def tell(session: Session) -> None:
            session.send(EndTurn(session.expect(lambda _: None), name))

        if name in self._asked:
            self._connection.post(tell, self.session)
            if name in self._ventured:
                self._report_back(name)
            self._asked.discard(name)  # last, so that an interrupted call can be made again

    def _report_back(self, name: str) -> None:
        """If the call may have been taken for silent, say so in whatever session there is now."""
        if self.session.ended or _now() > self._heard[name] + _SURE * self.lease:
            _returned.add(_caller(name))
            with contextlib.suppress(ClusterError):
                self._connection.ask(EndTurn, name)

    async def _keep(self, name: str) -> None:
        """Show that this process is not paused."""
        self._tick()
        await asyncio.sleep(min(1.0, self.lease / 5))
        while name in self._asked:
            began, view = _now(), (await self.session.ask(AskTurnHeld, name)).result
            if isinstance(view, TurnView) and view.is_held:
                self._heard[name] = began
            await asyncio.sleep(self.lease / 5)

    def _tick(self) -> None:
        """Notice a pause, even once the session has ended."""
        if (now := _now()) > self._ticked + _SURE * self.lease:
            self._woke = now
        self._ticked = now
        if self._asked:
            asyncio.get_running_loop().call_later(min(1.0, self.lease / 5), self._tick)

    def _ask(self, kind: type[Query], *question: Any, patience: Patience | None = None) -> TurnView:
        answer = self._answer(kind, *question, patience=patience)
        if not isinstance(answer.result, TurnView):
            raise ClusterError(f"nothing was submitted: {answer.error}")
        return answer.result

    def _answer(self, kind: type[Query], *question: Any, patience: Patience | None) -> Answer:
        """Without ``patience``, wait for as long as the session lasts."""
        session, answered, answers = self.session, threading.Event(), list[Answer]()

        def hear(answer: Answer) -> None:
            answers.append(answer)
            answered.set()

        self._connection.post(lambda: session.send(kind(session.expect(hear), *question)))
        quiet: Patience | None = Patience(_QUIET_SECONDS)
        while not answered.is_set():
            if session.ended is not None:
                raise SchedulerUnavailable(str(session.ended))
            if patience is not None:
                if not patience.wait(answered, session):
                    raise self._connection.unavailable()
            elif quiet is None:
                answered.wait(TICK)
            elif not quiet.wait(answered):
                logger.warning("Waiting for an earlier graph that writes the same target.")
                quiet = None
        return answers[0]


def _likely_tops(folders: list[str]) -> list[str]:
    """For workers yet to come. By default they have their working folder, and not ``~``."""
    home, tops = os.path.realpath(os.path.expanduser("~")), []
    with contextlib.suppress(OSError):
        tops.append(os.getcwd())
    inner = (x for folder in folders for x in (folder, *addresses.above(folder)))
    return tops + [x for x in inner if os.path.dirname(x) == home]


def _caller(turn: str) -> Writer:
    return Writer(f"call-{turn[-12:]}", socket.gethostname(), processes.own_name())


def _is_over(writer: Writer) -> bool:
    return writer in _returned or bool(processes.has_ended(writer.place))


def _now() -> float:
    """It goes on while a laptop sleeps."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
