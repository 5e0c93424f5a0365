"""Take what lasts out of a state of format 2: its users, and its detached jobs that have ended.

Everything is read by the names and positions that it had then, and never by today's classes. So
nothing here may follow a change to the core or the protocol, other than in what it builds.

The steps after the snapshot cannot be replayed without that core, but their stimuli can be read.
A job is known to have finished in them if every output was reported, and no task twice, since its
outputs then come from one run. Whatever is in doubt counts as unfinished, and the state is refused.
"""

import logging
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Final

import msgspec
from msgspec.msgpack import decode

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.safety.inheriting import EndedJob, Legacy, inherit
from tidegraph.eventlog.frames import FrameReader
from tidegraph.net.auth.credentials import Principal
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.protocol.wire import BlobPiece, Uploaded
from tidegraph.runtime.scheduler.state import files
from tidegraph.runtime.scheduler.state.folder import StateError
from tidegraph.runtime.scheduler.state.ledger import GraphEntry, Ledger

logger = logging.getLogger(__name__)

# As they were then.
_OUTPUT: Final = 1
_DONE, _ABSENT = 7, 8
_RAISED: Final = 1
_SKIPPED_ASSIGNMENTS: Final = 1 << 28  # by a restart, and far more than a log can have used

_MOST_NAMED: Final = 5


@dataclass
class _Graph:
    """One that somebody may still want."""

    job: EndedJob
    client: int = 0
    has_ended: bool = False
    may_retry: bool = True
    is_in_doubt: bool = False
    flags: bytearray = field(default_factory=bytearray)
    unreported: set[int] = field(default_factory=set)
    output_count: int = 0
    uploaded: set[int] = field(default_factory=set)  # assignments


def read(
    state: Path, old: Any, encoded_ledger: bytes, steps: Iterable[files.Step]
) -> tuple[SchedulerCore, Ledger]:
    """``old`` is an inert core. Raises ``StateError`` if it has anything else to lose."""
    reading = _Reading(old, decode(encoded_ledger))
    is_clean = True
    for step in steps:
        reading.follow(step)
        is_clean = False
    ledger, legacy, graphs = reading.ledger, reading.legacy, reading.graphs
    if unfinished := [n for n, g in graphs.items() if not g.has_ended]:
        names = ", ".join(format_job_id(ledger.origin, n) for n in unfinished[:_MOST_NAMED])
        raise StateError(
            f"cannot upgrade the state in {state.parent}: {len(unfinished)} of its graphs "
            f"{'are' if is_clean else 'may be'} unfinished, or held only by workers ({names}). "
            "Nothing has been changed. Run the release that wrote it until those are done, "
            "cancelled or closed, stop it with SIGTERM, and then start this one"
        )
    legacy.jobs = [g.job for g in graphs.values()]
    ledger.graphs = {n: ledger.graphs[n] for n in graphs}
    lease = old.settings.arguments[0]
    inherit(core := SchedulerCore(SchedulerSettings(lease=lease, durable=True)), legacy)
    return core, ledger


