"""Drive ``core.turns``: tell it of clients, graphs and workers, and save and send what it decides.

A graph names its turn in its ``Description``. Runs that are assigned once the turn is over, to make
a lost value again, are *late*, and may change nothing.

A suspended graph's turn ends, and a retry asks for one of the same name. If any other turn at its
targets comes between, the graph is given up.

After a restart a graph stands still until its client returns. If that takes long, and another turn
is waiting, it is cancelled.

Turns that are held are part of the state. Those that wait are asked for again after a restart.
Each request is taken up once the scheduler's core has seen all that came before it.
"""

import asyncio
import hashlib
import math
from collections.abc import Iterable
from functools import partial
from typing import Final

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.turns import TurnQueue
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.sockets import is_loopback, split_address
from tidegraph.protocol.names import client_of
from tidegraph.protocol.scheduler_io import CancelRequested
from tidegraph.protocol.targets import MOST_TARGETS
from tidegraph.protocol.turns import Caution, TurnEntry, Writer
from tidegraph.protocol.wire import (
    Answer,
    AskRelease,
    AskTurn,
    AskTurnHeld,
    EndTurn,
    TurnView,
    WorkerHello,
)
from tidegraph.runtime.scheduler.inbox import Inbox
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.sessions.probe import Pace, Probe
from tidegraph.runtime.scheduler.state.ledger import Ledger
from tidegraph.runtime.scheduler.state.writer import NoState
from tidegraph.runtime.scheduler.storage.graphs import GraphData, Graphs

_LONGEST_NAMES: Final = 500
_MOST_TURNS: Final = 10_000  # of one client
_MOST_HASHES: Final = 50 * MOST_TARGETS  # likewise
_VIGIL_SECONDS: Final = 24 * 3600.0  # for which a silent worker's port is watched


