"""Hold each call until its inputs have finished, and send those that are ready as one graph.

A thread of its own does the sending. While it waits for the scheduler to accept one batch, the
next builds up, so a lone call goes at once and a loop of them needs few graphs.

While the scheduler is away a new call is refused, like any submission. One that has waited for its
inputs is part of work under way, so it goes on waiting, as the tasks of a graph do. So does one
that has waited for an earlier graph to write what it reads, and one that was given to
``fire_and_forget``, of whose refusal nobody would hear.
"""

import array
import contextlib
import functools
import itertools
import logging
import marshal
import queue
import secrets
import threading
import time
import weakref
import zlib
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any, Final, NamedTuple

from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from msgspec.structs import replace

from tidegraph.client import environment, kept_classes, notices, submission
from tidegraph.client.call_state import Call, Held
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.client.connection import Connection, Patience
from tidegraph.client.futures import repeats
from tidegraph.client.futures.batch import Batch
from tidegraph.client.futures.chores import Chores
from tidegraph.client.futures.freezing import Frozen, freeze
from tidegraph.client.futures.future import Deadline, Future, Key, as_settled
from tidegraph.client.job import Job, Plan
from tidegraph.client.own_modules import module_images
from tidegraph.client.session import Session
from tidegraph.errors import (
    CannotRetry,
    ClusterError,
    FutureCancelled,
    GraphError,
    SchedulerUnavailable,
)
from tidegraph.graph import once
from tidegraph.graph.collector import collector_paused
from tidegraph.graph.recipes import frozen
from tidegraph.integrations.dask.persisted import CHOSEN_KEYS, Persisted
from tidegraph.integrations.writers import reads
from tidegraph.protocol.wire import Printed
from tidegraph.usercode.environment import Environment
from tidegraph.values import classes
from tidegraph.writes import claims

logger = logging.getLogger(__name__)

# Graphs with work left cost the scheduler time at every step. So the more of them a client has,
# the longer it lets calls gather.
_PAUSE_PER_BATCH, _LONGEST_PAUSE = 0.0002, 0.1
_MOST_NOTICES: Final = 10_000
_MOST_ERRORS: Final = 100  # of fired calls, that are kept to be told of
_POLL_SECONDS: Final = 0.02  # for the end of a write
_ASK_SECONDS: Final = 0.25
_ROOM_SECONDS: Final = 0.25
_SMALL_CALL: Final = 64 << 10  # bytes. Larger ones are kept for a retry only within this, in all:
_MOST_KEPT: Final = 256 << 20
_NOT_KEPT: Final = (
    "it is at_most_once and may have begun, or its value was lost after it had finished, or there "
    "was no room to keep its arguments, or it came from compute(wait=False). Submit it again"
)

# A key stands for its future in Dask's graphs, and in the names of whatever is made from it, which
# may outlive the future. So no key is ever used again.
_naming: Final = threading.Lock()

is_under_way: Final = ContextVar("is_under_way", default=False)
"""Whether new calls are a later part of some work, and so wait for a scheduler that is away."""


class Terms(NamedTuple):
    """Calls share a graph only if these are equal."""

    options: submission.Options
    environment: Environment
    annotations: dict[str, Any]
    session: Session  # in which they were submitted
    refusable: bool


class Again:
    """What a retry needs. Its call refers to it, so it must not refer to that."""

    __slots__ = ("__weakref__", "frozen", "terms", "text")

    def __init__(self, text: str, frozen: Frozen, terms: Terms) -> None:
        self.text, self.frozen, self.terms = text, frozen, terms


class Unsent:
    __slots__ = ("attempt", "frozen", "key", "silences", "terms", "unfinished")

    def __init__(self, key: Key, frozen: Frozen, terms: Terms, silences: int) -> None:
        self.key = key
        self.frozen = frozen
        self.terms = terms
        self.silences = silences
        self.unfinished = len(frozen.inputs)
        self.attempt = key.call.attempt

    @property
    def is_awaited(self) -> bool:
        return self.key.call.status == "pending" and self.key.call.attempt == self.attempt


class Postponed(NamedTuple):
    writers: frozenset[claims.Claims]
    calls: list[Unsent]


