"""Run batches of tasks. This is the only place where a cluster runs user code."""

import gc
import os
import time
import warnings
from typing import Any, Final, NoReturn

from tidegraph.graph.cookbook import Cookbook, RecipeError, is_private
from tidegraph.graph.environment import MODULES_BLOB, unpack_preamble
from tidegraph.protocol.names import NONE_SIZE, fencing_token
from tidegraph.runtime.executor.channel import Channel
from tidegraph.runtime.executor.chatter import Allowance, Chatter
from tidegraph.runtime.executor.current import CurrentTask
from tidegraph.runtime.executor.heap import Workspace
from tidegraph.runtime.executor.journal import DATA_AT, MAPPED, ROW, ROWS_AT, Journal, clock
from tidegraph.runtime.executor.messages import (
    BLOB_STAMP,
    Batch,
    CloseGraph,
    OpenGraph,
    Raised,
    Rest,
    SegmentAt,
)
from tidegraph.runtime.executor.modules import Modules, Switchboard
from tidegraph.runtime.executor.selecting import SHARED_FROM, Selecting
from tidegraph.values import Parts, Stage, decode, encode, encode_failure, fingerprint
from tidegraph.values.classes import Namespace
from tidegraph.values.segments import best_spare, fill_segment, read_segment, write_at

_BATCH_SECONDS: Final = 0.005
_NONE: Final = bytes(encode(None))
_NONE_FINGERPRINT: Final = fingerprint(None, _NONE)
_UNCOMPARED: Final = 1  # a value that one task alone sees may differ when it is recomputed
_SYSTEM_FAULT: Final = 70  # EX_SOFTWARE


class _Graph:
    def __init__(self, graph: int, preamble: bytes) -> None:
        self.id = graph
        self.preamble = preamble
        self.allowance = Allowance()
        self.classes = Namespace()
        self.opened: tuple[Cookbook, Modules] | None = None


