"""One slot: the executor that it holds, the batches sent to it, and the news that comes back."""

import asyncio
import logging
import math
import os
import signal
import sys
from collections.abc import Callable, Iterable
from itertools import chain
from typing import Any, Final

import msgspec

from tidegraph.errors import UnusableEnvironment
from tidegraph.protocol.names import NONE_SIZE, client_of
from tidegraph.protocol.worker_io import (
    UNIT_SECONDS,
    DrainRequested,
    Execute,
    Executed,
    ExecutorDied,
    Overran,
    WantsLeave,
    WorkerStimulus,
)
from tidegraph.runtime.executor.journal import (
    DATA_AT,
    MAPPED,
    MOST_RUNS,
    PASSED_ON,
    ROW_WORDS,
    RUNNING,
    STOPPING,
    UNWANTED,
    clock,
)
from tidegraph.runtime.executor.messages import USUAL, Batch, Raised, Variant
from tidegraph.runtime.worker.executors import NO_CLIENT, Executor, ExecutorPool
from tidegraph.runtime.worker.store import Store
from tidegraph.values import encode_failure, segments
from tidegraph.values.segments import LARGE, Spare, Stored, is_filled

logger = logging.getLogger(__name__)

_HARVEST_SECONDS: Final = 0.01
_BULKY_HARVEST_SECONDS: Final = 0.04
_UNIT_HARVEST_SECONDS: Final = 0.1  # between later ones
_LONGEST_TICK: Final = 0.5  # a longer gap means that this machine was frozen
_STUCK_SECONDS: Final = 10.0  # with a batch, and neither running it nor saying that it has ended
_ENTERING_SECONDS: Final = 120.0  # for an analyst's Python to start, perhaps from slow storage
_BRIEF_PAUSE_SECONDS: Final = 2.0
_EXIT_SECONDS: Final = 0.5
_MOST_LINGERING: Final = 32
_WATCH_SECONDS: Final = 0.02
_LONGEST_NONE: Final = 64
_CRAMPED: Final = 3  # divides the workspace while values are on disk, since it would displace more
_SPARES: Final = 8  # or twice as many, for a bulky batch
_RESTART_SECONDS: Final = 0.5
_MOST_FALSE_STARTS: Final = 10
_DRAIN_SECONDS: Final = 30.0
_MOST_MICROS: Final = 1 << 42  # seven weeks: the scheduler distrusts a worker that claims far more


class _Out:
    """A batch that has been sent. Runs before ``reported`` and from ``allowed`` are settled."""

    __slots__ = (
        "age",
        "allowed",
        "assignments",
        "current",
        "end",
        "forged",
        "graph",
        "hung",
        "inner",
        "lapsed",
        "progress",
        "reported",
        "sent_at",
        "spares",
        "stuck",
        "timed",
        "timeouts",
        "unit_at",
    )

    def __init__(self, execute: Execute, spares: list[Spare]) -> None:
        self.assignments = assignments = execute.assignments
        self.graph, self.timeouts = execute.graph, execute.timeouts
        self.inner, self.unit_at = execute.inner, execute.unit_at
        self.current = -1  # the run that was in progress at the last harvest
        self.sent_at = clock()
        self.timed = -1  # the run that was in progress at the last tick
        self.age = 0.0  # and the seconds that count against its timeout
        self.spares = spares
        self.reported = 0
        self.allowed = len(assignments)
        self.end = DATA_AT
        self.forged = False  # a task has written nonsense in the journal
        self.hung = False
        self.lapsed = False  # the lease has run out meanwhile
        self.progress = (
            -1,
            -1,
        )  # the runs that it had finished, and the bytes read, at the last tick
        self.stuck = 0.0  # seconds since that changed, with no run under way


