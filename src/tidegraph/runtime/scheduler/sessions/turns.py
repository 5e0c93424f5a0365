"""Let graphs that write the same targets take turns, in the order in which their clients asked.

A client asks for a *turn* before it touches a target, and then names the turn in its graph's
``Description``. The turn lasts until that graph has finished or gone, and its client has let go or
gone. A client that has not asked about its turn for a lease is taken to have let go, if another is
waiting. So it does not matter whether a client is killed, paused or detached. Runs that are
assigned afterwards, to make a lost value again, are *late*, and may change nothing.

Turns that are held are part of the state. Those that wait are asked for again after a restart.
Each request is taken up once the core has seen all that came before it.
"""

import hashlib
from dataclasses import dataclass, field
from functools import partial
from typing import Final

from msgspec.structs import replace

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.protocol.names import client_of
from tidegraph.protocol.scheduler_io import CancelRequested
from tidegraph.protocol.targets import MOST_TARGETS
from tidegraph.protocol.wire import Answer, AskTurn, AskTurnHeld, EndTurn, TurnView
from tidegraph.runtime.scheduler.inbox import Inbox
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.state.ledger import Ledger, TurnEnded, TurnEntry
from tidegraph.runtime.scheduler.state.writer import NoState
from tidegraph.runtime.scheduler.storage.graphs import GraphData, Graphs

_STOPPING_SECONDS: Final = 1.0  # for a worker that has heard of a graph's end to kill its runs
_LONGEST_NAME: Final = 64
_MOST_TURNS: Final = 10_000  # of one client
_MOST_HASHES: Final = 50 * MOST_TARGETS  # likewise


@dataclass(eq=False)
class _Turn:
    entry: TurnEntry
    is_nested: bool = False  # its client has a turn already, so it cannot queue behind others
    is_held: bool = False
    is_wanted: bool = True  # by its client
    silence: float = 0.0  # seconds since its client last asked about it
    rivals: set["_Turn"] = field(default_factory=set)
    asker: tuple[Party, int] | None = None  # who waits to hear that it is held, and their request
    graph: Graph | None = None  # which is kept when the core drops it, to see how it ended
    seconds_left: float | None = None  # set once only runs that cannot be fenced keep it