class Runner:
    def __init__(self, channel: Channel, journal: Journal, worker_pid: int, epoch: int) -> None:
        self._channel = channel
        self._journal = journal
        self._worker_pid = worker_pid
        self._epoch = epoch
        self._graphs: dict[int, _Graph] = {}
        self._graph = self._no_graph = _Graph(0, b"")
        self._task = self._assignment = 0
        self._switchboard = Switchboard()
        self._selecting = Selecting()
        self._workspace = Workspace()
        self.chatter = Chatter(
            channel.send, lambda: (self._graph.id, self._task, self._graph.allowance)
        )

    def serve(self) -> None:
        channel = self._channel
        while True:
            message = channel.receive()
            if type(message) is Batch:
                failure = self._run(message)
                self.chatter.flush()
                if failure is None:
                    channel.ring()
                else:
                    channel.send(Raised(failure))
                if self._workspace.size:
                    self._workspace.expire()
            elif type(message) is OpenGraph:
                self._graphs[message.graph] = _Graph(message.graph, message.preamble)
            elif type(message) is CloseGraph:
                self._selecting.forget()
                if self._graphs.pop(message.graph) is self._graph:
                    self._graph = self._no_graph
            elif type(message) is Rest:
                self._selecting.forget()
                gc.collect(1)
                self._workspace.release()
            del message

    def describe(self) -> CurrentTask:
        if self._graph.opened is None:
            raise RuntimeError("no task is running")
        key = self._graph.opened[0].key(self._task)
        return CurrentTask(key, fencing_token(self._epoch, self._assignment))

    def _run(self, batch: Batch) -> bytes | None:
        """Run until the batch or its time is over. Gives the exception that ended it, if any.

        This loop is the executor's whole cost for a tiny task, which is why it is flat.
        """
        journal, values, selecting = self._journal, batch.values, self._selecting
        memory, lease = journal.memory, journal.lease
        no_ticket, publish, write_row = journal.no_ticket, journal.publish, ROW.pack_into
        values[0] = _NONE
        row, end = ROWS_AT, DATA_AT
        call = None
        began = clock()
        deadline = began + _BATCH_SECONDS

        for self._task, self._assignment, recipe, sources in zip(
            batch.tasks, batch.assignments, batch.recipes, batch.inputs, strict=False
        ):
            if no_ticket():
                break
            stage, position = _LOADING, -1
            try:
                if call is None:
                    call = self._enter(self._graphs[batch.graph]).run
                stage = _DECODING
                inputs: list[Any] = []
                for source in sources:
                    position += 1
                    blob = values[source]
                    if type(blob) is bytes and len(blob) < SHARED_FROM:
                        inputs.append(decode(blob))
                    elif len(sources) == 1:
                        inputs.append(self._sole_input(recipe, source, blob))
                    else:
                        inputs.append(self._decode(source, blob))
                if selecting.name and sources != [selecting.name]:
                    selecting.forget()
                if clock() > lease[0]:
                    break
                stage = _RUNNING
                result = call(recipe, inputs)
                del inputs
                stage = _ENCODING
                if result is None:
                    encoded: bytes | Parts = _NONE
                    mark = _NONE_FINGERPRINT
                else:
                    encoded = encode(result)
                    if type(encoded) is Parts and is_private(recipe):
                        mark = _UNCOMPARED
                    else:
                        mark = fingerprint(result, encoded)
            except RecipeError as error:
                return self._failure(error.__cause__ or error, _LOADING, -1)
            except BaseException as error:
                return self._failure(error, stage, position)

            spare = 0
            size = len(encoded)
            if type(encoded) is bytes and end + size <= MAPPED:
                memory[end : end + size] = values[self._assignment] = encoded
                end += size
            else:
                spare, end = self._write_large(batch, encoded, end)
                if not (spare and batch.spares):
                    deadline = 0.0
            if result is None:
                size = NONE_SIZE
            del result, encoded
            if spare:
                self._workspace.note_result(size, batch.workspace)
            now = clock()
            write_row(memory, row, size, mark, int((now - began) * 1e6), end, spare)
            publish()
            if now > deadline:
                break
            row += ROW.size
            began = now
        return None

    def _failure(self, error: BaseException, stage: Stage, position: int) -> bytes:
        opened = self._graph.opened
        return encode_failure(error, stage, position, opened[0].take_trail() if opened else b"")

    def _enter(self, graph: _Graph) -> Cookbook:
        if graph is not self._graph:
            self._graph = graph
            graph.classes.enter()
            self.chatter.take_over()
            with warnings.catch_warnings():
                pass  # leaving it makes Python forget which warnings another graph has seen
        if graph.opened is None:
            preamble, environment = unpack_preamble(graph.preamble)
            name = graph.id
            modules = self._switchboard.open(environment, lambda: self._pull(name, MODULES_BLOB))
            cookbook = Cookbook(preamble, lambda blob: self._pull(name, blob), lambda: self._task)
            graph.opened = cookbook, modules
        self._switchboard.switch(graph.opened[1])
        return graph.opened[0]

    def _pull(self, graph: int, blob: int) -> bytes | bytearray | memoryview:
        data = self._channel.pull(graph, blob).data
        if data is None:
            raise LookupError(f"the scheduler does not have blob {blob} of this graph")
        # The wait may have outlasted the lease, and the task's own code may be yet to start.
        while clock() > self._journal.lease[0]:
            time.sleep(0.01)
        return data if isinstance(data, bytes) else self._read(BLOB_STAMP, data)

    def _decode(self, value: int, blob: bytes | SegmentAt) -> Any:
        return decode(blob if type(blob) is bytes else self._read(value, blob))

    def _sole_input(self, recipe: bytes, value: int, blob: bytes | SegmentAt) -> Any:
        assert self._graph.opened is not None
        selection = self._graph.opened[0].selection(recipe)
        if selection is None:
            return self._decode(value, blob)
        return self._selecting.input_for(selection, value, lambda: self._decode(value, blob))

    def _read(self, value: int, place: Any) -> bytearray | memoryview:
        fd, size = place
        try:
            if (data := read_segment(self._worker_pid, fd, self._epoch, value, size)) is not None:
                return data
            raise OSError("its segment cannot be opened")
        except OSError as error:
            _die(f"cannot read value {value}: {error}")

    def _write_large(self, batch: Batch, encoded: bytes | Parts, end: int) -> tuple[int, int]:
        """Gives the spare that now holds the result, or 0, and the new end of the journal."""
        parts = encoded.parts if isinstance(encoded, Parts) else [encoded]
        size = len(encoded)
        try:
            if isinstance(encoded, Parts) and batch.spares:
                spare = best_spare(batch.spares, size)
                batch.spares.remove(spare)
                fill_segment(self._worker_pid, spare[0], self._epoch, self._assignment, size, parts)
                batch.values[self._assignment] = spare[0], size
                return spare[0], end
            for part in parts:
                end = write_at(self._journal.fd, part, end)
        except OSError as error:
            _die(f"cannot store a result of {size} bytes: {error}")
        return 0, end


# Looking a member up in its enum takes longer than some tasks do.
_LOADING: Final = Stage.LOADING_RECIPE
_DECODING: Final = Stage.DECODING_INPUT
_RUNNING: Final = Stage.RUNNING
_ENCODING: Final = Stage.ENCODING_RESULT


def _die(reason: str) -> NoReturn:
    """Our own trouble must not pass for a task's exception, or be caught by its code."""
    time.sleep(0.1)  # if the trouble is that the worker was killed, we follow it, and silently
    os.write(2, f"tidegraph executor: {reason}\n".encode())
    os._exit(_SYSTEM_FAULT)
