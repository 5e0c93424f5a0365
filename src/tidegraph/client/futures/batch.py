"""One graph of separate calls. Methods run on the connection's loop, unless they say otherwise."""

import asyncio
import functools
import itertools
import weakref
from collections import deque
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Final

from tidegraph.client import finishing
from tidegraph.client.call_state import Call, Graph, Held, Lost, error_behind
from tidegraph.client.connection import Connection
from tidegraph.client.endings import explain, with_files
from tidegraph.client.futures.cancelling import Series
from tidegraph.client.remote_graph import RemoteGraph
from tidegraph.errors import FutureCancelled, GraphLost, JobCancelled
from tidegraph.integrations.dask.fusion import Fusion
from tidegraph.integrations.fsspec import listings
from tidegraph.net.transfer.gathering import Blob
from tidegraph.protocol.control import Peer
from tidegraph.protocol.jobs import (
    KEPT,
    Attach,
    CallFailed,
    Ending,
    Find,
    Forget,
    Found,
    GraphFailed,
    Made,
    MakeRoom,
    Submit,
    Withdraw,
)
from tidegraph.protocol.names import MOST_CALLS, NONE_SIZE
from tidegraph.protocol.wire import Description, Printed
from tidegraph.values import encode

_NONE: Final = bytes(encode(None))
_FIRST_PAUSE, _LONGEST_PAUSE = 0.02, 1.0
_ASK_AGAIN_SECONDS: Final = 5.0
_AHEAD_BYTES: Final = 4 << 20
_SMALL_BYTES: Final = 256 << 10  # to ask for a value of this size costs more than to move it


