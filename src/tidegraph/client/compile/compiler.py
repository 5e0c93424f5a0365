"""Turn a Dask graph into what a scheduler is sent: columns first, then a stream of recipes.

::

    compiled = compile_graph(dsk, keys)
    send(compiled.submit(graph_id, retries=2))
    for message in compiled.structure(graph_id): ...
    for chunk in compiled.recipes(): ...        # tasks run while later ones are pickled
    answer = compiled.answer.assemble(values)   # the values of ``compiled.outputs``
"""

import functools
import numbers
import sys
from collections.abc import Callable, Hashable, Iterator, Mapping
from datetime import timedelta
from typing import TYPE_CHECKING, Any, Final, NamedTuple

import numpy as np

from tidegraph.client.compile.exchanges import find_exchanges, find_parties
from tidegraph.client.compile.groups import group_chains, group_tasks
from tidegraph.client.compile.packed_keys import PackedKeys
from tidegraph.client.compile.recipe_writer import RecipeChunk, RecipeWriter, write_recipes
from tidegraph.errors import GraphError
from tidegraph.graph import once
from tidegraph.graph.answer import Answer, plan_answer
from tidegraph.graph.collector import collector_paused
from tidegraph.graph.edges import Edges, Indexes
from tidegraph.graph.order import priorities
from tidegraph.graph.order.plan import make_plan
from tidegraph.integrations import writers
from tidegraph.integrations.dask import adapter, shuffles
from tidegraph.integrations.dask.calls import Name, find_calls
from tidegraph.integrations.dask.fusion import Fusion
from tidegraph.integrations.dask.numbering import order_tasks
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.writers import file_calls
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.protocol.jobs import Exchange, Imports, Structure, Submit
from tidegraph.protocol.names import AT_MOST_ONCE, CHUNK_ITEMS, LONGEST_TIMEOUT, OUTPUT, WRITES
from tidegraph.protocol.resources import SLOTS, checked_resources
from tidegraph.protocol.views import Capacity

if TYPE_CHECKING:  # it imports Dask, which a graph of plain functions does not need
    from tidegraph.client.compile.cones import Cones
    from tidegraph.client.compile.layered import Layered

__all__ = [
    "Answer",
    "CompiledGraph",
    "RecipeChunk",
    "Setting",
    "Timeout",
    "compile_graph",
    "retries_allowed",
    "seconds_allowed",
    "whole_priority",
]

Timeout = float | str | timedelta | None
"""Seconds, or a length of time as Dask writes it, such as ``"10 minutes"``."""

_WORTH_PACKING: Final = 10_000  # tasks
_LARGEST: Final = 2**63 - 1  # of the integers that a message can hold


class Setting(NamedTuple):
    """Where and how a graph will run, which decides how many of its tasks may share a cone."""

    capacity: Capacity
    loads_apart: bool = False  # each must fail, or be tried again, by itself


def compile_graph(
    dsk: Any, keys: Any, *, finalize_locally: bool = True, setting: Setting | None = None
) -> "CompiledGraph":
    """Cull, order and number a mapping or Dask expression. Raises ``GraphError``.

    ``keys`` is one key, or nested lists of them. With ``finalize_locally``, a collection's last
    concatenation is left to ``Answer.assemble``; turn it off to persist. A graph has no tasks if
    nothing is asked of it, and must then not be submitted. Without a ``setting`` it has no cones.
    """
    with adapter.common_need(dsk) as need:
        compiled = _compile(dsk, keys, finalize_locally, setting)
    if need:
        compiled.needs = [need]
    return compiled