class _Reading:
    def __init__(self, old: Any, ledger: dict[str, Any]) -> None:
        self.ledger = Ledger(ledger["origin"], ledger["steps"], last_client=ledger["last_client"])
        for entry in ledger["graphs"].values():
            self._enter(entry)
        busy = {name: user.busy_micros for name, user in old.users.items()}
        last_assignment = old.last_assignment + _SKIPPED_ASSIGNMENTS
        self.legacy = Legacy(old.now, last_assignment, len(old.responsive) - 1, busy, [])
        self._users = {n: client.user.name for n, client in old.clients.items()}
        self.graphs = {n: _graph_of(g, old.now) for n, g in old.graphs.items() if not g.closed}
        for n, record in old.detached.items():
            if record.failure is not None:
                job = EndedJob(n, record.user.name, record.expires, _failure_of(record.failure))
                self.graphs[n] = _Graph(job, has_ended=True)
            elif n in self.graphs:
                self.graphs[n].job.expires = record.expires

    def follow(self, step: files.Step) -> None:
        self.legacy.now = step.stimuli.time
        self.ledger.steps[step.epoch] = self.ledger.steps.get(step.epoch, 0) + 1
        for note in step.notes:
            match decode(note.payload):
                case entries if note.time == files.ENTRIES:
                    for entry in entries:
                        self._enter(entry)
                case ["Uploaded", graph, assignments, _] if graph in self.graphs:
                    self.graphs[graph].uploaded.update(assignments)
        for stimulus in decode(step.stimuli.payload):
            self._notice(stimulus)

    def _enter(self, entry: list[Any]) -> None:
        match entry:
            case ["GraphEntry", graph, tasks, owner, user, epoch, whole, _, filed]:
                owner = msgspec.convert(owner, Principal)
                kept = GraphEntry(graph, tasks, owner, user, epoch=epoch, whole=whole, filed=filed)
                self.ledger.graphs[graph] = kept
            case ["Unsaved", graph] if graph in self.ledger.graphs:
                self.ledger.graphs[graph].whole = False
            case ["ClientEntry", client, *_]:
                self.ledger.last_client = client

    def _notice(self, stimulus: list[Any]) -> None:
        match stimulus:
            case ["FromWorker", _, messages]:
                for message in messages:
                    self._hear_worker(message)
            case ["FromClient", client, messages] if client in self._users:
                for message in messages:
                    self._hear_client(client, message)
            case ["ClientJoined", client, user, *_]:
                self._users[client] = user
                self.legacy.busy_micros.setdefault(user, 0)
            case ["ClientLeft", client]:
                self._users.pop(client, None)
                for n, g in list(self.graphs.items()):
                    if g.client == client and not (g.has_ended or g.job.keep_seconds):
                        del self.graphs[n]
            case ["WorkerJoined", *_]:
                self.legacy.last_worker += 1
            case ["Restarted", _]:
                self.legacy.last_assignment += _SKIPPED_ASSIGNMENTS
            case ["Shelved", graph, _, place, _] if place and graph in self.graphs:
                self.graphs[graph].job.place = place
                self._end_if_done(self.graphs[graph])
            case ["CancelRequested", graph, _] if graph in self.graphs:
                self._end(self.graphs[graph], GraphFailed(graph, Ending.CANCELLED))
            case ["ShelfDamaged" | "SpoolFailed", graph, *_] if graph in self.graphs:
                self.graphs[graph].has_ended, self.graphs[graph].is_in_doubt = False, True

    def _hear_client(self, client: int, message: list[Any]) -> None:
        user, now, g = self._users[client], self.legacy.now, self.graphs.get(message[1])
        match message:
            case ["Submit", graph, tasks, _, _, _, retries, task_retries, _, _, keep, *_]:
                job = EndedJob(graph, user, now, None, tasks, keep, submitted_at=now)
                self.graphs[graph] = _Graph(job, client, may_retry=bool(retries or task_retries))
            case ["Structure", _, _, _, flags, *_] if g and g.client == client:
                g.unreported.update(range(len(g.flags), len(g.flags) + len(flags)))
                g.flags += flags
                g.output_count += sum(flag & _OUTPUT for flag in flags)
            case ["Attach" | "Locate", *_] if g and g.job.user == user:
                g.client, g.job.expires = client, max(g.job.expires, now + g.job.keep_seconds)
            case ["Close", graph] if g and g.client == client:
                del self.graphs[graph]

    def _hear_worker(self, message: list[Any]) -> None:
        match message:
            case ["Inventory", _, _, _, _, reports, _]:
                for report in reports:
                    self._hear_worker(report)
            case ["Finished", graph, tasks, names, sizes, _, micros] if g := self._running(graph):
                g.job.busy_micros += sum(micros)
                self.legacy.busy_micros[g.job.user] += sum(micros)
                g.is_in_doubt |= not g.unreported.issuperset(tasks)
                for task, name, size in zip(tasks, names, sizes, strict=True):
                    if task in g.unreported and g.flags[task] & _OUTPUT:
                        g.job.outputs[task] = name, size
                        if size and name not in g.uploaded:
                            g.job.shelved.add(task)
                g.unreported.difference_update(tasks)
                self._end_if_done(g)
            case ["Failed", graph, [task], [name], how, _] if g := self._running(graph):
                is_final = how == _RAISED and task in g.unreported and not g.may_retry
                if is_final and name in g.uploaded:
                    self._end(g, GraphFailed(graph, Ending.RAISED, task, name))
            case ["Finished", graph, tasks, *_] if g := self.graphs.get(graph):
                if g.job.failure and g.job.failure.task in g.unreported.intersection(tasks):
                    g.has_ended, g.is_in_doubt = False, True  # either run may have been superseded

    def _running(self, graph: int) -> _Graph | None:
        g = self.graphs.get(graph)
        return None if g is None or g.has_ended or g.is_in_doubt else g

    def _end_if_done(self, g: _Graph) -> None:
        is_made = len(g.flags) == g.job.tasks and len(g.job.outputs) == g.output_count
        if is_made and not g.is_in_doubt and (g.job.place or not g.job.shelved):
            self._end(g)

    def _end(self, g: _Graph, failure: GraphFailed | None = None) -> None:
        if g.job.keep_seconds:
            g.has_ended, g.job.failure = True, g.job.failure or failure
            g.job.expires = self.legacy.now + g.job.keep_seconds
        elif failure and not g.has_ended:
            del self.graphs[g.job.graph]