class Batch(RemoteGraph):
    """It closes itself once no call is pending and no value is held."""

    def __init__(
        self,
        connection: Connection,
        calls: dict[int, Call],
        at_most_once: frozenset[int],
        sources: set[Graph],
        notices: deque[Printed],
        make_room: Callable[[], None],
        *arguments: Any,
        **keywords: Any,
    ) -> None:
        super().__init__(*arguments, **keywords)
        self.notices = notices
        self._make_room = make_room
        self.sources = sources
        self.pending = calls  # by task
        self._tasks = sorted(calls)
        self._connection, self._post = connection, connection.post
        self._at_most_once = at_most_once
        self._names: dict[int, Hashable] = {}  # of tasks that can be read, even once released
        self._raised: dict[int, Blob] = {}  # by those, when they were computed again
        self._held: dict[int, weakref.ref[Call]] = {}
        self._lost: dict[int, weakref.ref[Call]] = {}  # that were held
        self._handles: set[int] = set()  # tasks with a ``Held``, which may outlive a failure
        self._unwanted: list[int] = []  # that the scheduler has yet to be told of
        self._requests = itertools.count(1)
        self._asked: dict[int, asyncio.Future[Found]] = {}
        self._fetches: set[asyncio.Task[Any]] = set()
        self._unread: dict[int, int] = {}  # sizes of small sealed values, in the order of sealing
        self._ahead: dict[int, Blob] = {}  # some that were fetched before they were asked for
        self._fetching_ahead: asyncio.Task[Any] | None = None
        self._read_singly = 0  # bytes

    @property
    def cluster(self) -> tuple[str, int]:
        return self.session.address, self.session.origin

    @property
    def has_tasks_left(self) -> bool:
        return bool(self.pending)

    def rejoined(self) -> None:
        """The scheduler may have lost the runs of calls that have ended. It must repeat none."""
        self._unwanted = [x for x in self._tasks if not (x in self.pending or x in self._handles)]
        self._send_unwanted()
        self._locate()
        if series := Series.current.get(self.session):
            series.end()  # as its pause is about to

    def open(self, *opening: Submit | Description | Attach) -> None:
        super().open(*opening)
        for task, call in list(self.pending.items()):
            call.place = self, task
            if call.status != "pending":
                self._forget(task)

    def received(self, message: Any) -> None:
        if isinstance(message, Made):
            self._made(message)
        elif isinstance(message, CallFailed):
            self._call_failed(message.failure)
        elif isinstance(message, MakeRoom):
            self._make_room()
        elif isinstance(message, Found):
            if (answer := self._asked.pop(message.request, None)) and not answer.done():
                answer.set_result(message)
        else:
            super().received(message)

    def fail(self, failure: GraphFailed | Exception) -> None:
        if self.failure is not None:
            return
        if isinstance(failure, GraphFailed):
            failure = explain(failure, self.id, "a future", (), None, Fusion(), False)
        error = FutureCancelled(str(failure)) if isinstance(failure, JobCancelled) else failure
        for task in [*self.pending, *self._held]:
            if (call := self._take(task)) is not None:
                call.fail(error)
        for fetch in self._fetches:
            fetch.cancel()
        self.blobs = {}
        super().fail(failure)

    def forget(self, task: int) -> None:
        """Cancel a call, or release its value. Any thread may ask, and so may a finalizer."""
        self._post(self._forget, task)

    def withdraw_call(self, task: int) -> None:
        """For any thread."""
        self._post(self.session.send, Withdraw(self.graph, [task]))

    def note_heard(self, tasks: list[int]) -> None:
        """For any thread, whose read of these has failed."""
        self._post(self.session.note_heard, [(self.graph, tasks)])

    def await_stop(self, tasks: set[int], force: bool) -> None:
        """For any thread, which has cancelled these."""
        series, session = Series.current.get(self.session), self.session
        is_held_back = series and series.holds_back(self.graph, tasks)
        if self._connection.can_wait() and session.ended is None and not is_held_back:
            wait = finishing.Wait(self._connection, session, [self.graph], tasks=tasks, force=force)
            wait.until_over(functools.partial(self._watch_stop, wait))

    async def _watch_stop(self, wait: finishing.Wait) -> None:
        self._send_unwanted()
        graphs = self.session.graphs
        busy = (name for name, x in graphs.items() if isinstance(x, Batch) and x.pending)
        series = Series.current.get(self.session) or Series(self.session, {self.graph, *busy})
        with series.waiting(self.graph):
            await wait.watch()

    def secure(
        self, tasks: list[int], fetch: bool, deliver: Callable[[Any], object]
    ) -> Callable[[], None]:
        """From any thread, seal held values, and fetch them if asked. Returns a way to give up.

        ``deliver`` is given an error, or else the blobs by task, less those of calls that failed.
        """
        started: list[asyncio.Task[Any]] = []

        def start() -> None:
            started.append(work := self._spawn(self._secure(tasks, fetch)))
            work.add_done_callback(
                lambda _: deliver({} if work.cancelled() else work.exception() or work.result())
            )

        self._post(start)
        return lambda: self._post(lambda: started[0].cancel())

    def error_of(self, failed: GraphFailed) -> Exception:
        """For any thread. The call had a large value, though its future may be gone by now."""
        return self._explain(failed, self._names[failed.task], self._raised.get(failed.task))

    def _made(self, made: Made) -> None:
        listings.forget()  # any call may have written
        for task, assignment, size in zip(made.tasks, made.assignments, made.sizes, strict=True):
            blob = self.blobs.pop(assignment, _NONE)
            if (call := self.pending.pop(task, None)) is None:
                lost = self._lost.pop(task, None)
                if lost and (call := lost()) and call.reinstate(self, task):
                    self._held[task] = lost
                continue
            call.place = None
            if size == KEPT:
                self._held[task] = weakref.ref(call)
                self._handles.add(task)
                self._names[task] = call.name
                call.finish(Held(self, task, call.name))
            else:
                assert (blob is _NONE) == (size == NONE_SIZE), "a value was not uploaded"
                call.finish(bytes(blob))
        self._close_if_spent()

    def _call_failed(self, failed: GraphFailed) -> None:
        listings.forget()
        blob = self.blobs.pop(failed.assignment, None)
        if blob is not None and failed.task in self._names:
            self._raised[failed.task] = blob
        held = self._value_of(failed.task)
        if (call := self._take(failed.task)) is not None:
            explained = functools.partial(self._explain, failed, call.name, blob)
            error: Callable[[], Exception] = functools.cache(explained)  # not now: it unpickles
            if failed.ending is Ending.SOURCE_LOST:
                error = functools.partial(self._blame_inputs, error, call.read)
            call.fail(error if held is None else Lost(held, error))
            if held is not None:
                self._lost[failed.task] = weakref.ref(call)
        self._close_if_spent()

    def _blame_inputs(self, error: Callable[[], Exception], read: object) -> Exception:
        self._post(self.session.note_heard, read)
        return error()

    def _explain(self, failed: GraphFailed, key: Hashable, blob: Blob | None) -> Exception:
        if failed.ending is Ending.SOURCE_LOST:
            return error_behind(failed, self.sources) or GraphLost(f"task {key!r} lost an input")
        exception = None if blob is None else bytes(blob)
        once = failed.task in self._at_most_once
        error = explain(failed, self.id, key, (), exception, Fusion(), once)
        return with_files(error, failed, self.session.files_left(failed))

    def _take(self, task: int) -> Call | None:
        self._unread.pop(task, None)
        self._ahead.pop(task, None)
        call = self._held.pop(task)() if task in self._held else self.pending.pop(task, None)
        if call is not None:
            call.place = None
        return call

    def _forget(self, task: int) -> None:
        if task in self.pending:
            self.note_stop()
        if task in self.pending or task in self._handles:
            self._take(task)
            self._handles.discard(task)
            self._lost.pop(task, None)
            if not self._unwanted:
                self._post(self._send_unwanted)
            self._unwanted.append(task)

    def _send_unwanted(self) -> None:
        tasks, self._unwanted = self._unwanted, []
        for start in range(0, len(tasks) if self.failure is None else 0, MOST_CALLS):
            self.session.send(Forget(self.graph, tasks[start : start + MOST_CALLS]))
        self._close_if_spent()

    def _close_if_spent(self) -> None:
        if not (self.pending or self._handles or self._unwanted):
            if self._names:
                self.session.spent[self.graph] = self
            self.cancel()

    def _spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        self._fetches.add(task := self.session.spawn(work))
        task.add_done_callback(self._fetches.discard)
        return task

    def _read_ahead(self) -> None:
        """One who reads values singly will want the next: at most as much again as so far.

        Nobody waits for this, so a value that is lost or out of reach holds up no other.
        """

        async def fetch() -> None:
            values: dict[int, Blob] = {}
            await self._secure_some(tasks, True, values)
            self._ahead = {x: blob for x, blob in values.items() if self._unread.pop(x, None)}

        room = min(self._read_singly, _AHEAD_BYTES)
        fitting = itertools.takewhile(room.__ge__, itertools.accumulate(self._unread.values()))
        tasks = [task for task, _ in zip(self._unread, fitting, strict=False)][:MOST_CALLS]
        if len(tasks) > 1 and self._fetching_ahead not in self._fetches:
            self._fetching_ahead = self._spawn(fetch())

    async def _secure(self, tasks: list[int], fetch: bool) -> dict[int, Blob]:
        values = {x: self._ahead.pop(x) for x in tasks if fetch and x in self._ahead}
        for task in tasks if fetch else ():
            self._unread.pop(task, None)
        if (is_single := fetch and len(tasks) == 1) and not values:
            self._read_ahead()
        for start in range(0, len(tasks), MOST_CALLS):
            await self._secure_some(tasks[start : start + MOST_CALLS], fetch, values)
        self._read_singly += sum(map(len, values.values())) if is_single else 0
        return values

    async def _secure_some(self, tasks: list[int], fetch: bool, values: dict[int, Blob]) -> None:
        """A value counts only once the scheduler has confirmed that it is still the current one.

        That seals it, after which every run that the scheduler names has the same value.
        """
        blobs: dict[int, Blob] = {}  # by assignment
        names: dict[int, int] = {}  # by task: its latest assignment
        pause = _FIRST_PAUSE
        while tasks := [task for task in tasks if task in self._held and task not in values]:
            fetched = {task: names[task] for task in tasks if names.get(task) in blobs}
            sealed = {task for task in tasks if getattr(self._value_of(task), "is_sealed", False)}
            found = await self._find(tasks, [fetched.get(task, 0) for task in tasks])
            before = len(values) + len(blobs)
            lacking: dict[int, tuple[Peer, dict[int, int]]] = {}
            rows = zip(found.tasks, found.assignments, found.sizes, found.holders, strict=True)
            for task, name, size, holder in rows:
                names[task] = name
                if fetched.get(task) == name:
                    values[task] = blobs[name]
                    if (held := self._value_of(task)) is not None and not held.is_sealed:
                        held.is_sealed = True
                        if not fetch and 0 < size <= _SMALL_BYTES:
                            self._unread[task] = size
                elif size == NONE_SIZE or not fetch:
                    blobs[name] = _NONE
                elif holder is not None:
                    lacking.setdefault(holder.worker, (holder, {}))[1][name] = size
            get = self.session.gatherer.fetch
            await asyncio.gather(*[get(peer, sizes, blobs) for peer, sizes in lacking.values()])
            sealed.intersection_update(found.tasks)  # an earlier name may be from before the seal
            values.update((task, blobs[names[task]]) for task in sealed if names[task] in blobs)
            if len(values) + len(blobs) == before:
                await asyncio.sleep(pause)
                pause = min(2 * pause, _LONGEST_PAUSE)

    def _value_of(self, task: int) -> Held | None:
        call = self._held[task]() if task in self._held else None
        outcome = call.outcome if call else None
        return outcome if isinstance(outcome, Held) else None

    async def _find(self, tasks: list[int], fetched: list[int]) -> Found:
        """The answer may be lost with a scheduler that is then restarted."""
        request = next(self._requests)
        answer: asyncio.Future[Found] = asyncio.get_running_loop().create_future()
        self._asked[request] = answer
        self.session.send(find := Find(self.graph, request, tasks, fetched))
        while not (await asyncio.wait([answer], timeout=_ASK_AGAIN_SECONDS))[0]:
            if self.session.dialer.connected:
                self.session.send(find)
        return answer.result()