def _compile(
    dsk: Any, keys: Any, finalize_locally: bool, setting: Setting | None
) -> "CompiledGraph":
    with collector_paused(building=not isinstance(dsk, Mapping)):
        if (compiled := _compile_layers(dsk, keys, finalize_locally, setting)) is not None:
            return compiled
        source = adapter.materialize(dsk, keys)
        if source.is_expression and once.in_use():
            source = _with_marked_steps_shared(source)
        if finalize_locally:
            source = adapter.with_finalizers_apart(source, keys)
        finalizers = adapter.finalizers(source, keys) if finalize_locally else {}
        wanted, answer = plan_answer(keys, finalizers)
        # Annotations and marked functions speak of single tasks, which fusing would blur.
        if source.is_dataframe and not source.annotations and not once.is_in(source.graph):
            source = _with_chains_fused(source, wanted)
        scan, roots, (nodes, edges, number) = _ordered(source, wanted)
        if scan.has_collections and (inlined := _transposes_inlined(source, scan)):
            source = source.replacing(inlined)
            scan, roots, (nodes, edges, number) = _ordered(source, wanted)
        calls = find_calls(scan, nodes, _needs_a_look)
        shuffles.refuse_unsupported(calls)
        files = None
        if calls:  # whatever replaces one of these tasks inherits its mark
            marks = {"writes": {call.key: True for call in calls}}
            source = source._replace(annotations={**source.annotations, **marks})
        if sole := file_calls.select(calls):
            from tidegraph.integrations.writers import one_writer  # which imports Dask

            source, wanted, files = one_writer.plan(source, scan, sole, wanted)
            answer.client_tasks = files.client_tasks
            scan, roots, (nodes, edges, number) = _ordered(source, wanted)
            calls = find_calls(scan, nodes, _needs_a_look)
        if (apart := writers.apart_from_readers(source, calls)) is not source:
            scan, roots, (nodes, edges, number) = _ordered(source := apart, wanted)
            calls = find_calls(scan, nodes, _needs_a_look)
        safe, files = writers.make_safe(source, calls, scan, nodes, files)
        if safe is not source:
            scan, roots, (nodes, edges, number) = _ordered(safe, wanted)
        ranks = dict(_annotated(scan, number, safe.annotations, "priority"))
        if (better := priorities.reorder(edges, ranks) if ranks else None) is not None:
            nodes = nodes[better]
            edges, number = scan.edges.renumbered(nodes)
        if files is not None:
            files.find_followers(functools.partial(_task_of, scan, number), edges, scan, nodes)
        compiled = CompiledGraph(scan, nodes, edges, number, number[roots], answer, safe, files)
        compiled.priority, compiled.in_order = (
            whole_priority(max(ranks.values(), default=0)),
            better is not None,
        )
        return compiled


def _compile_layers(
    dsk: Any, keys: Any, finalize_locally: bool, setting: Setting | None
) -> "CompiledGraph | None":
    """The quick way, for a large array graph in which no task has to be rewritten."""
    if isinstance(dsk, Mapping) or "dask.array" not in sys.modules:
        return None
    from tidegraph.client.compile.cones import with_cones
    from tidegraph.client.compile.layered import order_layers, read_layers

    with adapter.reading_annotations():
        read = read_layers(dsk, keys, finalize_locally, _needs_a_look)
    if read is None:
        return None
    (nodes, edges, number), cones = order_layers(read), None
    if setting is not None:
        nodes, edges, number, cones = with_cones(read, nodes, edges, number, *setting)
    scan, wanted = read.chains.scan, number[read.roots]
    return CompiledGraph(
        scan, nodes, edges, number, wanted, read.answer, read.source, read.files, read, cones
    )


def _ordered(
    source: adapter.Source, wanted: list[Hashable]
) -> tuple[Scan, list[int], tuple[Indexes, Edges, Indexes]]:
    scan = Scan(source.graph)
    roots = scan.find(wanted)
    return scan, roots, order_tasks(scan, roots)


def _annotated(
    scan: Scan, number: Indexes, annotations: adapter.Annotations, name: str
) -> Iterator[tuple[int, Any]]:
    for key, value in annotations.get(name, {}).items():
        if (task := _task_of(scan, number, key)) >= 0:
            yield task, value


def _task_of(scan: Scan, number: Indexes, key: Hashable) -> int:
    return -1 if (node := scan.position(key)) is None else int(number[node])


def seconds_allowed(timeout: Timeout) -> float:
    """A timeout as the scheduler wants it: seconds, or 0 for no limit."""
    if timeout is None:
        return 0.0
    if isinstance(timeout, str | timedelta):
        from dask.utils import parse_timedelta

        timeout = parse_timedelta(timeout)
    if not timeout > 0:
        raise ValueError(f"a task's timeout must be above zero, not {timeout}")
    return float(timeout) if timeout <= LONGEST_TIMEOUT else 0.0


def retries_allowed(retries: Any) -> int:
    """As the scheduler wants them. More than it can count are as good as that many."""
    if not float(retries) >= 0:
        raise ValueError(f"retries cannot be {retries}")
    return _LARGEST if float(retries) >= _LARGEST else int(retries)


def _slots_for(cores: Any) -> dict[str, float]:
    if cores is not None and not (
        isinstance(cores, numbers.Integral) and 0 < int(cores) < _LARGEST
    ):
        raise ValueError(f"cores must be a whole number above zero, and not {cores!r:.200}")
    return {} if cores in (None, 1) else {SLOTS: float(cores)}


def whole_priority(priority: Any) -> int:
    if not abs(float(priority)) > _LARGEST:
        return int(priority)
    return _LARGEST if priority > 0 else -_LARGEST


def _needs_a_look(name: Name) -> bool:
    return writers.is_writer(name) or file_calls.uses_target(name) or bool(shuffles.objection(name))