def _graph_of(g: Any, now: float) -> _Graph:
    _, tasks, _, _, _, retries, task_retries, _, _, keep, *_ = g.submit.arguments
    states = bytes(*g.state.arguments)
    made = [task for task in g.outputs if states[task] == _DONE]
    job = EndedJob(g.id, g.user.name, now + keep, None, tasks, keep, g.submitted_at)
    job.busy_micros, job.place = g.tally.busy_micros, g.shelf.place
    job.outputs = {task: (g.assignment[task], g.size[task]) for task in made}
    job.shelved = {task for task in made if g.holder[task]} | g.shelf.alone
    if g.shelf.saved:
        return _Graph(job, g.client, has_ended=True)
    left = {task for task, state in enumerate(states) if state not in (_DONE, _ABSENT)}
    in_doubt = bool(g.repairs.rollback or g.failure) or any(g.fingerprint[task] for task in left)
    may_retry = bool(retries or task_retries)
    return _Graph(job, g.client, False, may_retry, in_doubt, g.flags, left, len(g.outputs))


def _failure_of(old: Any) -> GraphFailed:
    graph, ending, task, assignment, amount, cause = old.arguments
    cause = cause and _failure_of(cause)
    return GraphFailed(graph, Ending(*ending.arguments), task, assignment, amount, cause=cause)


def user_data(
    state: Path, ledger: Ledger, logs: list[files.LogFile]
) -> Iterator[tuple[GraphEntry, list[BlobPiece | Uploaded]]]:
    """What a collector needs of each job. One whose data is damaged is no longer ``whole``."""
    logged = files.logged_data(state, ledger, logs)
    for graph in ledger.graphs.values():
        filed = {files.user_data_path(state, graph.id, n): k for n, k in graph.filed.items()}
        graph.filed = {}
        if graph.whole and all(map(files.is_intact, filed, filed.values())):
            payloads = (frame.payload for path in filed for frame in FrameReader(path))
            yield graph, [*_collectable(payloads), *_collectable(logged.get(graph.id, ()))]
        else:
            logger.error("the saved data of graph %d is damaged", graph.id)
            graph.whole = False
            yield graph, []


def _collectable(payloads: Iterable[bytes]) -> Iterator[BlobPiece | Uploaded]:
    for payload in payloads:
        match decode(payload):
            case ["BlobPiece", graph, blob, offset, size, data, key_names]:
                yield BlobPiece(graph, blob, offset, size, data, key_names)
            case ["Uploaded", graph, assignments, values]:
                yield Uploaded(graph, assignments, values)
