"""Hand a compiled graph to the scheduler, or find a detached one. Runs in the caller's thread."""

import itertools
import pickle
import threading
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Final

import cloudpickle

from tidegraph.client import environment, upload
from tidegraph.client.connection import TICK, Connection, Patience
from tidegraph.client.flight import Flight
from tidegraph.client.job import Keeper, Plan
from tidegraph.client.job_ids import parse_job_id
from tidegraph.client.session import Session
from tidegraph.errors import GraphError, GraphLost
from tidegraph.graph.compiler import CompiledGraph
from tidegraph.graph.environment import MODULES_BLOB
from tidegraph.protocol.jobs import Attach
from tidegraph.protocol.names import SMALL_GRAPH, graph_id
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import AskProgress, RecipeChunk

_PLAN_BLOB: Final = 2


@dataclass(frozen=True)
class Options:
    priority: int
    retries: int
    archive: bytes  # of shipped modules
    persist: bool = False
    keep_seconds: float = 0.0  # set if it is detached


def launch(connection: Connection, compiled: CompiledGraph, plan: Plan, options: Options) -> Flight:
    """Return once the scheduler has accepted the graph, and all of it has been pickled.

    The caller may then change its arguments freely. Tasks start running well before that.
    """
    chunks = compiled.recipes()
    first = next(chunks)  # most graphs that cannot be pickled never reach the scheduler
    blobs = {MODULES_BLOB: options.archive} if options.archive else {}
    if options.keep_seconds:
        blobs[_PLAN_BLOB] = _pickle_plan(plan)
    patience = Patience()
    session = connection.session(patience)
    _check_sources(compiled, session)
    surroundings = environment.describe(session.address, options.archive)

    def parcels(graph: int) -> Iterator[upload.Parcel]:
        yield upload.preamble_parcel(graph, surroundings, first)
        yield from upload.structure_parcels(graph, compiled)
        for blob, data in blobs.items():
            yield from upload.blob_parcels(graph, blob, data)
        for chunk in itertools.chain([first], chunks):
            yield from upload.recipe_parcels(graph, chunk)

    flight = None
    try:
        with connection.numbering:
            flight = Flight(
                session,
                graph_id(session.client, next(session.jobs)),
                admitted=compiled.tasks + compiled.edges <= SMALL_GRAPH,
                persisted=options.persist,
                detached=bool(options.keep_seconds),
            )
            rest = parcels(flight.graph)
            # A graph of one chunk needs no more pickling, and usually fits in the first frame.
            whole = first.tasks == compiled.tasks and not any(map(flight.upload.add, rest))
            submit = compiled.submit(
                flight.graph,
                priority=options.priority,
                retries=options.retries,
                persist=options.persist,
                keep_seconds=options.keep_seconds,
            )
            connection.post(flight.open, submit)
        while not flight.accepted.is_set():
            if not patience.wait(flight.accepted):
                raise connection.unavailable()
        if not whole:
            _stream(connection, flight, rest)
        if flight.detached:
            _await_delivery(connection, flight)
    except BaseException:
        if flight is not None:
            connection.post(flight.cancel)
        raise
    if flight.failure is not None and flight.failure is session.ended:
        raise connection.unavailable()
    return flight


def attach(connection: Connection, job: str | int) -> tuple[Flight, Plan]:
    epoch, graph = parse_job_id(job)

    async def find(session: Session) -> tuple[Session, bool]:
        view = (await session.ask(AskProgress, graph)).result
        return session, isinstance(view, GraphView) and view.detached and view.user == session.user

    session, found = connection.call(find, Patience())
    if epoch not in (None, session.epoch):
        raise GraphLost(f"job {job} was lost: the scheduler that had it has been restarted")
    pickled = connection.pull(session, graph, _PLAN_BLOB) if found else None
    if pickled is None:
        raise GraphLost(f"there is no detached job {job}: it has expired, or is not yours")

    async def follow(_: Session) -> Flight:
        if (flight := session.flights.get(graph)) is None:
            flight = Flight(session, graph, detached=True)
            flight.accepted.set()
            flight.open(Attach(graph))
        return flight

    plan: Plan = pickle.loads(pickled)
    return connection.call(follow, Patience()), plan


def _pickle_plan(plan: Plan) -> bytes:
    try:
        return bytes(cloudpickle.dumps(plan))
    except Exception as error:
        raise GraphError(f"a detached job's arguments cannot be pickled: {error}") from error


def _check_sources(compiled: CompiledGraph, session: Session) -> None:
    """A persisted graph's number means something else to every other scheduler."""
    for source in compiled.owners:
        assert isinstance(source, Keeper)
        if (failure := source.failure()) is not None:
            raise failure
        if source.cluster != (session.address, session.epoch):
            raise GraphError("the graph reads data that was persisted on another cluster")


def _stream(connection: Connection, flight: Flight, parcels: Iterable[upload.Parcel]) -> None:
    queue = flight.upload
    for parcel in parcels:
        if flight.failure is not None:
            return
        if queue.add(parcel) or isinstance(parcel.message, RecipeChunk):
            connection.post(queue.pump)
        while queue.full:
            queue.moved.wait(TICK)
            queue.moved.clear()
    connection.post(queue.pump)


def _await_delivery(connection: Connection, flight: Flight) -> None:
    """Wait until this process is free to exit, however long the graph must queue."""
    while flight.upload.pending:
        flight.upload.moved.wait(TICK)
        flight.upload.moved.clear()
    arrived = threading.Event()
    connection.post(flight.confirm, arrived)
    while not arrived.wait(TICK) and not flight.settled.is_set():
        pass
    if isinstance(flight.failure, Exception):
        raise flight.failure
