"""Turn a Dask graph into what a scheduler is sent: columns first, then a stream of recipes.

::

    compiled = compile_graph(dsk, keys)
    send(compiled.submit(graph_id, retries=2))
    for message in compiled.structure(graph_id): ...
    for chunk in compiled.recipes(): ...        # tasks run while later ones are pickled
    answer = compiled.answer.assemble(values)   # the values of ``compiled.outputs``
"""

import contextlib
import gc
from collections.abc import Hashable, Iterator
from typing import Any, Final

import numpy as np

from tidegraph.graph import adapter, once, traps
from tidegraph.graph.answer import Answer, plan_answer
from tidegraph.graph.edges import Edges, Indexes
from tidegraph.graph.fusion import Fusion
from tidegraph.graph.groups import group_tasks
from tidegraph.graph.order import order_tasks
from tidegraph.graph.packed_keys import PackedKeys
from tidegraph.graph.recipes import RecipeChunk, write_recipes
from tidegraph.graph.scan import Scan
from tidegraph.graph.zarr_writes import separate_writers
from tidegraph.protocol.jobs import Imports, Structure, Submit
from tidegraph.protocol.names import AT_MOST_ONCE, CHUNK_ITEMS, OUTPUT

__all__ = ["Answer", "CompiledGraph", "RecipeChunk", "compile_graph"]

_WORTH_PACKING: Final = 10_000  # tasks


def compile_graph(dsk: Any, keys: Any, *, finalize_locally: bool = True) -> "CompiledGraph":
    """Cull, order and number a mapping or Dask expression. Raises ``GraphError``.

    ``keys`` is one key, or nested lists of them. With ``finalize_locally``, a collection's last
    concatenation is left to ``Answer.assemble``; turn it off to persist. A graph has no tasks if
    nothing is asked of it, and must then not be submitted.
    """
    with _collector_paused():
        source = adapter.materialize(dsk, keys)
        finalizers = adapter.finalizers(source, keys) if finalize_locally else {}
        wanted, answer = plan_answer(keys, finalizers)
        # Annotations and marked functions speak of single tasks, which fusing would blur.
        if source.is_dataframe and not source.annotations and not once.in_use():
            source = _with_chains_fused(source, wanted)
        while True:  # twice at most, since replaced writes share nothing
            scan = Scan(source.graph)
            roots = scan.find(wanted)
            nodes, edges, number = order_tasks(scan, roots)
            replacements = separate_writers(traps.refuse_traps(scan, nodes))
            if not replacements:
                return CompiledGraph(scan, nodes, edges, number, number[roots], answer, source)
            source = source.replacing(replacements)


def _with_chains_fused(source: adapter.Source, wanted: list[Hashable]) -> adapter.Source:
    from tidegraph.graph.chains import fuse_chains

    scan = Scan(source.graph)
    return source.replacing(fuse_chains(source.graph, scan, scan.find(wanted)))


@contextlib.contextmanager
def _collector_paused() -> Iterator[None]:
    """Searching Dask's new objects for cycles takes a third of the time, and finds none.

    Among threads, the first to pause it resumes it, so overlapping calls cannot keep it off.
    """
    enabled = gc.isenabled()
    if enabled:
        gc.disable()
    try:
        yield
    finally:
        if enabled:
            gc.enable()