_News = list[Unsent] | Postponed | Call | None


class Dispatcher:
    def __init__(self, connection: Connection) -> None:
        self.chores = Chores()
        self._awaited: dict[Call, Key] = {}
        self._ever_awaited = weakref.WeakSet[Call]()  # for their retries
        self._fired = 0
        self._insisted = weakref.WeakSet[Call]()  # those, and the calls that they wait for
        self._failed: dict[str, Any] = {}  # their keys, and the first few outcomes
        self._connection = connection
        self._notices: deque[Printed] = deque(maxlen=_MOST_NOTICES)
        self._versions: deque[dict[str, str]] = deque()
        self._prefix, self._numbers = secrets.token_hex(10), itertools.count()
        self._news: queue.SimpleQueue[_News] = queue.SimpleQueue()
        self._starting = threading.Lock()
        self._thread: threading.Thread | None = None
        self._closed = False
        self._silences = 0  # times that a batch has waited for the scheduler in vain
        self._large = weakref.WeakKeyDictionary[Again, int]()  # with their sizes
        self._reading = weakref.WeakKeyDictionary[Call, bool]()  # calls that have inputs
        self._of_jobs = weakref.WeakKeyDictionary[Call, tuple[str, Call] | None]()  # with relays
        self._retrying = threading.RLock()
        self._room_made_at = 0.0
        self._families = weakref.WeakValueDictionary[str, repeats.Family]()
        # For its own thread only.
        self._readers: dict[Call, list[Unsent]] = {}  # by unfinished input
        self._busy: list[Batch] = []
        self._groups: deque[tuple[Terms, list[Unsent]]] = deque()  # yet to go in this turn
        self._asked_at = 0.0  # whether the scheduler is there
        self._postponed: dict[frozenset[claims.Claims], list[Unsent]] = {}

    # For any thread.

    @module_images.with_one_image
    def start(
        self,
        client: object,
        function: Callable[..., Any],
        rows: Iterable[tuple[Any, ...]],
        keywords: dict[str, Any],
        names: str | Sequence[Hashable],
        options: submission.Options,
        annotations: dict[str, Any],
    ) -> list[Future]:
        """Call a function with each row of arguments. ``names`` are their keys, or a prefix."""
        refusable = not is_under_way.get()
        session = self._connection.session(Patience(), linked=refusable)
        self._versions = session.worker_versions
        described = environment.describe(
            session.address,
            options.archive,
            self._connection.editions,
            self._connection.name_in(session),
        )
        terms = Terms(options, described, annotations, session, refusable)
        drawn: list[tuple[Any, ...]] = []

        def named() -> Iterator[tuple[Key, tuple[Any, ...]]]:
            for index, row in enumerate(rows):
                drawn.append(row)
                if isinstance(names, str) or index < len(names):
                    yield Key(*self._name(names, index), self, client), row

        # Drawing any other rows runs the user's code, which may need the collector.
        pause = collector_paused() if isinstance(rows, list) else contextlib.nullcontext()
        module_images.may_change.set(not isinstance(rows, list))
        sent: set[type] = set()
        with pause, classes.noting(sent):
            calls = freeze(function, named(), keywords, isinstance(rows, list) and len(rows) == 1)
            unsent = [Unsent(key, call, terms, self._silences) for key, call in calls]
            keys = [item.key for item in unsent]
            futures = list(map(Future, keys))
        for item, number in zip(unsent, module_images.submission_numbers(), strict=False):
            item.key.call.inputs = tuple(map(str.__str__, item.frozen.inputs))
            if number:
                item.frozen = item.frozen._replace(submission=number)
        if not isinstance(names, str) and len(names) != len(drawn):
            raise ValueError(f"there are {len(names)} keys for {len(drawn)} calls")
        if any(key.owner is not self for item in unsent for key in item.frozen.inputs):
            raise GraphError("a future of another client cannot be an argument: pass its result()")
        if self._of_jobs and function is not frozen.same:
            for item in unsent:
                inputs = tuple(self._relayed(key, options) for key in item.frozen.inputs)
                item.frozen = item.frozen._replace(inputs=inputs)
        read: kept_classes.Kinds = frozenset().union(
            *{key.classes for item in unsent for key in item.frozen.inputs}
        )
        with classes.noting(sent):
            changed = kept_classes.changed(read) if read else ()
        reader = None if function is frozen.same else (function, drawn, keywords)
        writers = reads.earlier_writers(reader, None, (type(client), Future, Key, Job))
        if (unfinished := reads.unfinished(besides=writers)) or changed:
            described = replace(terms.environment, classes=changed, unfinished=unfinished)
            terms = terms._replace(environment=described)
            for item in unsent:
                item.terms = terms
        if held := read | kept_classes.note_kept(sent):
            for key in keys:
                key.classes = held
        if once.in_use():
            marked = terms._replace(annotations=annotations | {"at_most_once": True})
            for index in once.find_marked([(function, row, keywords) for row in drawn]):
                unsent[index].terms = marked
        for item in unsent:
            inputs = item.frozen.inputs
            if writers or (inputs and any(key.call.status == "pending" for key in inputs)):
                item.terms = item.terms._replace(refusable=False)
        self._keep_for_retries(unsent)
        if options.side_effects and function is not frozen.same:
            unsent = self._hold_repeats(repeats.family_name(function), unsent, frozenset(writers))
        self._news.put(Postponed(frozenset(writers), unsent) if writers else unsent)
        with self._starting:
            if self._thread is None:
                self._thread = threading.Thread(target=self._run, name="tidegraph-futures")
                self._thread.daemon = True
                self._thread.start()
        if self._closed:  # meanwhile, so the thread may have gone
            for key in keys:
                key.call.cancel()
        return futures

    def new_key(self, prefix: str, client: object) -> Key:
        """For a value that a job will bring to this process: see ``of_jobs``."""
        key = Key(*self._name(prefix, 0), self, client)
        self._of_jobs[key.call] = None
        return key

    def _relayed(self, key: Key, options: submission.Options) -> Key:
        """A job's value may be large, so one call takes it to the cluster for all its readers."""
        call = key.call
        is_large = isinstance(call.outcome, bytes) and len(call.outcome) > _SMALL_CALL
        if call not in self._of_jobs or not (is_large or call.status == "pending"):
            return key
        if (relay := self._of_jobs[call]) is None or relay[1].status == "error":
            (made,) = self.start(key.client, frozen.same, [(Future(key),)], {}, "data", options, {})
            relay = self._of_jobs[call] = str.__str__(made.key), made.key.call
        copy = Key(*relay, self, key.client)
        copy.classes = key.classes
        return copy

    def _hold_repeats(
        self, name: str, items: list[Unsent], writers: frozenset[claims.Claims]
    ) -> list[Unsent]:
        """Gives the others."""
        family = self._families.get(name) or self._families.setdefault(name, repeats.Family())
        with collector_paused():
            held = family.admit({x.key.call: repeats.pickles_of(x.key.call) for x in items})
        for item in items if held else ():
            if groups := held.get(item.key.call):
                item.terms = item.terms._replace(refusable=False)
                repeats.after(groups, functools.partial(self._news.put, Postponed(writers, [item])))
        return [item for item in items if item.key.call not in held] if held else items

    def _keep_for_retries(self, items: list[Unsent]) -> None:
        room = None
        with self._retrying, collector_paused():
            for item in items:
                again = Again(str.__str__(item.key), item.frozen, item.terms)
                size = len(item.frozen.arguments)
                size += (
                    len(item.frozen.keywords) + len(item.frozen.function) if len(items) == 1 else 0
                )
                if size > _SMALL_CALL:
                    room = _MOST_KEPT - sum(self._large.values()) if room is None else room
                    if size > room:
                        continue
                    self._large[again], room = size, room - size
                item.key.call.again = again
                if item.frozen.inputs:
                    self._reading[item.key.call] = True

    def make_room(self) -> None:
        """Failed calls must no longer keep values on the workers."""
        if time.monotonic() < self._room_made_at + _ROOM_SECONDS:  # each batch is asked
            return
        self._room_made_at = time.monotonic()
        with self._retrying:
            for call in [call for call in self._reading if call.status == "error"]:
                inputs = again.frozen.inputs if (again := call.again) else ()
                if any(isinstance(key.call.outcome, Held) for key in inputs):
                    call.again = None

    def retry(self, keys: list[Key]) -> None:
        """All or none of those that have failed, with the failed calls before and after them."""
        if any(key.owner is not self for key in keys):
            raise ValueError("a future can be retried only by its own client")
        if not (failed := [key.call for key in keys if key.call.status == "error"]):
            return
        self._connection.session(Patience())
        with self._retrying:
            found = dict.fromkeys(failed)
            for call in failed:  # which grows
                inputs = [key.call for key in call.again.frozen.inputs] if call.again else []
                if call.again is None or any(x.status == "cancelled" for x in inputs):
                    why = "an input was cancelled" if call.again else _NOT_KEPT
                    raise CannotRetry(f"call {call.name!r} cannot be retried: {why}")
                failed += (fresh := [x for x in inputs if x.status == "error" and x not in found])
                found |= dict.fromkeys(fresh)
            for call in [x for x in self._reading if x.status == "error" and x.again]:  # in order
                if any(key.call in found for key in call.again.frozen.inputs):
                    found[call] = None
            pickles = {x for call in found if call.again for x in call.again.frozen[:3]}
            writers = reads.writers_named_in(pickles, claims.under_way())
            unfinished = reads.unfinished(besides=writers)
            items = []
            for call, again in [(call, call.again) for call in found]:
                if again is not None and call.revive():
                    key = Key(again.text, call, self, keys[0].client)
                    described = replace(again.terms.environment, unfinished=unfinished)
                    terms = again.terms._replace(refusable=False, environment=described)
                    items.append(Unsent(key, again.frozen, terms, self._silences))
                    if call in self._ever_awaited:
                        self.await_at_close(key)
            self._news.put(Postponed(frozenset(writers), items))

    def attend(self) -> None:
        """What a thread should do while it waits for futures."""
        self._connection.refuse_forks()
        notices.check_versions(self._versions)
        notices.show_printed(self._notices)

    def await_at_close(self, key: Key) -> None:
        self._awaited[key.call] = key
        self._fired += 1
        needed = [key.call]
        for call in needed:  # which grows
            if call.status == "pending" and call not in self._insisted:
                self._insisted.add(call)
                needed += (x.call for x in again.frozen.inputs) if (again := call.again) else ()
        self._ever_awaited.add(key.call)
        self._failed.pop(text := str.__str__(key), None)

        def let_go(call: Call) -> None:
            outcome = call.outcome
            if call.status == "error":
                self._failed[text] = outcome if len(self._failed) < _MOST_ERRORS else None
            kept = self._awaited.pop(call, None)
            if kept is not None and call.status == "pending":  # a callback has retried it already
                self.await_at_close(kept)

        key.call.watch(let_go)

    def finish_awaited(self) -> None:
        """Their callbacks may fire more."""
        if self._connection.is_forked:
            return
        has_more = True
        while has_more:
            fired = self._fired
            list(as_settled(list(self._awaited.values()), Deadline(None)))
            has_more = self.chores.finish() or fired != self._fired
        if failed := self._failed.copy():
            text, outcome = next(iter(failed.items()))
            error = outcome() if callable(outcome) else outcome or text
            logger.error(
                "%d calls given to fire_and_forget failed, such as: %s", len(failed), error
            )

    def close(self) -> None:
        """After the connection has closed, which ends every call that was sent."""
        self._closed = True
        self._news.put(None)

    def _name(self, names: str | Sequence[Hashable], index: int) -> tuple[str, Call]:
        if isinstance(names, str):
            name = f"{names}-{self._prefix}{next(self._numbers):012x}"
            return name, Call(name)
        if type(names[index]) is tuple:
            hash(names[index])  # which would otherwise fail its whole batch
        call, text = Call(names[index]), str(names[index])
        with _naming:
            if text in CHOSEN_KEYS:
                return f"{text}-{self._prefix}{next(self._numbers):012x}", call
            CHOSEN_KEYS.add(text)
        return text, call

    # On its own thread.

    def _run(self) -> None:
        while not (self._closed and self._news.empty() and not (self._readers or self._postponed)):
            self._take_turn()

    def _take_turn(self) -> None:
        news: list[_News] = []
        with contextlib.suppress(queue.Empty):
            news.append(self._news.get(timeout=_POLL_SECONDS if self._postponed else None))
        self._busy = [batch for batch in self._busy if batch.pending]
        if len(self._busy) > 1:
            time.sleep(min(_LONGEST_PAUSE, _PAUSE_PER_BATCH * len(self._busy)))
        news += [self._news.get() for _ in range(self._news.qsize())]
        groups = self._groups
        ready = self._ready_after(self._unpostponed(news))
        for terms, run in itertools.groupby(ready, lambda item: item.terms):
            group = next((items for other, items in groups if other == terms), None)
            if group is None:
                groups.append((terms, group := []))
            group += run
        silences = self._silences
        for terms, items in groups:
            self._refuse_late(terms, items)
        while groups:
            terms, items = groups.popleft()
            try:
                self._send(terms, items, patient=self._silences == silences)
            except Exception as error:
                self._silences += isinstance(error, SchedulerUnavailable)
                self._fail(items, error)

    def _fail(self, items: list[Unsent], error: Exception) -> None:
        cancelled = FutureCancelled("its client was closed")
        is_refusal = isinstance(error, SchedulerUnavailable) and not self._connection.closed
        for item in filter(lambda x: x.is_awaited, items):
            is_unstarted = is_refusal and item.terms.refusable and item.terms.session.ended is None
            if is_unstarted and item.key.call in self._insisted:
                terms, item.attempt = item.terms._replace(refusable=False), -1
                self._news.put([Unsent(item.key, item.frozen, terms, self._silences)])
            else:
                item.key.call.fail(cancelled if self._connection.closed else error)

    def _unpostponed(self, news: list[_News]) -> Iterator[list[Unsent] | Call | None]:
        """The news, without the calls that must wait for a write, and with those that have."""
        for event in news:
            if isinstance(event, Postponed):
                self._postponed.setdefault(event.writers, []).extend(event.calls)
        writing = claims.under_way() if self._postponed and not self._closed else []
        for writers in [writers for writers in self._postponed if writers.isdisjoint(writing)]:
            yield self._postponed.pop(writers)
        yield from (event for event in news if not isinstance(event, Postponed))

    def _ready_after(self, news: Iterable[list[Unsent] | Call | None]) -> list[Unsent]:
        """Given new calls, and inputs that are no longer pending."""
        ready = []
        for event in news:
            if isinstance(event, Call):
                ready += self._tell_readers(event)
                continue
            for item in event or ():
                for key in item.frozen.inputs:
                    if key.call.status == "finished":
                        item.unfinished -= 1
                    elif self._readers.setdefault(key.call, readers := [item]) is readers:
                        key.call.watch(self._news.put)
                    else:
                        self._readers[key.call].append(item)
                if not item.unfinished:
                    ready.append(item)
        return ready

    def _tell_readers(self, call: Call) -> list[Unsent]:
        """Gives those that are now ready. A retry must find all of them failed, or none."""
        with self._retrying:
            if (outcome := call.outcome) is None:  # it has been retried since
                call.watch(self._news.put)
                return []
            ready = []
            for item in self._readers.pop(call):
                item.unfinished -= 1
                if not isinstance(outcome, bytes | Held):
                    _fail_like(item, outcome)
                elif not item.unfinished:
                    ready.append(item)
            return ready

    def _refuse_late(self, terms: Terms, items: list[Unsent]) -> None:
        """Those that queued behind a silence must not wait out another."""
        if terms.refusable:
            late = [item for item in items if item.silences < self._silences]
            self._fail(late, self._connection.unavailable())

    def _note_silence(self) -> None:
        """Refuse what has queued behind it now, since the upload in hand may never end."""
        self._silences += 1
        news = [self._news.get() for _ in range(self._news.qsize())]
        for event in [items for _, items in self._groups] + news:
            if isinstance(event, list):
                refusable = [item for item in event if item.terms.refusable]
                self._fail(refusable, self._connection.unavailable())
        for event in news:
            self._news.put(event)

    def _look_for_silence(self) -> None:
        """An upload that stands still may only be waiting for its graph to be admitted."""
        queued = self._groups or not self._news.empty()
        if queued and time.monotonic() > self._asked_at + _ASK_SECONDS:
            try:
                self._connection.status()
            except SchedulerUnavailable:
                self._note_silence()
            except ClusterError:
                pass
            self._asked_at = time.monotonic()

    def _send(self, terms: Terms, items: list[Unsent], patient: bool) -> None:
        """A turn waits out one silence at most, since new calls queue behind it."""
        self._refuse_late(terms, items)
        patient |= terms.refusable
        with collector_paused():
            tasks, imports, calls = _build_graph(items)
        if not tasks:
            return
        graph: Any = tasks | imports
        if terms.annotations:
            layers: Any = {"calls": MaterializedLayer(tasks, terms.annotations), "imports": imports}
            graph = HighLevelGraph(layers, {"calls": set(), "imports": set()})
        compiled = compile_graph(graph, list(tasks), finalize_locally=False)
        numbers = map(compiled.outputs.__getitem__, compiled.answer.places)
        by_task = dict(zip(numbers, calls, strict=True))
        connection = self._connection
        sources = {x.graph for x in compiled.owners if isinstance(x, Held)}
        kind = functools.partial(
            Batch,
            connection,
            by_task,
            compiled.at_most_once,
            sources,
            self._notices,
            self.make_room,
        )
        for task in compiled.at_most_once.intersection(by_task):
            by_task[task].again = None
        plan = Plan.of(compiled, None)
        batch = submission.launch(
            connection,
            compiled,
            plan,
            terms.options,
            kind,
            replace(terms.environment, submissions=_submissions(items, by_task, compiled.tasks)),
            terms.refusable,
            patient,
            self._note_silence,
            self._look_for_silence,
            lambda: self._insisted and any(map(self._insisted.__contains__, calls)),
        )
        assert isinstance(batch, Batch)
        self._busy.append(batch)