def _with_marked_steps_shared(source: adapter.Source) -> adapter.Source:
    from tidegraph.integrations.dask.shared_marks import (
        with_marked_steps_shared,  # which imports Dask
    )

    return with_marked_steps_shared(source)


def _with_chains_fused(source: adapter.Source, wanted: list[Hashable]) -> adapter.Source:
    from tidegraph.integrations.dask.chains import fuse_chains

    scan = Scan(source.graph)
    return source.replacing(fuse_chains(source.graph, scan, scan.find(wanted)))


def _transposes_inlined(source: adapter.Source, scan: Scan) -> dict[Hashable, dict[Hashable, Any]]:
    from tidegraph.integrations.dask.transposes import inline_transposes  # which imports Dask

    return inline_transposes(source.graph, scan)


class CompiledGraph:
    """A numbered graph whose recipes are yet to be written."""

    tasks: int
    edges: int
    group_names: list[str]  # by group number, for display
    outputs: list[int]  # the tasks flagged ``OUTPUT``, ascending
    answer: Answer
    owners: list[object]  # of the ``Persisted`` handles that it reads
    reads_kept: bool  # persisted data, or any future
    imports: list[Imports]
    exchanges: list[Exchange]
    needs: list[dict[str, float]]
    task_retries: list[tuple[int, int]]
    task_timeouts: list[tuple[int, float]]
    at_most_once: frozenset[int]
    fusion: Fusion
    ignored_annotations: frozenset[str]
    files: FileWrites | None  # the client's part in writing them
    priority = 0  # the highest that an annotation gives
    in_order = False  # annotations give different priorities

    def __init__(
        self,
        scan: Scan,
        nodes: Indexes,
        edges: Edges,
        number: Indexes,
        wanted: Indexes,
        answer: Answer,
        source: adapter.Source,
        files: FileWrites | None,
        layered: "Layered | None" = None,
        cones: "Cones | None" = None,
    ) -> None:
        self._cones = cones
        self._loads = cones and cones.loads()
        self._load_keys: PackedKeys | None = None
        self._chains = chains = layered.chains if layered else None
        self._scan: Scan | None = scan
        self._keys: list[Hashable] | PackedKeys = scan.keys
        self._nodes = nodes  # each task's place in the scan
        self._edges = edges
        self.tasks = len(nodes)
        self._members = len(cones.nodes if cones else nodes)
        self.edges = len(edges.inputs)

        self._flags = np.zeros(self.tasks, np.uint8)
        self._flags[wanted] = OUTPUT
        outputs = self._flags.nonzero()[0]
        self.outputs = outputs.tolist()
        self.answer = answer
        answer.places = outputs.searchsorted(wanted).tolist()

        if chains is None:
            self._groups, self.group_names = group_tasks(scan, nodes)
        else:
            firsts = chains.firsts(cones.principals() if cones else nodes)
            self._groups, self.group_names = group_chains(scan, firsts, nodes)
        self._plan = make_plan(edges)
        self._find_imports(scan, number)
        self._annotate(scan, number, source.annotations)
        needs = dict(_annotated(scan, number, source.annotations, "resources"))
        cores = dict(_annotated(scan, number, source.annotations, "cores"))
        if layered is None:
            parties = find_parties(scan, nodes)
        else:
            self._flags[number[layered.stores]] |= WRITES
            if (parties := layered.exchanges).calls:  # a merge is the first step of its task
                number = number.copy()
                number[layered.chains.heads[nodes]] = np.arange(self.tasks)
        self.exchanges = find_exchanges(parties, scan, number, edges, self._flags)
        self._find_needs(needs, cores)
        self.fusion = source.fusion
        self.ignored_annotations = source.ignored
        self.files = files

    def submit(self, graph: int, **options: Any) -> Submit:
        """The opening message. ``options`` are its other fields, such as ``priority``."""
        return Submit(
            graph,
            self.tasks,
            self.edges,
            len(self.group_names),
            task_retries=self.task_retries,
            task_timeouts=self.task_timeouts,
            imports=self.imports,
            width=self._plan.width,
            peak=self._plan.peak,
            exchanges=self.exchanges,
            needs=self.needs,
            needy=self._needy,
            in_order=self.in_order,
            **options,
        )

    def group_sizes(self) -> list[int]:
        sizes: list[int] = np.bincount(self._groups, minlength=len(self.group_names)).tolist()
        return sizes

    def structure(self, graph: int) -> Iterator[Structure]:
        counts, inputs = self._edges.counts.astype("<i4"), self._edges.inputs.astype("<i4")
        columns = (counts, self._groups, self._flags, inputs, self._plan.places)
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
            for exchange in self.exchanges:  # every merge sees a split
                private[nodes[self._edges.of(exchange.barrier)]] = False
        chains, cones, self._chains, self._cones = self._chains, self._cones, None, None
        protected = set(nodes[flags & AT_MOST_ONCE > 0].tolist())
        if chains is None:
            writer = RecipeWriter(scan, protected, private)
        elif cones is None:
            from tidegraph.client.compile.chain_writer import ChainWriter

            writer = ChainWriter(chains, protected, private)
        else:
            from tidegraph.client.compile.cone_writer import ConeWriter

            writer = ConeWriter(chains, protected, private, cones, self._edges)
        if scan.literals:
            writer.outputs = scan.literals.intersection(nodes[self.outputs].tolist())
        return write_recipes(writer, scan, nodes, private)

    def let_go(self) -> None:
        """Once it has been sent, keep only what its errors need, and none of the caller's keys."""
        if self._members > _WORTH_PACKING and not isinstance(self._keys, PackedKeys):
            self._load_keys = PackedKeys(self._keys, self._loads.inputs) if self._loads else None
            self._keys = PackedKeys(self._keys, self._nodes)
            self._nodes = np.empty(0, np.int64)
            edges = self._edges
            self._edges = Edges(edges.bounds.astype(np.int32), edges.inputs.astype(np.int32))

    def replace_handles(self, replace: Callable[[Any], Hashable]) -> None:
        """Once it has been sent, stop keeping alive the persisted data that it reads."""
        assert not isinstance(self._keys, PackedKeys), "keys are packed only afterwards"
        self.owners = []
        for node in self._imported_nodes:
            self._keys[node] = replace(self._keys[node])

    def key(self, task: int) -> Hashable:
        keys = self._keys
        return keys[task] if isinstance(keys, PackedKeys) else keys[int(self._nodes[task])]

    def load_keys(self, task: int) -> list[Hashable]:
        """The keys of the user's code that a cone runs, apart from its own key."""
        if self._loads is None:
            return []
        if self._load_keys is None:
            return [self._keys[node] for node in self._loads.of(task)]
        return [self._load_keys[at] for at in range(*self._loads.bounds[task : task + 2].tolist())]

    def input_keys(self, task: int) -> list[Hashable]:
        """The keys of a task's inputs, in the order that its executor is given them."""
        return [self.key(source) for source in self._edges.of(task)]

    def _find_imports(self, scan: Scan, number: Indexes) -> None:
        by_source: dict[int, Imports] = {}
        owners = {}
        self._imported_nodes = list(scan.imports)
        for node, key in scan.imports.items():
            if (task := int(number[node])) >= 0:
                if key.graph not in by_source:
                    by_source[key.graph] = Imports(key.graph, [], [])
                by_source[key.graph].tasks.append(task)
                by_source[key.graph].source_tasks.append(key.task)
                owners[id(key.owner)] = key.owner
        self.imports = list(by_source.values())
        self.owners = list(owners.values())
        self.reads_kept = bool(owners or scan.futures)

    def _find_needs(self, resources: dict[int, Any], cores: dict[int, Any]) -> None:
        never_run = {exchange.barrier for exchange in self.exchanges}
        never_run.update(task for listed in self.imports for task in listed.tasks)
        distinct: dict[tuple[tuple[str, float], ...], int] = {}
        pairs = {}
        for task in resources | cores:
            try:
                amounts = checked_resources(resources.get(task) or {}) | _slots_for(cores.get(task))
                need = tuple(sorted(amounts.items()))
            except ValueError as error:
                raise GraphError(f"task {self.key(task)!r}: {error}", self.key(task)) from None
            if need and task not in never_run:
                pairs[task] = distinct.setdefault(need, len(distinct))
        self.needs = list(map(dict, distinct))
        is_common = len(distinct) == 1 and len(pairs) + len(never_run) == self.tasks
        self._needy = b"" if is_common else np.array(sorted(pairs.items()), "<i4").tobytes()

    def _annotate(self, scan: Scan, number: Indexes, annotations: adapter.Annotations) -> None:
        tasks_with = functools.partial(_annotated, scan, number, annotations)
        retries = {task: retries_allowed(n) for task, n in tasks_with("retries") if n is not None}
        self.task_retries = sorted(retries.items())
        timeouts = {task: seconds_allowed(value) for task, value in tasks_with("timeout")}
        self.task_timeouts = sorted(timeouts.items())
        self._flags[[task for task, _ in tasks_with("writes")]] |= WRITES
        marked = [task for task, value in tasks_with("at_most_once") if value]
        if once.in_use() and self._chains is None:
            marked += once.find_marked([scan.tasks[node] for node in self._nodes.tolist()])
        self.at_most_once = frozenset(marked)
        if marked:
            self._flags[marked] |= AT_MOST_ONCE
