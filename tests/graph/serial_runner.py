"""Run a compiled graph in this process, checking everything that a scheduler relies on."""

import contextlib
import uuid
from array import array

import numpy as np

from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.recipes.interpreter import Interpreter
from tidegraph.protocol.names import CHUNK_ITEMS, OUTPUT
from tidegraph.values import decode, encode, makers, randomness


def columns(compiled):
    """Each task's inputs, and the groups and flags."""
    messages = list(compiled.structure(1))
    counts, groups, flags, inputs = (
        np.frombuffer(b"".join(getattr(m, name) for m in messages), kind).tolist()
        for name, kind in [
            ("input_counts", "<i4"),
            ("groups", "<u2"),
            ("flags", "u1"),
            ("inputs", "<i4"),
        ]
    )
    assert all(max(len(m.flags), len(m.inputs) // 4) <= CHUNK_ITEMS for m in messages)
    opening = compiled.submit(1)
    assert len(counts) == len(groups) == len(flags) == opening.tasks
    assert len(inputs) == sum(counts) == opening.edges
    assert all(group < opening.groups for group in groups)

    ends = np.cumsum(counts).tolist()
    edges = [inputs[end - count : end] for end, count in zip(ends, counts, strict=True)]
    read = set(inputs)
    for task, sources in enumerate(edges):
        assert len(set(sources)) == len(sources)
        assert all(0 <= source < task for source in sources)
        assert task in read or flags[task] & OUTPUT
    assert compiled.outputs == [task for task, flag in enumerate(flags) if flag & OUTPUT]
    return edges, groups, flags


class Run:
    """Each chunk's tasks run before the next chunk is written, as they may on a cluster."""

    def __init__(self, compiled, persisted=None):
        self.blobs, self.pulls, self.recipes, self.values = {}, [], [], []
        self.name, self.drawn = uuid.uuid4().hex, set()
        edges, _, _ = columns(compiled)
        imported = {
            task: persisted[imports.source].values[source]
            for imports in compiled.imports
            for task, source in zip(imports.tasks, imports.source_tasks, strict=True)
        }
        for chunk in compiled.recipes():
            assert chunk.first == len(self.values)
            assert (chunk.preamble is not None) == (chunk.first == 0)
            if chunk.preamble is not None:
                self.interpreter = Interpreter(chunk.preamble, self.pull, lambda: len(self.values))
            assert self.blobs.keys().isdisjoint(dict(chunk.blobs))
            self.blobs.update(chunk.blobs)
            start = 0
            for task, length in enumerate(array("i", chunk.lengths), chunk.first):
                assert 0 < length <= 2048
                self.recipes.append(chunk.data[start : start + length])
                start += length
                blobs = [self.values[source] for source in edges[task]]
                if task in imported:
                    assert not blobs
                    blobs = [imported[task]]
                with self.as_an_executor(task):
                    result = self.interpreter.run(self.recipes[-1], list(map(decode, blobs)))
                    randomness.settle()
                    self.values.append(bytes(encode(result)))
        assert len(self.values) == compiled.tasks
        self.answer = compiled.answer.assemble([decode(self.values[t]) for t in compiled.outputs])

    @contextlib.contextmanager
    def as_an_executor(self, task):
        before, drawn = (makers.running, randomness.claim), self.drawn
        makers.running = lambda: (f"{self.name}-{task}", task)
        randomness.claim = lambda *name: name not in drawn and not drawn.add(name)
        try:
            yield
        finally:
            randomness.forget()
            makers.running, randomness.claim = before

    def pull(self, blob_id):
        self.pulls.append(blob_id)
        return self.blobs[blob_id]


def get(dsk, keys, **_):
    return Run(compile_graph(dsk, keys)).answer