class CompiledGraph:
    """A numbered graph whose recipes are yet to be written."""

    tasks: int
    edges: int
    group_names: list[str]  # by group number, for display
    outputs: list[int]  # the tasks flagged ``OUTPUT``, ascending
    answer: Answer
    owners: list[object]  # of the ``Persisted`` handles that it reads
    imports: list[Imports]
    task_retries: list[tuple[int, int]]
    at_most_once: frozenset[int]
    fusion: Fusion

    def __init__(
        self,
        scan: Scan,
        nodes: Indexes,
        edges: Edges,
        number: Indexes,
        wanted: Indexes,
        answer: Answer,
        source: adapter.Source,
    ) -> None:
        self._scan: Scan | None = scan
        self._keys: list[Hashable] | PackedKeys = scan.keys
        self._nodes = nodes  # each task's place in the scan
        self._edges = edges
        self.tasks = len(nodes)
        self.edges = len(edges.inputs)

        self._flags = np.zeros(self.tasks, np.uint8)
        self._flags[wanted] = OUTPUT
        outputs = self._flags.nonzero()[0]
        self.outputs = outputs.tolist()
        self.answer = answer
        answer.places = outputs.searchsorted(wanted).tolist()

        self._groups, self.group_names = group_tasks(scan, nodes)
        self._find_imports(scan, number)
        self._annotate(scan, number, source.annotations)
        self.fusion = source.fusion

    def submit(self, graph: int, **options: Any) -> Submit:
        """The opening message. ``options`` are its other fields, such as ``priority``."""
        return Submit(
            graph,
            self.tasks,
            self.edges,
            len(self.group_names),
            task_retries=self.task_retries,
            imports=self.imports,
            **options,
        )

    def structure(self, graph: int) -> Iterator[Structure]:
        counts, inputs = self._edges.counts.astype("<i4"), self._edges.inputs.astype("<i4")
        columns = (counts, self._groups, self._flags, inputs)
        for start in range(0, max(self.tasks, self.edges), CHUNK_ITEMS):
            yield Structure(graph, *[c[start : start + CHUNK_ITEMS].tobytes() for c in columns])

    def recipes(self) -> Iterator[RecipeChunk]:
        """Pickle the tasks in order, once. Raises ``GraphError`` at one that cannot be pickled."""
        scan, self._scan = self._scan, None  # so that the graph is freed once it has been sent
        assert scan is not None, "recipes are written only once"
        nodes, flags = self._nodes, self._flags
        private = np.zeros(len(scan.keys), bool)
        if scan.has_collections:
            private[nodes] = (self._edges.fan_out() == 1) & (flags & OUTPUT == 0)
        return write_recipes(scan, nodes, nodes[flags & AT_MOST_ONCE > 0].tolist(), private)

    def let_go(self) -> None:
        """Once it has been sent, keep only what its errors need, and none of the caller's keys."""
        if self.tasks > _WORTH_PACKING and isinstance(self._keys, list):
            self._keys = PackedKeys(self._keys, self._nodes)
            self._nodes = np.empty(0, np.int64)
            edges = self._edges
            self._edges = Edges(edges.bounds.astype(np.int32), edges.inputs.astype(np.int32))

    def key(self, task: int) -> Hashable:
        keys = self._keys
        return keys[int(self._nodes[task])] if isinstance(keys, list) else keys[task]

    def input_keys(self, task: int) -> list[Hashable]:
        """The keys of a task's inputs, in the order that its executor is given them."""
        return [self.key(source) for source in self._edges.of(task)]

    def _find_imports(self, scan: Scan, number: Indexes) -> None:
        by_source: dict[int, Imports] = {}
        owners = {}
        for node, key in scan.imports.items():
            if (task := int(number[node])) >= 0:
                if key.graph not in by_source:
                    by_source[key.graph] = Imports(key.graph, [], [])
                by_source[key.graph].tasks.append(task)
                by_source[key.graph].source_tasks.append(key.task)
                owners[id(key.owner)] = key.owner
        self.imports = list(by_source.values())
        self.owners = list(owners.values())

    def _annotate(self, scan: Scan, number: Indexes, annotations: adapter.Annotations) -> None:
        def tasks_with(name: str) -> Iterator[tuple[int, Any]]:
            for key, value in annotations.get(name, {}).items():
                node = scan.position(key)
                if node is not None and number[node] >= 0:
                    yield int(number[node]), value

        retries = {task: int(value) for task, value in tasks_with("retries") if value is not None}
        self.task_retries = sorted(retries.items())
        marked = [task for task, value in tasks_with("at_most_once") if value]
        if once.in_use():
            marked += once.find_marked([scan.tasks[node] for node in self._nodes.tolist()])
        self.at_most_once = frozenset(marked)
        if marked:
            self._flags[marked] |= AT_MOST_ONCE
