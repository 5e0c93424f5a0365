"""What each event does to the whole system.

Streams are queues, and any event that is possible may be the next. Events take no time. The clock
moves only for a fault, or when nothing else can happen, and then in whole ticks.

A crash is in two parts. First the log *stalls*, which fixes the state that will be restored. Then,
at any moment before the core next asks for a ``Sync``, the scheduler crashes.
"""

from array import array
from collections.abc import Callable
from itertools import chain
from typing import Any, Final

from tidegraph.core.scheduler.tuning import SILENT_TICKS
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id
from tidegraph.sim.explore import processes
from tidegraph.sim.explore.models import Fault, Model
from tidegraph.sim.explore.processes import Frame, WorkerStep, frame
from tidegraph.sim.explore.promises import check_answer, is_justified
from tidegraph.sim.explore.state import Client, History, Host, Log, State, collect
from tidegraph.sim.model.timeline import check
from tidegraph.sim.scenario.graphs import Sketch

_CLIENT: Final = 1
_GRAPH: Final = graph_id(_CLIENT, 1)
_PAUSE_TICKS: Final = 4  # enough for a worker to forget its reports
_SILENCE_TICKS: Final = SILENT_TICKS + 2  # enough for the scheduler to do without it
_LATEST: Final = 60.0  # for all the faults of a model, and the wait after them


Event = tuple[Callable[..., None], *tuple[Any, ...]]  # a method of ``System``, and its arguments


class RedundantError(Exception):
    """The log cannot stall past a ``Sync``. The same events are explored with a later stall."""


