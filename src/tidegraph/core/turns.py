"""Let graphs that write the same targets take turns, in the order in which their clients asked.

A client asks for a *turn* before it touches a target. The turn lasts until its graph has finished
or gone, and its client has let go or gone. A client that has not asked about its turn for a lease
is taken to have let go, if another is waiting. So it does not matter whether a client is killed,
paused or detached.

    waiting --no rival is ahead--> held --graph over, client done, suspects settled--> ended
       |                                                                                 |
       +--a doubt forbids it--> refused                        it may leave a doubt <----+

Where there is no fence, a worker that may have a request under way is a *suspect*. The turn lasts
until each has been heard from or has left. One that stays silent is put in ``doubts`` well before
its lease ends, so that no restart can forget it.

Time arrives in ticks. The driver empties ``notes``, ``decided`` and ``ousted`` after each call.
"""

from collections.abc import Collection, Container, Mapping
from dataclasses import dataclass, field
from typing import Final

from msgspec.structs import replace

from tidegraph.core.doubts import Doubts
from tidegraph.protocol.turns import Risk, TurnEnded, TurnEntry, TurnNote, Writer

_STOPPING_SECONDS: Final = 1.0  # for a worker that has heard of a run's end to kill it


@dataclass
class _Suspect:
    risk: Risk = Risk.NONE
    silence: float = 0.0
    stopping: float | None = None  # once a run is taken from it: seconds until its word counts


@dataclass(eq=False)
class Turn:
    entry: TurnEntry
    is_nested: bool = False  # its client has a turn already, so it cannot queue behind others
    is_held: bool = False
    is_wanted: bool = True  # by its client
    is_running: bool = False  # it has a graph that is not known to be over
    silence: float = 0.0  # seconds since its client last asked about it
    seconds_left: float = 0.0  # for runs that cannot be fenced, once its graph has failed
    rivals: set["Turn"] = field(default_factory=set)
    suspects: dict[Writer, _Suspect] = field(default_factory=dict)

    @property
    def is_awaited(self) -> bool:
        return self.is_held and any(not rival.is_held for rival in self.rivals)