class Slot:
    def __init__(
        self,
        index: int,
        store: Store,
        pool: ExecutorPool,
        post: Callable[[WorkerStimulus], None],
        workspace: int = 0,
        growing: Callable[[int, int, int, float], None] = lambda *_: None,
        extra: bool = False,
    ) -> None:
        """``workspace`` is how many bytes of inner values an executor may hold.

        ``growing`` is told this slot, a run whose memory grows, its bytes, and how many a second.
        Raises ``OSError`` if no executor starts, except that an ``extra`` slot tries again.
        """
        self._growing = growing
        self._watching = False
        self.generation = 0
        self._index = index
        self._store = store
        self._pool = pool
        self._post = post
        self._workspace = workspace
        self._loop = asyncio.get_running_loop()
        self._out: _Out | None = None
        self._harvest: asyncio.TimerHandle | None = None
        self._lease = self._ticked_at = 0.0
        self._false_starts = 0
        self._starting = 0.0  # seconds for which batches have waited for an executor's confinement
        self._ending = 0.0  # and since one was killed before that was done
        self._executor: Executor | None = None  # as it is while it restarts
        self._executor = self._take(NO_CLIENT) if extra else pool.take(NO_CLIENT, self)

    @property
    def serving(self) -> tuple[int, Variant]:
        executor = self._executor
        return (executor.client, executor.variant) if executor else (NO_CLIENT, USUAL)

    def execute(
        self,
        execute: Execute,
        recipes: dict[int, bytes],
        preamble: bytes,
        late: bool = False,
        submitted: float = math.inf,
        borrows: bool = False,
        variant: Variant = USUAL,
        owner: str = "",
        is_known: bool = False,
    ) -> None:
        executor = self._executor
        if execute.generation != self.generation or executor is None or executor.child.dying:
            return  # the core is about to hear that this generation is over
        assert self._out is None, "a slot runs one batch at a time"
        if not self._pool.has_folders() or self._pool.mounts.lacking:
            executor.child.kill()  # so the core takes the batch back
            return
        graph, assignments, inputs = execute.graph, execute.assignments, execute.inputs
        client = client_of(graph)
        is_suited = executor.client == client and executor.variant == variant
        if (executor.retired or not is_suited) and not (executor := self._take(client, variant)):
            return
        executor.open_graph(graph, preamble, owner)
        executor.handover.borrows = borrows
        wanted = set(chain.from_iterable(inputs))
        wanted.update(*execute.gathers.values())
        wanted.difference_update(assignments, execute.gathers, (0,))
        memory = self._store.memory
        most = 2 * _SPARES if execute.bulky else _SPARES
        spares = self._store.pool.lend(client, most, len(assignments))
        batch = Batch(
            graph,
            execute.tasks,
            assignments,
            list(map(recipes.__getitem__, assignments)),
            inputs,
            {value: memory[value] for value in wanted},  # type: ignore[misc]  # see ``Handover.pin``
            spares,
            execute.gathers,
            execute.inner,
            self._workspace // (_CRAMPED if self._store.has_spilled else 1),
            execute.bulky,
            late,
            submitted=submitted,
            retried=execute.retried,
            is_known=is_known,
            turn=execute.turn,
        )
        self._out = _Out(execute, spares)
        executor.journal.begin(min(len(assignments), MOST_RUNS))
        try:
            executor.send_batch(batch)
        except (msgspec.EncodeError, MemoryError) as error:
            logger.warning("A task cannot be given its inputs: %r", error)
            self._reject(self._out)
            return
        if not self._watching:
            self._watching = True
            self._loop.call_later(_WATCH_SECONDS, self._watch, 0, 0.0)
        if len(assignments) > 1:
            wait = _BULKY_HARVEST_SECONDS if execute.bulky else _HARVEST_SECONDS
            self._harvest = self._loop.call_later(execute.turn + wait, self._harvest_early)

    def kill(self, generation: int) -> None:
        if generation == self.generation and (executor := self._executor) is not None:
            executor.journal.run[STOPPING] = executor.journal.run[RUNNING]
            executor.child.kill()

    def wind_down(self, graph: int, unwanted: set[int] | None) -> None:
        """Have a cone start no further load, if these runs are all that is left. None is all."""
        if (out := self._out) is None or out.graph != graph or self._executor is None:
            return
        journal = self._executor.journal
        left = out.assignments[max(0, journal.finished()) : out.allowed]
        if unwanted is None or unwanted.issuperset(left):
            journal.run[UNWANTED] = 1

    def void(self) -> None:
        """Its runs may have taken a missing folder for an empty one, so they count as lost."""
        if self._out is not None:
            self._reject(self._out)

    def wants_leave(self, assignment: int) -> bool:
        if self._out is not None:
            self._post(WantsLeave(self._index, self.generation, assignment))
        return self._out is not None

    def give_leave(self, generation: int) -> None:
        if generation == self.generation and self._executor is not None:
            self._executor.give_leave()

    def extend_lease(self, until: float) -> None:
        before, self._lease = self._lease, until
        if self._executor is not None:
            self._executor.journal.lease[0] = until
        if self._out is not None:
            self._out.lapsed |= clock() > before

    @property
    def resting(self) -> bool:
        return self._out is None and (self._executor is None or self._executor.resting)

    def private_bytes(self) -> int:
        return self._executor.private_bytes() if self._executor else 0

    def spare_bytes(self) -> int:
        return sum([size for _, size in self._out.spares]) if self._out else 0

    def tick(self, now: float) -> None:
        elapsed, self._ticked_at = min(now - self._ticked_at, _LONGEST_TICK), now
        if (executor := self._executor) is None:
            return
        executor.child.check()
        if self._lingers(executor, elapsed):
            executor.holder = self._pool
            self.executor_gone(executor, -signal.SIGKILL)
            return
        self._time_start(executor, elapsed)
        if self._out is not None and self._out.timeouts:
            held_up = executor.is_held_up or now > self._lease
            self._time_run(self._out, 0.0 if held_up else elapsed)
        if self._out is not None:
            self._time_silence(self._out, elapsed)
        elif not executor.child.dying:
            # While new ones hang, one that works must be there for whichever slot needs it.
            if executor.retired or (executor.client != NO_CLIENT and self._pool.lingering):
                self._take(NO_CLIENT)
            else:
                executor.rest_if_due(now)

    @property
    def stalled(self) -> bool:
        return self._starting > _STUCK_SECONDS

    def _lingers(self, executor: Executor, elapsed: float) -> bool:
        """A path that hangs can keep it from exiting. Once killed, it can start nothing."""
        is_killed = executor.child.dying and executor.child.pid
        is_unused = is_killed and not (executor.ready or executor.journal.started())
        self._ending = self._ending + elapsed if is_unused else 0.0
        return self._ending > _EXIT_SECONDS and self._pool.lingering < _MOST_LINGERING

    def _time_start(self, executor: Executor, elapsed: float) -> None:
        """A path that it must hide may hang. The executor that replaces it shows for how long.

        A pause stops the clients whose executors work too, so beside them it is only long enough
        to hand the tasks back.
        """
        is_over = self._starting > _STUCK_SECONDS + _BRIEF_PAUSE_SECONDS
        if executor.ready or (is_over and self._pool.serves_a_client):
            self._starting = 0.0
            return
        is_awaited = self._out is not None and executor.child.pid and not executor.child.dying
        if is_awaited or self.stalled:
            self._starting += elapsed
        if is_awaited and self.stalled:
            logger.warning("An executor hangs as it starts, so this worker pauses")
            executor.child.kill()

    def _time_run(self, out: _Out, elapsed: float) -> None:
        """Count a tick against the run in progress. No fault of ours uses up a task's time."""
        journal = self._working.journal
        index = journal.finished()
        if journal.started() <= index or not out.reported <= index < out.allowed:
            return
        out.age = out.age + elapsed if index == out.timed else 0.0
        out.timed = index
        if 0 < out.timeouts[index] <= out.age:
            self._post(Overran(self._index, self.generation, out.assignments[index]))

    def stop_for_argument(self, size: int) -> bool:
        """It is no fault of the task's that this worker is small. False if none is running."""
        out, index = self._out, self._working.journal.finished()
        if out is None or not out.reported <= index < out.allowed:
            return False
        self._post(Overran(self._index, self.generation, out.assignments[index], size))
        return True

    def _time_silence(self, out: _Out, elapsed: float) -> None:
        """No timeout covers the time between runs, where a task's leavings can hang an executor."""
        executor = self._working
        finished = executor.journal.finished()
        before, out.progress = out.progress, (finished, executor.child.sent)
        between = executor.journal.started() <= finished and (executor.used or finished != 0)
        is_silent = executor.is_entering or (between and before == out.progress)
        out.stuck = out.stuck + elapsed if is_silent else 0.0
        if out.stuck > (_ENTERING_SECONDS if executor.is_entering else _STUCK_SECONDS):
            out.hung = True
            executor.child.kill()

    def _watch(self, before: int, then: float) -> None:
        """A task can fill the memory between two ticks, and have the whole worker killed."""
        if (out := self._out) is None or self._pool.closed:
            self._watching = False
            return
        size, now, index = self.private_bytes(), clock(), self._working.journal.finished()
        self._loop.call_later(_WATCH_SECONDS, self._watch, size, now)
        if size > before and out.sent_at < then < now and out.reported <= index < out.allowed:
            self._growing(self._index, out.assignments[index], size, (size - before) / (now - then))

    def _take(self, client: int, variant: Variant = USUAL) -> Executor | None:
        """Swap our executor, if we have one, for one that may serve this client."""
        previous, self._executor = self._executor, None
        try:
            if previous is not None and previous.client == NO_CLIENT:
                self._pool.put_back(previous)  # first, since it may be just what is needed
                previous = None
            self._executor = self._pool.take(client, self, variant)
            self._executor.journal.lease[0] = self._lease
        except OSError as error:
            logger.warning("Cannot start an executor: %s", error)
            self._false_start(os.EX_OSERR)
        if previous is not None:
            self._pool.put_back(previous)
        return self._executor

    def _false_start(self, status: int) -> None:
        """Try again soon. A worker that can run nothing must leave, or its tasks would hang."""
        self._false_starts += 1
        self._pool.make_room()
        if self._false_starts == _MOST_FALSE_STARTS:
            logger.error("Executors keep failing to start here, so this worker is draining")
            self._pool.hopeless = True
            self._post(DrainRequested(_DRAIN_SECONDS))
        self._loop.call_later(_RESTART_SECONDS, self._replace, 0, status)

    def batch_ended(self, error: Raised | None) -> None:
        if (out := self._out) is None or out.forged:
            return
        finished = self._working.journal.finished()
        raised = 0
        if error is not None:
            if not (0 <= finished < out.allowed and error.failure):
                self._reject(out)
                return
            raised = out.assignments[finished]
        elif not (finished or out.lapsed or clock() > self._lease):
            self._reject(out)  # nothing else stops the first run, which would be sent for ever
            return
        skipped = out.assignments[finished + bool(raised) : out.allowed]
        undone = self._undone_by_error(out, finished) if raised else []
        more = {"raised": raised, "undone": undone, "unseen": error.unseen if error else 0}
        self._report(out, finished - len(undone), skipped, **more)
        if out.forged:
            return
        if error is not None:
            self._store.add({raised: error.failure})
        (self._store.pool.discard if undone else self._store.pool.take_back)(out.spares)
        self._false_starts = 0
        self._forget_batch()

    def _undone_by_error(self, out: _Out, finished: int) -> list[int]:
        """The earlier runs of the last unit, unless all that is still to be read was stored."""
        start = out.unit_at(finished).start
        earlier = out.assignments[start:finished]
        spares = self._working.journal.rows(start, finished)[ROW_WORDS - 1 :: ROW_WORDS]
        gone = (name for name, spare in zip(earlier, spares, strict=False) if spare == PASSED_ON)
        return earlier if any(out.inner.get(name, 0) >= finished for name in gone) else []

    def _harvest_early(self) -> None:
        """A run is taking long, so free the results before it and the runs after it."""
        out, self._harvest = self._out, None
        assert out is not None
        if self._pool.closed or out.forged:
            return
        journal, is_overdue = self._working.journal, clock() > out.sent_at + UNIT_SECONDS
        allowed = journal.revoke(
            out.unit_at(max(0, journal.finished())).stop if out.inner and not is_overdue else 1
        )
        finished = journal.finished()
        if finished >= allowed:  # the core would send a new batch ahead of this one's end
            return
        skipped, out.allowed = out.assignments[allowed : out.allowed], allowed
        whole, is_slow, out.current = out.unit_at(finished).start, out.current == finished, finished
        current = out.assignments[finished] if is_slow and whole < finished else 0
        if whole > out.reported or skipped or current:
            self._report(out, whole, skipped, current=current)
        if allowed > finished + 1 or (whole < finished and not is_slow):
            self._harvest = self._loop.call_later(_UNIT_HARVEST_SECONDS, self._harvest_early)

    def _report(self, out: _Out, finished: int, skipped: list[int], **more: Any) -> None:
        """Move the results that have not been reported into the store, and tell the core."""
        is_possible = out.reported <= finished <= min(out.allowed, MOST_RUNS)
        if not (is_possible and self._pool.has_folders()):
            self._reject(out)
            return
        done = out.assignments[out.reported : finished]
        rows = self._working.journal.rows(out.reported, finished)
        sizes, fingerprints, micros, ends, spares = (rows[i::ROW_WORDS] for i in range(ROW_WORDS))
        places: Iterable[tuple[int, ...]] = zip(done, sizes, ends, spares, strict=True)
        if out.inner:  # those of a unit that was divided were written last
            places = sorted(places, key=lambda place: place[2:])
        results, passed = self._take_results(out, places)
        if len(results) + len(passed) < len(done) or any(out.inner[x] >= finished for x in passed):
            self._reject(out)
            return
        if sum(micros) > _MOST_MICROS:
            micros = [_MOST_MICROS // len(micros)] * len(micros)
        self._store.add(results)
        out.reported = finished
        columns = done, sizes, fingerprints, micros, skipped
        if done:
            more["restarted"], self._working.is_restart = self._working.is_restart, False
        self._post(Executed(self._index, self.generation, *columns, passed_on=passed, **more))

    def _take_results(
        self, out: _Out, rows: Iterable[tuple[int, ...]]
    ) -> tuple[dict[int, Stored], list[int]]:
        """Those that were stored, and those that were passed on.

        Stops at a row that cannot be true, such as one that names a segment it was not lent.
        """
        journal, start = self._working.journal, out.end
        memory = journal.memory
        results: dict[int, Stored] = {}
        passed = []
        for value, size, end, spare in rows:
            is_none = size == NONE_SIZE and end - start <= _LONGEST_NONE
            if start < end <= MAPPED and (size == end - start or is_none):
                results[value] = memory[start:end]
            elif spare == PASSED_ON:
                if not (end == start and value in out.inner and 0 < size <= self._workspace):
                    break
                passed.append(value)
            elif end == start:
                unused = [lent for lent in out.spares if lent[0] != spare]
                if len(unused) == len(out.spares) or size < LARGE or not is_filled(spare, size):
                    break
                out.spares[:] = unused
                results[value] = segment = self._store.pool.hold(spare, size)
                self._working.handover.pinned.append(segment)
            elif (size == end - start or is_none) and (data := self._overflow(value, start, end)):
                results[value] = data
            else:
                break
            start = end
        if start > MAPPED:
            journal.free_overflow(start)
        out.end = start
        return results, passed

    def _overflow(self, value: int, start: int, end: int) -> Stored | None:
        journal, pool = self._working.journal, self._store.pool
        if not journal.has_overflow(start, end):
            return None
        try:
            if end - start < segments.HUGE:
                room = memoryview(data := bytearray(end - start))
                journal.read_overflow(room, end)
                return data
            stored, room = pool.allocate(value, end - start)
            journal.read_overflow(room, end)
            pool.seal(value, stored)
        except (OSError, MemoryError):
            return None
        return stored

    def _reject(self, out: _Out) -> None:
        """Believe nothing more from this executor. The run under way is blamed, as for a crash."""
        out.forged = True
        self._working.child.kill()

    @property
    def _working(self) -> Executor:
        assert self._executor is not None, "a batch is out"
        return self._executor

    def _forget_batch(self) -> None:
        self._out = None
        self._working.end_batch()
        if self._harvest is not None:
            self._harvest.cancel()
            self._harvest = None

    def executor_gone(self, executor: Executor, status: int) -> None:
        if executor.is_entering and self._out and not self._pool.closed:
            self._blame_variant(executor, self._out, status)
        out, culprit, self._ending = self._out, 0, 0.0
        undone: list[int] = []
        if out is not None:
            finished, started = executor.journal.finished(), executor.journal.started()
            whole = out.unit_at(finished).start
            if whole > out.reported and not (self._pool.closed or out.forged):
                self._report(out, whole, [])
            # A new executor that was sound, and ended with nothing to show, cannot be innocent.
            barren = executor.ready and not (executor.used or out.reported)
            barren &= executor.child.garbled or status != -signal.SIGKILL
            if out.reported == whole < finished <= out.allowed:
                # If it died between two of a unit's runs, or in storing it, the last is blamed.
                last = min(finished + (started > finished), out.allowed)
                *undone, culprit = out.assignments[whole:last]
            elif out.forged or barren or started > finished:
                culprit = next(iter(out.assignments[out.reported : out.allowed]), 0)
            if executor.handover.starved:
                self._pool.make_room()
            self._store.pool.discard(out.spares)  # one of them may be half written
            self._forget_batch()
        self._executor = None
        if not executor.ready and status != -signal.SIGKILL and not self._pool.closed:
            logger.warning("An executor ended with status %d as it started", status)
            self._false_start(status)
        else:
            self._false_starts = 0
            self._replace(culprit, status, *undone)

    def _blame_variant(self, executor: Executor, out: _Out, status: int) -> None:
        """Its Python did not start. That is the error of the task that was waiting for it."""
        if out.hung or status != -signal.SIGKILL:
            said = executor.last_words.decode(errors="replace").strip().rpartition("\n")[2]
            why = f"it hangs for {_ENTERING_SECONDS:g} s" if out.hung else said
            place = f"{executor.variant.prefix or sys.prefix} on {os.uname().nodename}"
            error = UnusableEnvironment(f"tasks cannot run in {place}: {why or f'status {status}'}")
            self.batch_ended(Raised(encode_failure(error)))

    def _replace(self, culprit: int, status: int, *undone: int) -> None:
        if not self._pool.closed:
            self._post(ExecutorDied(self._index, self.generation, culprit, status, [*undone]))
            self.generation += 1
            self._take(NO_CLIENT)