class System:
    def __init__(self, model: Model) -> None:
        self.model = model
        self.plan = Sketch("graph", [x.strip() for x in model.graph.strip().split("\n")], {}).plan
        self.settings = io.SchedulerSettings(
            slice_size=model.slice_size, checkpoint_seconds=0.0, durable=True
        )
        self.narrate: Callable[[str, Frame], None] | None = None
        self._nothing = frame()
        self._close = frame(io.FromClient(_CLIENT, [jobs.Close(_GRAPH)]))
        self._rejoins = [frame(io.ClientRejoined(_CLIENT, x)) for x in ([_GRAPH], [])]
        self._restarted = frame(io.Restarted(self.settings))

        scheduler = processes.new_scheduler(self.settings)
        self._load(State(0.0, model.faults, scheduler, None, (), Client(), History()))
        for _ in range(model.workers):
            self._join()
        self._step(frame(io.ClientJoined(_CLIENT, "u")))
        self._submit()
        self.initial = self._save()

    def _submit(self) -> None:
        plan, tasks = self.plan, len(self.plan.inputs)
        submit = jobs.Submit(_GRAPH, tasks, plan.edges, 2, keep_seconds=1e6 * self.model.detached)
        counts, edges = array("i", map(len, plan.inputs)), array("i", chain(*plan.inputs))
        groups = array("H", [task in plan.writes for task in range(tasks)])
        structure = jobs.Structure(_GRAPH, bytes(counts), bytes(groups), plan.flags(), bytes(edges))
        self._send(frame(io.FromClient(_CLIENT, [submit, structure])))
        self._send(frame(io.RecipesSpooled(_GRAPH, tasks)))

    def _load(self, state: State) -> None:
        self.now, self.faults, self.scheduler, self.stalled = state[:4]
        self.hosts, self.client, self.history = list(state.hosts), state.client, state.history

    def _save(self) -> State:
        hosts, client, history = tuple(self.hosts), self.client, self.history
        return State(self.now, self.faults, self.scheduler, self.stalled, hosts, client, history)

    def after(self, state: State, event: Event) -> State:
        self._load(state)
        event[0](self, *event[1:])
        return self._save()

    # The scheduler.

    def scheduler_goes_on(self) -> None:
        self._step(self._nothing)

    def scheduler_hears(self, n: int) -> None:
        host = self.hosts[n - 1]
        self.hosts[n - 1] = Host(*host[:4], host.up[1:])
        self._step(host.up[0], n)

    def scheduler_hears_client(self) -> None:
        first, *rest = self.client.unsent
        self.client = self.client._replace(unsent=tuple(rest))
        self._step(first)

    def death_is_noticed(self, n: int) -> None:
        self._step(frame(io.WorkerExited(n)))

    def _step(self, given: Frame, sender: int = 0) -> None:
        if self.narrate:
            self.narrate(f"scheduler < w{sender}" if sender else "scheduler <", given)
        step = processes.step_scheduler(self.scheduler, self.now, given, sender)
        if step.syncs and self.stalled:
            raise RedundantError
        self.scheduler = step.scheduler
        for names in step.assigned:
            check(names[0] > self.history.last_assignment, "a number is used again:", names[0])
            self.history = self.history._replace(last_assignment=names[-1])
        if step.grants:
            self.history = self.history._replace(granted=True)
        for n in step.dismissed:
            worker = self.hosts[n - 1].worker
            check(not worker or worker.lease_until <= self.now, "dismissed within its lease:", n)
            self.hosts[n - 1] = Host(worker, linked=False)
        if news := tuple(x for x in step.to_client if type(x.items[0]) is not jobs.Admitted):
            self.client = self.client._replace(unread=self.client.unread + news)
        prompt = []
        for n, messages in step.to_workers:
            worker, linked, away, down, up = self.hosts[n - 1]
            check(not away, "a message for a worker that has not rejoined:", messages.items)
            if worker is None:
                continue
            if _is_ping(messages):  # which replaces any other, and is answered at once if it can be
                down = tuple(x for x in down if not _is_ping(x))
                prompt += [n] if linked and not (down or up) else []
            self.hosts[n - 1] = Host(worker, linked, away, (*down, messages), up)
        for n in prompt:
            self.worker_hears(n)
            self.scheduler_hears(n)

    # Workers.

    def worker_hears(self, n: int) -> None:
        worker, linked, away, down, up = self.hosts[n - 1]
        self.hosts[n - 1] = Host(worker, linked, away, down[1:], up)
        if self.narrate:
            self.narrate(f"w{n} <", down[0])
        self._apply(n, processes.hear(worker, self.now, down[0]))

    def worker_rejoins(self, n: int) -> None:
        worker = self.hosts[n - 1].worker
        if n in self.scheduler.workers:
            self.hosts[n - 1] = Host(worker)
            self._apply(n, processes.rejoin(worker, self.now))
        else:
            self.hosts[n - 1] = Host(None)

    def run_finishes(self, n: int, draw: int) -> None:
        """A random task draws any value that has been drawn before, or a new one."""
        step = processes.finish_run(self.hosts[n - 1].worker, self.now, draw)
        if step.made and step.made.task in self.plan.random and draw == self.history.draws:
            self.history = self.history._replace(draws=draw + 1)
        self._apply(n, step)

    def executor_dies(self, n: int) -> None:
        self._apply(n, processes.lose_executor(self.hosts[n - 1].worker, self.now))

    def fetch_ends(self, n: int, fetch: processes.Fetch) -> None:
        peer = self.hosts[fetch.peer - 1].worker
        found = peer and tuple(item for item in peer.store if item[0] in fetch.values)
        self._apply(
            n, processes.finish_fetch(self.hosts[n - 1].worker, self.now, fetch.name, found)
        )

    def link_returns(self, n: int) -> None:
        self.hosts[n - 1] = self.hosts[n - 1]._replace(linked=True)

    def _apply(self, n: int, step: WorkerStep) -> None:
        _, linked, away, down, up = self.hosts[n - 1]
        worker = step.worker
        if not (away or self.stalled or Fault.CRASH in self.faults):
            worker = processes.without_recent_reports(worker, self.now)
        self.hosts[n - 1] = Host(worker, linked, away, down, () if away else up + step.reports)
        for task in step.started:
            check(self.now < step.worker.lease_until, "a task starts with no lease:", task)
            if task in self.plan.at_most_once:
                check(task not in self.history.started, "an at_most_once task starts twice:", task)
                self.history = self.history._replace(started=self.history.started | {task})
        if step.made and step.made.task in self.plan.writes:
            others = (value for value in self.history.written if value.task != step.made.task)
            self.history = self.history._replace(written=frozenset([*others, step.made]))
            if self.client.answer is not None:
                check_answer(self.plan, self.client.answer, self.history.written)

    # The client.

    def client_hears(self) -> None:
        (news,), client = self.client.unread[0].items, self.client
        if self.narrate:
            self.narrate("client <", client.unread[0])
        self.client = client._replace(unread=client.unread[1:])
        if client.closed or client.answer is not None:
            return
        if isinstance(news, jobs.GraphFailed):
            justified = is_justified(self.model, self.plan, self._save(), news)
            check(justified, "an unjustified failure:", news)
            self.client = self.client._replace(failed=True)
            self.client_closes()
        elif news.request != client.request:
            return
        elif (answer := collect(news, self.hosts)) is None:
            self.client = self.client._replace(thwarted=True)
            self._locate()
        else:
            check_answer(self.plan, answer, self.history.written)
            self.client = self.client._replace(answer=answer)

    def client_closes(self) -> None:
        self.client = self.client._replace(closed=True)
        self._send(self._close)

    def _locate(self) -> None:
        self.client = self.client._replace(answer=None, request=self.client.request + 1)
        self._send(frame(io.FromClient(_CLIENT, [jobs.Locate(_GRAPH, self.client.request)])))

    def _send(self, messages: Frame) -> None:
        self.client = self.client._replace(unsent=(*self.client.unsent, messages))
        if self.stalled:
            self.stalled = Log(self.stalled.scheduler, (*self.stalled.unsent, messages))

    # Time.

    def wait(self) -> None:
        check(self.now < _LATEST, "stuck: nothing happens, however long we wait")
        self._pass(1)

    def _pass(self, ticks: int) -> None:
        """Runs and fetches take this long. Messages on sound links do not."""
        for _ in range(ticks):
            self._tick()
            while event := self._next_delivery():
                event[0](self, *event[1:])

    def _tick(self) -> None:
        self.now += 1.0
        for n, host in enumerate(self.hosts, 1):
            if host.worker and host.worker.wake_at <= self.now:
                self._apply(n, processes.hear(host.worker, self.now, self._nothing))
        self.scheduler_goes_on()

    def _next_delivery(self) -> Event | None:
        for n, host in enumerate(self.hosts, 1):
            if host.linked and (host.down or host.up):
                return System.worker_hears if host.down else System.scheduler_hears, n
        return (System.scheduler_goes_on,) if self.scheduler.wake_at <= self.now else None

    # Faults.

    def _spend(self, fault: Fault) -> None:
        index = self.faults.index(fault)
        self.faults = self.faults[:index] + self.faults[index + 1 :]

    def worker_dies(self, n: int) -> None:
        """What it has sent may or may not arrive before the death is noticed."""
        self._spend(Fault.DEATH)
        host = self.hosts[n - 1]
        self.hosts[n - 1] = Host(None, up=host.up if host.linked else ())

    def executor_segfaults(self, n: int) -> None:
        self._spend(Fault.SEGFAULT)
        self.executor_dies(n)

    def fetch_fails(self, n: int) -> None:
        self._spend(Fault.REFUSAL)
        for _ in ("directly", "relayed"):
            if (worker := self.hosts[n - 1].worker) and worker.fetches:
                self._apply(
                    n, processes.finish_fetch(worker, self.now, worker.fetches[0].name, None)
                )

    def worker_falls_silent(self, n: int) -> None:
        self._spend(Fault.SILENCE)
        self.hosts[n - 1] = self.hosts[n - 1]._replace(linked=False)
        self._pass(_SILENCE_TICKS)

    def silence_goes_on(self, n: int) -> None:
        """To the last tick of its lease; or else past that, with messages under way."""
        if n in self.scheduler.lapsed:
            self._tick()
        while n in self.scheduler.workers - self.scheduler.lapsed:
            self.wait()

    def seconds_pass(self) -> None:
        self._spend(Fault.PAUSE)
        self._pass(_PAUSE_TICKS)

    def worker_joins(self) -> None:
        self._spend(Fault.JOIN)
        self._join()

    def _join(self) -> None:
        n = len(self.hosts) + 1
        self.hosts.append(Host(processes.new_worker(self.plan, n)))
        peer = control.Peer(n, str(n), str(n))
        self._step(frame(io.WorkerJoined(peer, 1, processes.MEMORY_LIMIT, self.now)))

    def log_stalls(self) -> None:
        self._spend(Fault.CRASH)
        self.stalled = Log(self.scheduler, self.client.unsent)

    def scheduler_crashes(self) -> None:
        self._go_back()
        self._step(self._restarted)

    def scheduler_crashes_and_log_stalls(self) -> None:
        self._go_back()
        self.log_stalls()
        self._step(self._restarted)

    def _go_back(self) -> None:
        """The client sends again what the log has lost."""
        assert self.stalled
        (self.scheduler, unsent), self.stalled, client = self.stalled, None, self.client
        self.hosts = [
            Host(worker, linked, away=True) if worker else Host(None)
            for worker, linked, *_ in self.hosts
        ]
        again = tuple(x for x in unsent if x not in self._rejoins)
        self.client = client._replace(unsent=again, unread=())
        if not client.closed:
            self._locate()
        self._send(self._rejoins[client.closed])


def _is_ping(messages: Frame) -> bool:
    return type(messages.items[0]) is control.Ping