class Turns:
    def __init__(
        self,
        cluster: ClusterFile,
        origin: int,
        core: SchedulerCore,
        inbox: Inbox,
        state: NoState,
        graphs: Graphs,
    ) -> None:
        secret = cluster.credential.key + str(origin).encode()
        self._cluster = hashlib.blake2b(secret, digest_size=8, person=b"turns").hexdigest()
        self._core, self._inbox, self._state, self._graphs = core, inbox, state, graphs
        self._turns: dict[str, _Turn] = {}  # oldest first
        self._unwanted: dict[_Turn, None] = {}  # only their graphs keep these

    def restore(self, ledger: Ledger) -> None:
        for entry in list(ledger.turns.values()):
            self._turns[entry.name] = _Turn(entry, is_held=True)
        for data in self._graphs:
            self.bind(data)
        for turn in list(self._turns.values()):
            if turn.graph is None and turn.entry.has_graph:  # nobody knows how that ended
                turn.seconds_left = self._core.settings.lease + _STOPPING_SECONDS
            if not turn.entry.is_wanted or turn.entry.client not in self._core.clients:
                self._let_go(turn)

    def ask(self, client: Party, query: AskTurn | EndTurn | AskTurnHeld) -> None:
        turn = self._turns.get(query.turn)
        if turn is not None and turn.entry.client == client.id:
            turn.silence = 0.0
        if isinstance(query, AskTurnHeld):
            view = TurnView(turn is not None and turn.is_held, self._cluster)
            client.send([Answer(query.request, view)])
        elif turn is not None and turn.entry.client != client.id:
            client.send([Answer(query.request, error="that turn is another client's")])
        elif isinstance(query, EndTurn):
            if turn is not None:
                self._let_go(turn)
            # It is asked again of a successor, unless it has been answered.
            answer = partial(client.send, [Answer(query.request)])
            self._inbox.post(partial(self._state.once_synced, answer))
        elif turn is None and (refusal := self._refusal(client, query)):
            client.send([Answer(query.request, error=refusal)])
        elif not client.over:
            turn = turn or self._add(client, query)
            if turn.is_held or not query.waits:
                self._answer(client, query.request, turn.is_held)
            else:
                turn.asker = client, query.request

    def bind(self, data: GraphData) -> None:
        """The graph has been described. If its turn is over already, it may write nothing."""
        if data.description is None or not data.description.turn:
            return
        turn = self._turns.get(data.description.turn)
        if not (turn and turn.is_held and turn.entry.client == client_of(data.id)) or turn.graph:
            data.late = True
        elif (graph := self._core.graphs.get(data.id)) is not None:
            turn.graph = graph
            if not turn.entry.has_graph:
                self._record(turn, has_graph=True)

    def review(self) -> None:
        """After each step, so that no run of a finished graph is assigned that is not late."""
        for turn in [turn for turn in self._unwanted if not self._lives(turn.graph)]:
            del self._unwanted[turn]
            if turn.graph is not None:
                if (data := self._graphs.get(turn.graph.id)) is not None:
                    data.late = True
                if self._may_yet_write(turn, turn.graph):
                    turn.seconds_left = self._core.settings.lease + _STOPPING_SECONDS
                turn.graph = None
            if turn.seconds_left is None:
                self._end(turn)

    def client_left(self, client: int) -> None:
        for turn in [turn for turn in self._turns.values() if turn.entry.client == client]:
            self._let_go(turn)

    def tick(self, seconds: float) -> None:
        for turn in list(self._turns.values()):
            turn.silence += seconds
            if turn.seconds_left is not None:
                turn.seconds_left -= seconds
            if self._is_overdue(turn):
                self._inbox.post(partial(self._expire, turn))

    def _is_overdue(self, turn: _Turn) -> bool:
        if not turn.is_wanted:
            return turn.seconds_left is not None and turn.seconds_left < 0
        is_awaited = any(not rival.is_held for rival in turn.rivals)
        return turn.is_held and is_awaited and turn.silence > self._core.settings.lease

    def _expire(self, turn: _Turn) -> None:
        if self._turns.get(turn.entry.name) is not turn or not self._is_overdue(turn):
            return
        if not turn.is_wanted:
            self._end(turn)
            return
        if turn.graph is not None and not turn.graph.fully_arrived:  # and never will, perhaps
            self._inbox.post(CancelRequested(turn.graph.id))
        self._let_go(turn)

    def _refusal(self, client: Party, query: AskTurn) -> str:
        own = [len(t.entry.targets) for t in self._turns.values() if t.entry.client == client.id]
        if len(query.turn) > _LONGEST_NAME or len(query.targets) > MOST_TARGETS:
            return "a turn is too large"
        if len(own) >= _MOST_TURNS or sum(own) > _MOST_HASHES:
            return "this client has too many writes under way"
        return ""

    def _add(self, client: Party, query: AskTurn) -> _Turn:
        entry = TurnEntry(query.turn, client.id, query.targets, query.has_unfenced)
        turn = _Turn(entry)
        for name, other in self._turns.items():
            if name in query.within and other.is_held:
                turn.is_nested = True
            elif entry.targets.meets(other.entry.targets):
                turn.rivals.add(other)
                other.rivals.add(turn)
        self._turns[entry.name] = turn
        self._grant()
        return turn

    def _grant(self) -> None:
        waiting: set[_Turn] = set()
        for turn in self._turns.values():
            if turn.is_held:
                continue
            queues = not (turn.is_nested or waiting.isdisjoint(turn.rivals))
            if queues or any(rival.is_held for rival in turn.rivals):
                waiting.add(turn)
                continue
            turn.is_held = True
            self._record(turn)
            if turn.asker is not None:
                self._answer(*turn.asker, True)
                turn.asker = None

    def _let_go(self, turn: _Turn) -> None:
        if turn.is_wanted:
            turn.is_wanted = False
            if self._lives(turn.graph):
                self._record(turn, is_wanted=False)
            self._unwanted[turn] = None
            self.review()

    def _lives(self, g: Graph | None) -> bool:
        if g is None or self._core.graphs.get(g.id) is not g:
            return False
        return not g.running or g.tally.outputs_left > 0 or not (g.reported or g.closed)

    def _may_yet_write(self, turn: _Turn, g: Graph) -> bool:
        """Whether a run that no fence can stop may be on a worker that has not heard of the end."""
        if not (g.running and g.tally.outputs_left):
            return False
        granted = any(g.holder[task] in self._core.workers for task in g.attempts.granted)
        return turn.entry.has_unfenced or granted or bool(g.repairs.stopping)

    def _end(self, turn: _Turn) -> None:
        del self._turns[turn.entry.name]
        for rival in turn.rivals:
            rival.rivals.remove(turn)
        if turn.is_held:
            self._inbox.note(TurnEnded(turn.entry.name))
        if turn.asker is not None:
            self._answer(*turn.asker, False)
        if turn.rivals:
            self._grant()

    def _record(self, turn: _Turn, **changes: bool) -> None:
        turn.entry = replace(turn.entry, **changes)
        self._inbox.note(turn.entry)

    def _answer(self, client: Party, request: int, is_held: bool) -> None:
        """Once what has been noted is durable."""

        def send() -> None:
            answer = Answer(request, TurnView(is_held, self._cluster))
            client.send([*client.news_of(self._state.mark), answer])

        def when_logged() -> None:
            self._state.hold()
            self._state.in_turn(send)

        self._inbox.post(when_logged)