class TurnQueue:
    def __init__(self, lease: float) -> None:
        self.turns: dict[str, Turn] = {}  # oldest first
        self.notes: list[TurnNote] = []  # to be saved
        self.decided: list[TurnEntry] = []  # they wait no longer
        self.ousted: list[str] = []  # their clients were silent
        self.doubts = Doubts(self.notes)
        self._lease = lease

    def restore(self, entry: TurnEntry) -> None:
        self.turns[entry.name] = Turn(entry, is_held=True, is_running=entry.has_graph)

    def is_in_the_way(self, name: str) -> bool:
        """Whether another waits for it, and its client has long been silent."""
        return self.turns[name].is_awaited and self.turns[name].silence > 2 * self._lease

    # From clients.

    def add(self, entry: TurnEntry, within: Collection[str] = ()) -> None:
        turn = Turn(entry)
        for name, other in self.turns.items():
            if name in within and other.is_held:
                turn.is_nested = True
            elif entry.targets.meets(other.entry.targets):
                turn.rivals.add(other)
                other.rivals.add(turn)
        self.turns[entry.name] = turn
        self._grant()

    def renew(self, name: str, risk: Risk | None = None) -> None:
        turn = self.turns[name]
        turn.silence = 0.0
        if risk is not None and turn.is_held and turn.is_wanted:
            self._record(turn, risk=risk and max(risk, turn.entry.risk))

    def let_go(self, name: str) -> None:
        """Its client has finished, perhaps long after it lost the turn."""
        for entry, writer in self.doubts.writers():
            if entry.name == name and writer == entry.caller:
                self.returned(writer.name)
        if (turn := self.turns.get(name)) is not None and turn.is_wanted:
            self._let_go(turn)

    def abandon(self, name: str) -> None:
        """Its client has gone without a word."""
        if (turn := self.turns.get(name)) is not None and turn.is_wanted:
            if turn.entry.risk:
                self.doubts.add(turn.entry, turn.entry.caller, turn.entry.risk)
            self._let_go(turn)

    def release(self, writer: str) -> None:
        self.doubts.clear(writer)

    # From graphs and their workers.

    def graph_began(self, name: str) -> None:
        (turn := self.turns[name]).is_running = True
        if not turn.entry.has_graph:
            self._record(turn, has_graph=True)

    def graph_ended(self, name: str, *, may_yet_write: bool) -> None:
        turn = self.turns[name]
        turn.is_running = False
        for suspect in turn.suspects.values():
            if suspect.stopping is None:
                suspect.stopping = _STOPPING_SECONDS
        if may_yet_write:
            turn.seconds_left = self._lease + _STOPPING_SECONDS
            if turn.entry.exposure.of_granted:
                self.doubts.begin(turn.entry)
        self._end_if_over(turn)

    def running_on(self, name: str, busy: Mapping[Writer, Risk], members: Container[int]) -> None:
        """Other members have finished their runs, unless those were ``taken_from`` them."""
        suspects = self.turns[name].suspects
        for writer in suspects.keys() - busy:
            if writer.worker in members and suspects[writer].stopping is None:
                del suspects[writer]
        for writer, risk in busy.items():
            suspect = suspects.setdefault(writer, _Suspect())
            suspect.risk = risk if suspect.stopping is None else max(risk, suspect.risk)

    def taken_from(self, name: str, writer: Writer, risk: Risk) -> None:
        """It has been told to drop a run, which it may have begun."""
        if risk:
            suspect = self.turns[name].suspects.setdefault(writer, _Suspect())
            suspect.risk, suspect.stopping = max(risk, suspect.risk), _STOPPING_SECONDS

    def worker_left(self, writer: Writer, *, is_dead: bool) -> None:
        for turn in list(self.turns.values()):
            if (suspect := turn.suspects.pop(writer, None)) is not None:
                self.doubts.begin(turn.entry)
                if not is_dead:
                    self.doubts.add(turn.entry, writer, suspect.risk)
                self._end_if_over(turn)
        if is_dead:
            self.doubts.clear(writer.name)

    def returned(self, writer: str) -> None:
        """A silent writer has stopped what it was doing, or has been found dead."""
        self.doubts.clear(writer, self._lease)

    def tick(self, seconds: float, heard: Container[int]) -> None:
        """These workers have spoken since the last."""
        self.doubts.tick(seconds)
        for _, writer in self.doubts.writers():
            if writer.worker in heard:  # it is still a suspect, if it has cause to be
                self.doubts.clear(writer.name)
        for name, turn in list(self.turns.items()):
            turn.silence += seconds
            turn.seconds_left -= seconds
            self._watch(turn, seconds, heard)
            if turn.is_wanted and turn.is_awaited and turn.silence > self._lease:
                self.ousted.append(name)
                self.abandon(name)
            else:
                self._end_if_over(turn)
        self._grant()

    def _watch(self, turn: Turn, seconds: float, heard: Container[int]) -> None:
        for writer, suspect in list(turn.suspects.items()):
            suspect.silence = 0.0 if writer.worker in heard else suspect.silence + seconds
            if suspect.silence > self._lease / 2:
                self.doubts.add(turn.entry, writer, suspect.risk)
            if suspect.stopping is not None:
                if suspect.stopping <= 0 and not suspect.silence:
                    del turn.suspects[writer]
                suspect.stopping -= seconds

    def _grant(self) -> None:
        waiting: set[Turn] = set()
        for turn in [turn for turn in self.turns.values() if not turn.is_held]:
            queues = not (turn.is_nested or waiting.isdisjoint(turn.rivals))
            is_behind = queues or any(rival.is_held for rival in turn.rivals)
            if is_behind or self.doubts.are_settling(turn.entry.exposure):
                waiting.add(turn)
            elif self.doubts.forbid(turn.entry.exposure):
                self._remove(turn)
            else:
                turn.is_held = True
                self._record(turn)
                self.decided.append(turn.entry)

    def _let_go(self, turn: Turn) -> None:
        turn.is_wanted = False
        self._end_if_over(turn)
        if turn.entry.name in self.turns:
            self._record(turn, is_wanted=False, risk=Risk.NONE)

    def _end_if_over(self, turn: Turn) -> None:
        if not (turn.is_wanted or turn.is_running or turn.suspects or turn.seconds_left > 0):
            self._remove(turn)
            if turn.rivals:
                self._grant()

    def _remove(self, turn: Turn) -> None:
        del self.turns[turn.entry.name]
        for rival in turn.rivals:
            rival.rivals.remove(turn)
        if turn.is_held:
            self.notes.append(TurnEnded(turn.entry.name))
        else:
            self.decided.append(turn.entry)

    def _record(self, turn: Turn, **changes: bool | Risk) -> None:
        turn.entry = replace(turn.entry, **changes)
        self.notes.append(turn.entry)
