"""Run a failed task in this process, on the inputs that it had, for a debugger.

Inputs that the cluster never stored, or has lost, are made here from their own.
"""

import contextlib
import functools
import marshal
import os
import shutil
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from typing import IO, Any, Final, NoReturn

from tidegraph.client import retrying
from tidegraph.client.connection import Connection, Patience
from tidegraph.client.futures import waiting
from tidegraph.client.futures.future import Deadline, Future, results
from tidegraph.client.gather import Blob
from tidegraph.client.job import Job
from tidegraph.client.session import Session
from tidegraph.errors import GraphError, GraphLost
from tidegraph.graph.recipes import frozen
from tidegraph.graph.recipes.interpreter import Interpreter
from tidegraph.integrations.dask.calls import name_of
from tidegraph.integrations.writers import is_writer
from tidegraph.net.transfer.frames import TransferError
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import AT_MOST_ONCE, BARRIER, FIRST_BUNDLE, WRITES
from tidegraph.protocol.views import InputView
from tidegraph.protocol.wire import AskRecipe, Recipe
from tidegraph.usercode.environment import unpack_preamble
from tidegraph.values import decode, encode

_MOST_REMADE: Final = 2000  # tasks whose values are held together, or that are made more than once
_MOST_SHELVED: Final = 8 << 30  # bytes
_FETCH_SECONDS: Final = 600.0
_RELAY_SECONDS: Final = 10.0
_GONE: Final = "its inputs are no longer on the cluster. Retry the job, and let it fail again"


def recreate(failed: Any) -> Any:
    if isinstance(failed, BaseException):
        failed = retrying.attempt_of(failed).job
    for handle in dict.fromkeys(waiting.handles_in(failed)):
        if isinstance(handle, Future) and handle.exception() is not None:
            return _call_again(handle)
        if isinstance(handle, Job):
            with contextlib.suppress(Exception):
                handle.wait()
            if handle._remote.failure is not None:
                return _run_again(handle._first_to_fail())
    raise ValueError("that is not a job, a future or a persisted collection that has failed")


def _call_again(future: Future) -> Any:
    call, earlier = future.key.call, [future.key]
    while earlier:
        call = earlier[0].call
        if call.again is None:
            raise GraphError(
                f"call {call.name!r} is at_most_once, or its arguments are not kept, or it came "
                "from compute(wait=False). For that, give the job from client.submit instead"
            )
        earlier = [key for key in call.again.frozen.inputs if key.call.status == "error"]
    function, keywords, arguments, inputs, _ = call.again.frozen
    small = marshal.dumps([None] * len(inputs))
    return frozen.run(function, results(inputs, Deadline(None)), small, keywords, arguments)


def _run_again(job: Job) -> Any:
    failed = job._remote.failure
    if not isinstance(failed, GraphFailed) or failed.ending not in (
        Ending.RAISED,
        Ending.TIMED_OUT,
    ):
        raise GraphError(f"no task of job {job.id} has raised: {job._failure()}")
    if failed.task in job._plan.at_most_once:
        raise GraphError(f"task {job._key(failed.task)!r} is at_most_once, and has run")
    with tempfile.TemporaryFile() as shelf:
        bench = _Bench(job._connection, job._remote.session.origin, shelf)
        return bench.run(failed.graph, failed.task)


class _Unwriting(Interpreter):
    """A task that does not fail here must not go on to a write that was fused with it."""

    def _decode(self, encoded: Blob) -> Any:
        value = super()._decode(encoded)
        name = name_of(value) if callable(value) else ("", "")
        is_ours = name[0].startswith(("tidegraph.writes", "tidegraph.integrations.writers"))
        return _refuse if is_writer(name) or is_ours else value


def _refuse(*_: Any, **__: Any) -> NoReturn:
    raise GraphError("the task got as far as its write, which is not made from here")


@dataclass
class _Splits:
    """Of an exchange that has lost some. They would not all fit here, so each is made in turn."""

    bench: "_Bench"
    views: list[InputView]

    def __iter__(self) -> Iterator[Any]:
        merge = self.bench._task
        yield from (self.bench.split(view.graph, view.task) for view in self.views)
        self.bench._task = merge


