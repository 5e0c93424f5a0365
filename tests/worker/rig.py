"""A slot with a real executor, and a holder with a real port, without a scheduler."""

import asyncio
import contextlib
import itertools
import os
from array import array

from tests.support.dialing import new_cluster
from tests.support.loops import until
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.connections import Listener
from tidegraph.net.sockets import listen
from tidegraph.net.transfer.fetcher import Fetcher
from tidegraph.net.transfer.packing import SpareCores
from tidegraph.net.transfer.server import TransferServer
from tidegraph.protocol.begun import FileNews, FileNewsHeard
from tidegraph.protocol.control import Peer
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.wire import MISSING, PIECE_BYTES, BlobPiece
from tidegraph.protocol.worker_io import Execute, Executed, ExecutorDied, WantsLeave
from tidegraph.runtime.confinement import Policy
from tidegraph.runtime.executor.journal import clock
from tidegraph.runtime.worker.child import adopt_orphans
from tidegraph.runtime.worker.executors import ExecutorPool
from tidegraph.runtime.worker.graphs import Blobs
from tidegraph.runtime.worker.slot import Slot
from tidegraph.runtime.worker.store import Store
from tidegraph.usercode.environment import MODULES_BLOB, Environment, pack_preamble
from tidegraph.values import decode, decode_failure
from tidegraph.values.segments import machine_id, view_of

EPOCH = 7
MEMORY = 4 << 30


def put(store, value, data):
    stored, view = store.pool.allocate(value, len(data))
    view[:] = data
    store.pool.seal(value, stored)
    store.add({value: stored})


def content(stored):
    return bytes(stored if isinstance(stored, memoryview) else view_of(stored))


def open_files_under(folder, pid="self"):
    """Spill files have no names, but whoever may look into their process can open them."""
    found = []
    for fd in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):
            if os.readlink(path := f"/proc/{pid}/fd/{fd}").startswith(f"{folder}/"):
                found.append(path)
    return found


class Loaded:
    """A compiled graph whose i-th task has assignment ``first + i``."""

    def __init__(self, graph, first, dsk, environment, archive):
        compiled = compile_graph(dsk, list(dsk))
        self.id, self.blobs, self.recipes = graph, {MODULES_BLOB: archive}, {}
        for chunk in compiled.recipes():
            if chunk.preamble is not None:
                self.preamble = pack_preamble(chunk.preamble, environment)
            self.blobs.update(chunk.blobs)
            bounds = itertools.pairwise([0, *itertools.accumulate(array("i", chunk.lengths))])
            for task, (start, end) in enumerate(bounds, chunk.first):
                self.recipes[first + task] = chunk.data[start:end]
        self.tasks = {compiled.key(task): task for task in range(compiled.tasks)}
        self.names = {key: first + task for key, task in self.tasks.items()}
        self.inputs = {
            key: [self.names[source] for source in compiled.input_keys(task)]
            for key, task in self.tasks.items()
        }