def _submissions(items: list[Unsent], by_task: dict[int, Call], tasks: int) -> bytes:
    """As an ``Environment`` has them."""
    if len({item.frozen.submission for item in items}) == 1:
        return b""
    numbers = {item.key.call: item.frozen.submission for item in items}
    in_order = (numbers[by_task[x]] if x in by_task else 0 for x in range(tasks))
    return zlib.compress(array.array("Q", in_order), 1)


def _build_graph(items: list[Unsent]) -> tuple[dict[Any, Any], dict[Any, Persisted], list[Call]]:
    """The calls' tasks, the imports that they read, and the calls that are left in."""
    tasks: dict[Hashable, tuple[Any, ...]] = {}
    imports: dict[Hashable, Persisted] = {}
    heads: dict[bytes, Callable[..., Any]] = {}
    calls = []
    for item in items:
        call, (function, keywords, arguments, inputs, _) = item.key.call, item.frozen
        small: list[bytes | None] = []
        imported, read = [], []
        for key in inputs if item.is_awaited else ():
            if isinstance(outcome := key.call.outcome, Held):
                imported.append(alias := f"input-{id(outcome):x}")
                imports[alias] = Persisted(outcome.graph.graph, outcome.task, outcome)
                read.append((outcome.graph.graph, [outcome.task]))
                small.append(None)
            elif isinstance(outcome, bytes):
                small.append(outcome)
            else:
                _fail_like(item, outcome)
        if item.is_awaited:
            if (head := heads.get(function)) is None:
                head = heads[function] = functools.partial(frozen.run, function)
            own = type(call.name) is tuple and call.name not in tasks  # else its text is unique
            task = (
                head,
                imported or None,
                marshal.dumps(small) if small else b"",
                keywords,
                arguments,
            )
            tasks[call.name if own else str.__str__(item.key)] = task
            call.read = tuple(read)
            calls.append(call)
    return tasks, imports, calls


def _fail_like(item: Unsent, error: Exception | Callable[[], Exception] | None) -> None:
    if item.is_awaited:
        assert error is not None
        item.key.call.fail(error)