class _Bench:
    def __init__(self, connection: Connection, origin: int, shelf: IO[bytes]) -> None:
        self._connection, self._origin = connection, origin
        self._interpreters: dict[tuple[int, int], Interpreter] = {}  # by graph, and if it writes
        self._task = self._repeats = self._depth = 0
        self._made: set[tuple[int, int]] = set()  # splits
        self._shelf, self._shelved = shelf, dict[tuple[int, int], tuple[int, int]]()

    def split(self, graph: int, task: int) -> Any:
        """One behind a second exchange is wanted for each split of that, so it is kept on disk."""
        if place := self._shelved.get((graph, task)):
            self._shelf.seek(place[0])
            return decode(bytearray(self._shelf.read(place[1])))
        self._repeats += (graph, task) in self._made
        self._made.add((graph, task))
        self._depth += 1
        value = self.run(graph, task)
        self._depth -= 1
        end = self._shelf.seek(0, os.SEEK_END)
        if self._depth and end < min(_MOST_SHELVED, shutil.disk_usage(tempfile.gettempdir()).free):
            self._shelved[graph, task] = end, self._shelf.write(bytes(encode(value)))
        return value

    def run(self, graph: int, task: int) -> Any:
        wanted, recipes = [(graph, task)], dict[tuple[int, int], Recipe]()
        blobs: dict[tuple[int, ...], Any] = {}  # by task; and bundles by barrier and merge
        for name in wanted:  # which grows
            recipe = recipes[name] = self._ask(*name)
            splits = len(recipe.inputs) if recipe.flags & BARRIER else 0
            banned = AT_MOST_ONCE | WRITES * bool(self._depth or len(recipes) > 1)
            if recipe.flags & banned or max(len(wanted), self._repeats) > _MOST_REMADE:
                raise GraphLost(f"the task cannot be run here: {_GONE}")
            for view in () if splits else recipe.inputs:
                place = view.graph, view.task
                if view.bundles and (bundles := self._fetch(view)):
                    blobs[*place, name[1]] = bundles
                elif place not in blobs and place not in wanted:
                    blobs[place] = None if view.bundles else self._fetch(view)
                    wanted += [place] * (blobs[place] is None)
        for name in sorted(wanted[1:]):  # inputs are numbered below their readers
            if recipes[name].flags & BARRIER:
                blobs[name] = _Splits(self, recipes[name].inputs)
            else:
                blobs[name] = bytes(encode(self._call(name, recipes[name], blobs)))
        return self._call(wanted[0], recipes[wanted[0]], blobs)

    def _call(
        self, name: tuple[int, int], recipe: Recipe, blobs: dict[tuple[int, ...], Any]
    ) -> Any:
        from tidegraph.values.pieces import Bundles  # which imports numpy

        (graph, self._task), writes = name, recipe.flags & WRITES
        if (graph, writes) not in self._interpreters:
            kind = _Unwriting if writes else Interpreter
            preamble, pull = (
                unpack_preamble(recipe.preamble)[0],
                functools.partial(self._pull, graph),
            )
            self._interpreters[graph, writes] = kind(preamble, pull, lambda: self._task)
        inputs: list[Any] = []
        for view in recipe.inputs:
            if bundles := blobs.get((view.graph, view.task, self._task)):
                inputs.append(Bundles(bundles))
            else:
                held = blobs[view.graph, view.task]
                inputs.append(held if isinstance(held, _Splits) else decode(bytearray(held)))
        return self._interpreters[graph, writes].run(recipe.recipe, inputs)

    def _ask(self, graph: int, task: int) -> Recipe:
        recipe = self._connection.ask(AskRecipe, graph, task).result
        if not isinstance(recipe, Recipe) or self._session().origin != self._origin:
            raise GraphLost("the task cannot be run here: its job is no longer kept")
        return recipe

    def _session(self) -> Session:
        return self._connection.session(Patience())

    def _pull(self, graph: int, blob: int) -> bytes:
        if (data := self._connection.pull(self._session(), graph, blob)) is None:
            raise GraphLost("the task cannot be run here: its job is no longer kept")
        return data

    def _fetch(self, view: InputView) -> Blob | list[Blob] | None:
        async def fetch(session: Session) -> Blob | list[Blob] | None:
            have: dict[int, Blob] = {}
            for peer in view.holders:
                if not have:
                    await session.gatherer.fetch(peer, {view.assignment: view.size}, have)
            relay = functools.partial(session.gatherer.relay.fetch, patience=_RELAY_SECONDS)
            try:
                bundles = [await relay(x, [FIRST_BUNDLE], bundle=own) for x, own in view.bundles]
                return [got[FIRST_BUNDLE] for got in bundles] or have.get(view.assignment)
            except (TransferError, KeyError):
                return None

        if view.is_none:
            return bytes(encode(None))
        return self._connection.call(fetch, Patience(_FETCH_SECONDS))