class Bench:
    """Plays the core's part for one slot."""

    gives_leave = True

    async def __aenter__(self):
        self.news, self.printed, self.pulls, self._graphs = [], [], [], {}
        self._arrived = asyncio.Event()
        self.store = Store(EPOCH, MEMORY, None, self._post, lambda _: 1)
        self._blobs = Blobs(self._pull, self.store.pool, MEMORY)
        adopt_orphans()
        self.executors = ExecutorPool(
            self.store.pool, self._blobs, self.printed.append, MEMORY, Policy()
        )
        self.slot = Slot(0, self.store, self.executors, self._post)
        self.slot.extend_lease(clock() + 3600)
        return self

    async def __aexit__(self, *_):
        ended = self.executors.close()
        self.store.close()
        await ended
        adopt_orphans(False)

    def load(self, dsk, environment=None, archive=b"", client=1):
        number = len(self._graphs) + 1
        name = graph_id(client, number)
        graph = Loaded(name, number << 24, dsk, environment or Environment(), archive)
        self._graphs[name] = graph
        return graph

    def start(self, graph, keys):
        self.news.clear()
        columns = [[of[key] for key in keys] for of in (graph.tasks, graph.names, graph.inputs)]
        execute = Execute(0, self.slot.generation, graph.id, *columns)
        self.slot.execute(execute, graph.recipes, graph.preamble)

    def reported(self, field):
        return [n for news in self.news if isinstance(news, Executed) for n in getattr(news, field)]

    def raised(self):
        return [news.raised for news in self.news if isinstance(news, Executed) and news.raised]

    def deaths(self):
        return [news for news in self.news if isinstance(news, ExecutorDied)]

    async def batch(self, graph, keys):
        """Run one batch, until every run is accounted for or the executor has died."""
        self.start(graph, keys)
        await self.settled(len(keys))

    async def settled(self, runs):
        ends = "assignments", "skipped", "undone"
        while not self.deaths() and runs > len(sum(map(self.reported, ends), self.raised())):
            self._arrived.clear()
            await self._arrived.wait()

    async def run(self, graph, keys=None):
        """Run batches until all of these tasks have finished, and give their values."""
        keys = list(graph.tasks if keys is None else keys)
        left = keys
        while left:
            await self.batch(graph, left)
            assert not self.deaths()
            for key in left:
                if graph.names[key] in self.raised():
                    raise decode_failure(self.store.memory[graph.names[key]], key)
            done = set(self.reported("assignments"))
            left = [key for key in left if graph.names[key] not in done]
        return {key: self.value(graph, key) for key in keys}

    async def call(self, function, *arguments, **options):
        return (await self.run(self.load({"call": (function, *arguments)}, **options)))["call"]

    def value(self, graph, key):
        return decode(content(self.store.memory[graph.names[key]]))

    def _post(self, stimulus):
        if isinstance(stimulus, WantsLeave) and self.gives_leave:
            asyncio.get_running_loop().call_soon(self.slot.give_leave, stimulus.generation)
            return
        self.news.append(stimulus)
        self._arrived.set()

    def _pull(self, pull):
        if isinstance(pull, FileNews):
            heard = FileNewsHeard(pull.request)
            asyncio.get_running_loop().call_soon(self._blobs.files.answered, heard)
            return
        self.pulls.append(pull)
        blob = self._graphs[pull.graph].blobs.get(pull.blob)
        size = MISSING if blob is None else len(blob)
        data = (blob or b"")[pull.offset : pull.offset + PIECE_BYTES]
        piece = BlobPiece(pull.graph, pull.blob, pull.offset, size, data)
        asyncio.get_running_loop().call_soon(self._blobs.received, piece)


class Holder:
    """A store behind an authenticated port."""

    def __init__(self, spill_dir=None, tls=False, cluster=None):
        self.epoch, self.worker, self.machine, self.bytes_sent = EPOCH, 1, machine_id(), 0
        self.spare_cores = SpareCores(lambda: 1)
        self.holdings, self.news, self.connections = self, [], 0
        self.store = Store(EPOCH, MEMORY, spill_dir, self.news.append, lambda _: 1)
        self.memory, self.read = self.store.memory, self.store.read
        self.cluster = cluster or new_cluster("127.0.0.1:1", tls)
        sock = listen("127.0.0.1")
        self.peer = Peer(self.worker, f"127.0.0.1:{sock.getsockname()[1]}", "here")
        door = self.cluster.worker_door(lambda: Identity(self.epoch, self.worker))
        self._listener = Listener(sock, door, self._serve)
        self._fetchers, self.servers = [], []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for fetcher in self._fetchers:
            fetcher.close()
        self._listener.close()
        self.store.close()

    def fetcher(self, landing, epoch=EPOCH, **options):
        self._fetchers.append(Fetcher(self.cluster.worker_ticket(), epoch, landing, **options))
        return self._fetchers[-1]

    async def source(self, value, _):
        return self.store.source(value)

    async def spill(self, values):
        self.news.clear()
        self.store.spill(1, values)
        assert (await until(lambda: self.news)).pop().ok
        self.store.evict(values)

    def _serve(self, _):
        self.connections += 1
        self.servers.append(TransferServer(self))
        return self.servers[-1]