class Turns:
    def __init__(
        self,
        cluster: ClusterFile,
        origin: int,
        lease: float,
        core: SchedulerCore,
        inbox: Inbox,
        state: NoState,
        graphs: Graphs,
    ) -> None:
        self.heard: set[int] = set()  # workers, since the last tick
        secret = cluster.credential.key + str(origin).encode()
        self._cluster = hashlib.blake2b(secret, digest_size=8, person=b"turns").hexdigest()
        self._file, self._origin = cluster, origin
        self._core, self._inbox, self._state, self._graphs = core, inbox, state, graphs
        self._queue = TurnQueue(lease)
        self._askers: dict[str, tuple[Party, int]] = {}  # who waits to hear, and their request
        self._bound: dict[str, Graph] = {}  # kept when the core drops one, to see how it ended
        self._names: dict[int, str] = {}  # of those, by graph
        self._writers: dict[int, Writer] = {}  # the workers that have sessions
        self._vigils: dict[Writer, asyncio.Task[None]] = {}
        self._unattended: set[str] = (
            set()
        )  # their graphs have awaited their clients since a restart

    def restore(self, ledger: Ledger) -> None:
        queue = self._queue
        self._writers = {n: _writer(n, worker.hello) for n, worker in ledger.workers.items()}
        for doubt in ledger.doubts.values():
            queue.doubts.restore(doubt)
        for writer in {x for _, x in queue.doubts.writers() if x.worker} - {
            *self._writers.values()
        }:
            # Off this machine, a firewall may refuse for a living worker.
            since = 0.0 if is_loopback(split_address(writer.place)[0]) else math.inf
            about = writer.place, self._file.worker_ticket(), Identity(self._origin, writer.worker)
            self._watch(writer, Probe(*about, bool, Pace(), since))
        for entry in (entries := list(ledger.turns.values())):
            queue.restore(entry)
        for data in self._graphs:
            turn = queue.turns.get(data.description.turn if data.description else "")
            self.bind(data, turn.entry.client if turn and self._was_suspended(data) else 0)
        for entry in entries:
            g, exposure = self._bound.get(entry.name), entry.exposure
            for number, writer in self._writers.items() if entry.has_graph else ():
                if g is None or number in g.loads:  # nobody knows what was taken from it
                    risk = exposure.of_granted if g is None else exposure.of_runs
                    queue.taken_from(entry.name, writer, risk)
            if g is None and entry.has_graph:  # nor how that ended
                queue.graph_ended(entry.name, may_yet_write=True)
            if not entry.is_wanted or entry.client not in self._core.clients:
                queue.abandon(entry.name)
        self._unattended = set(self._bound)
        self.review()

    def close(self) -> None:
        for vigil in self._vigils.values():
            vigil.cancel()

    # Clients.

    def ask(self, client: Party, query: AskTurn | EndTurn | AskTurnHeld) -> None:
        name, turn = query.turn, self._queue.turns.get(query.turn)
        risk = query.risk if isinstance(query, AskTurnHeld) else None
        if turn is not None and turn.entry.client == client.id:
            self._queue.renew(name, risk)
        if isinstance(query, AskTurnHeld):
            view = TurnView(turn is not None and turn.is_held, self._cluster)
            if risk:
                self._answer(client, query.request, view)
            else:
                client.send([Answer(query.request, view)])
        elif isinstance(query, EndTurn):
            if self._is_own(client, name):
                self._queue.let_go(name)
                self.review()
            # It is asked again of a successor, unless it has been answered.
            answer = partial(client.send, [Answer(query.request)])
            self._inbox.post(partial(self._state.once_synced, answer))
        elif turn is not None and turn.entry.client != client.id:
            client.send([Answer(query.request, error="that turn is another client's")])
        elif turn is None and (refusal := self._refusal(client, query)):
            client.send([Answer(query.request, error=refusal)])
        elif not client.over:
            asked = query.caller, query.targets, query.has_unfenced, query.exposure
            entry = TurnEntry(name, client.id, client.welcome.user, *asked)
            if turn is None:
                self._queue.add(entry, query.within)
                self._carry_out()  # what its turn ends must be saved before it is answered
            if (view := self._view(entry)).is_held or view.caution.silent or not query.waits:
                self._answer(client, query.request, view)
            else:
                self._askers[name] = client, query.request
        self._carry_out()

    def release(self, client: Party, query: AskRelease) -> None:
        """Only somebody who may see every write that it has left in doubt can vouch for it."""
        writers = list(self._queue.doubts.writers())
        own = {writer: None for turn, writer in writers if client.principal.may_watch(turn.user)}
        others = {x.name for turn, x in writers if not client.principal.may_watch(turn.user)}
        if unknown := set(query.writers) - {writer.name for writer in own}:
            error = f"{min(unknown)} has left none of your writes in doubt"
        elif shared := others.intersection(query.writers):
            error = f"only an administrator may release {min(shared)}, which wrote for others too"
        else:
            for name in set(query.writers):
                self._queue.release(name)
            view = TurnView(False, self._cluster, Caution(silent=tuple(own)))
            self._answer(client, query.request, view)
            return
        client.send([Answer(query.request, error=error)])

    def client_left(self, client: int) -> None:
        for name, turn in list(self._queue.turns.items()):
            if turn.entry.client == client:
                self._queue.abandon(name)
        self.review()

    def _is_own(self, client: Party, name: str) -> bool:
        """A call that was paused may come back in a new session."""
        if (turn := self._queue.turns.get(name)) is not None:
            return turn.entry.client == client.id
        doubted = {entry.user for entry, _ in self._queue.doubts.writers() if entry.name == name}
        return client.welcome.user in doubted

    def _refusal(self, client: Party, query: AskTurn) -> str:
        own = [x.entry for x in self._queue.turns.values() if x.entry.client == client.id]
        names = query.turn + query.caller.name + query.caller.host + query.caller.place
        hashes = max(len(query.targets), len(query.exposure.targets))
        if len(names) > _LONGEST_NAMES or hashes > MOST_TARGETS:
            return "a turn is too large"
        if query.caller.worker or not query.caller.name.startswith("call-"):
            return "a client cannot write as a worker"
        held = sum(len(entry.targets) + len(entry.exposure.targets) for entry in own)
        if len(own) >= _MOST_TURNS or held > _MOST_HASHES:
            return "this client has too many writes under way"
        return ""

    # Graphs.

    def may_retry(self, client: int, data: GraphData) -> bool:
        """If the graph writes, this client must have its turn again."""
        if data.description is None or not (name := data.description.turn):
            return True
        turn = self._queue.turns.get(name)
        if not (turn and turn.is_held and turn.is_wanted and turn.entry.client == client):
            return False
        self._queue.renew(name)
        return data.description.targets is not None and not turn.entry.has_graph

    def _was_suspended(self, data: GraphData) -> bool:
        return (g := self._core.graphs.get(data.id)) is not None and g.setback.count > 0

    def bind(self, data: GraphData, retrier: int = 0) -> None:
        """The graph is described, or retried. If its turn is over already, it may write nothing."""
        if data.description is None or not (name := data.description.turn):
            return
        turn, graph = self._queue.turns.get(name), self._core.graphs.get(data.id)
        if graph is not None and graph.setback.report and not (turn and turn.is_running):
            return
        is_used = name in self._bound or (turn and turn.entry.has_graph and not turn.is_running)
        client = retrier or client_of(data.id)
        if is_used or not (turn and turn.is_held and turn.entry.client == client):
            data.late = True
        elif graph is not None:
            self._bound[name], self._names[graph.id] = graph, name
            self._queue.graph_began(name)
            self._carry_out()

    def stepped(self) -> None:
        """After each step, so that no run of a finished graph is assigned that is not late."""
        core, names = self._core, self._names
        if len(names) <= len(core.awake):
            self.review()
        else:  # the rest are dormant, and have not changed
            self._review(names[n] for n in sorted(names.keys() & {*core.awake, *core.settled}))

    def review(self) -> None:
        self._review(self._bound)

    def _review(self, names: Iterable[str]) -> None:
        for name in list(names):
            turn, g = self._queue.turns[name], self._bound[name]
            if self._is_gone(g) or not (turn.is_wanted or _is_unfinished(g)):
                if (data := self._graphs.get(g.id)) is not None:
                    data.late = g.setback.report is None
                del self._bound[name], self._names[g.id]
                self._survey(name, g)
                self._queue.graph_ended(name, may_yet_write=self._may_yet_write(turn.entry, g))
        self._carry_out()

    def tick(self, seconds: float) -> None:
        heard, self.heard = self.heard, set()
        self._inbox.post(partial(self._tick, seconds, heard))

    def _tick(self, seconds: float, heard: set[int]) -> None:
        for name, g in self._bound.items():
            self._survey(name, g)
        self._queue.tick(seconds, heard)
        self._unattended &= {name for name, g in self._bound.items() if g.unattended}
        for name in sorted(filter(self._queue.is_in_the_way, self._unattended)):
            # It may not go on instead, since its client may have cancelled it in the outage.
            if _is_unfinished(g := self._bound[name]) and not g.reported:
                self._inbox.post(CancelRequested(g.id))
        for writer in self._vigils.keys() - {writer for _, writer in self._queue.doubts.writers()}:
            self._vigils.pop(writer).cancel()
        self.review()

    def _survey(self, name: str, g: Graph) -> None:
        if not (exposure := self._queue.turns[name].entry.exposure).of_granted:
            return
        was_cut = self._is_gone(g) and g.tally.outputs_left  # which has cleared its loads
        risks = {n: exposure.of_runs for n, load in g.loads.items() if load.runs or was_cut}
        risks |= {g.holder[task]: exposure.of_granted for task in g.attempts.granted}
        if g.failure is not None:  # its runs may be left to finish, with no assignment
            risk = exposure.of_granted if g.attempts.granted else exposure.of_runs
            risks |= dict.fromkeys(g.repairs.stopping.values(), risk)
        busy = {self._writers[n]: risk for n, risk in risks.items() if risk and n in self._writers}
        self._queue.running_on(name, busy, self._core.workers)

    def _is_gone(self, g: Graph) -> bool:
        return self._core.graphs.get(g.id) is not g or g.setback.report is not None

    def _may_yet_write(self, turn: TurnEntry, g: Graph) -> bool:
        """Whether a run that no fence can stop may be on a worker that has not heard of the end."""
        if not (g.running and g.tally.outputs_left):
            return False
        granted = any(g.holder[task] in self._core.workers for task in g.attempts.granted)
        return turn.has_unfenced or granted or bool(g.repairs.stopping and not g.setback.report)

    # Workers.

    def worker_joined(self, number: int, hello: WorkerHello) -> None:
        """Whoever had its port before has ended, or has killed its executors and come back."""
        self._writers[number] = new = _writer(number, hello)
        for _, writer in self._queue.doubts.writers():
            if (writer.host, writer.place) == (new.host, new.place):
                self._queue.returned(writer.name)
        self._carry_out()

    def runs_cancelled(self, graph: int, worker: int) -> None:
        if (name := self._names.get(graph)) and worker in self._writers:
            risk = self._queue.turns[name].entry.exposure.of_runs
            self._queue.taken_from(name, self._writers[worker], risk)

    def worker_left(self, number: int, probe: Probe, *, is_dead: bool) -> None:
        """This closes the probe."""
        for name, g in self._bound.items():
            self._survey(name, g)
        self._queue.worker_left(writer := self._writers.pop(number), is_dead=is_dead)
        if any(writer == other for _, other in self._queue.doubts.writers()):
            self._watch(writer, probe)
        else:
            probe.close()
        self._carry_out()

    def _watch(self, writer: Writer, probe: Probe) -> None:
        async def await_death() -> None:
            waited = 0.0
            while waited < _VIGIL_SECONDS:
                if await probe.has_exited():
                    self._queue.returned(writer.name)
                    return
                await asyncio.sleep(pause := min(0.5 + waited / 20, 30.0))
                waited += pause

        self._vigils[writer] = vigil = asyncio.create_task(await_death())
        vigil.add_done_callback(lambda _: probe.close())

    # From the queue.

    def _carry_out(self) -> None:
        queue = self._queue
        self._save()
        while queue.ousted:
            g = self._bound.get(queue.ousted.pop())
            if g is not None and not g.fully_arrived:  # and never will, perhaps
                self._inbox.post(CancelRequested(g.id))
        while queue.decided:
            if (entry := queue.decided.pop(0)).name in queue.turns:
                self._end_overtaken(entry)
            if asker := self._askers.pop(entry.name, None):
                self._answer(*asker, self._view(entry))

    def _end_overtaken(self, granted: TurnEntry) -> None:
        for g in [g for g in self._core.awake.values() if g.setback.report]:
            own = data.description if (data := self._graphs.get(g.id)) else None
            targets = own.targets if own and own.turn != granted.name else None
            if targets and targets.meets(granted.targets):
                self._inbox.post(CancelRequested(g.id))

    def _save(self) -> None:
        for note in self._queue.notes:
            self._inbox.note(note)
        self._queue.notes.clear()

    def _view(self, entry: TurnEntry) -> TurnView:
        if (turn := self._queue.turns.get(entry.name)) is not None and not turn.is_held:
            return TurnView(False, self._cluster)
        return TurnView(turn is not None, self._cluster, self._queue.doubts.caution(entry.exposure))

    def _answer(self, client: Party, request: int, view: TurnView) -> None:
        """Once what has been decided is durable."""

        def send() -> None:
            client.send([*client.news_of(self._state.mark), Answer(request, view)])

        def when_logged() -> None:
            self._state.hold()
            self._state.in_turn(send)

        self._save()
        self._inbox.post(when_logged)


def _is_unfinished(g: Graph) -> bool:
    return not g.running or g.tally.outputs_left > 0 or not (g.reported or g.closed)


def _writer(number: int, hello: WorkerHello) -> Writer:
    return Writer(f"worker-{number}", hello.host, hello.address, number)
