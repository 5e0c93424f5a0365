"""Read a Dask graph once: who reads whom, and what each task will need in its recipe.

A *node* is a position in the graph's mapping. Nodes become tasks when they are culled and ordered.

Flat calls, such as ``(function, key, 7, [key, key])``, are parsed here. They make up nearly all of
a hand-written graph, and Dask's conversion would cost several times all the rest of compiling.
Everything else is converted by Dask, so that it means exactly what it means there.
"""

import contextlib
import functools
import importlib
import re
import sys
from collections.abc import Hashable, Mapping
from typing import TYPE_CHECKING, Any, Final, cast

import numpy as np
from numpy.typing import NDArray

from tidegraph.errors import GraphError
from tidegraph.graph.edges import Edges, Indexes
from tidegraph.graph.probing import peek
from tidegraph.integrations.dask.blocks import Block, BlockReader
from tidegraph.integrations.dask.key_table import KeyTable, objects
from tidegraph.values.codec import ATOMS, encode
from tidegraph.values.randomness import is_generator
from tidegraph.values.streams import is_bare

if TYPE_CHECKING:
    from tidegraph.integrations.dask.persisted import PersistedKey

_NUMBERS: Final = frozenset({int, float, bool})
_USUAL_KEYS: Final = frozenset({str, tuple})
_DATA: Final = frozenset({"DataNode", "ndarray"})  # kinds of node that have no keys to look up
_OF_A_COHORT: Final = re.compile(r"groupby-cohort-|groupby_.*-partial-\d+$")
_POPULAR: Final = 8  # readers of a literal, from which it is sent to them instead of being a task
_INLINED_BYTES: Final = 1 << 18
_BLOCK: Final = 4096  # nodes, whose objects should all fit in the processor's cache
_LARGE: Final = 1 << 15  # nodes, beyond which blocks are quicker than a loop
_FEW: Final = 16  # one node in this many may be read singly before a dict is worth making


def reads(node: Any) -> list[Hashable]:
    """The keys that a Dask task reads. Sorting keeps neighbouring chunks together."""
    keys = node.dependencies
    if len(keys) == 2:  # often a name and a chunk, which cannot be compared
        one, other = keys
        if (type(one) is str) != (type(other) is str):
            return [one, other] if type(one) is str else [other, one]
    if len(keys) > 1:
        try:
            return sorted(keys)
        except TypeError:
            return sorted(keys, key=repr)
    return list(keys)


class Unfinished(Exception):
    """A graph can be compiled only once its futures have finished. ``args`` are their keys."""


class Scan:
    keys: list[Any]
    tasks: list[Any]  # as given for flat calls, bare values for literals, otherwise Dask's nodes
    edges: Edges  # distinct, and never to an alias
    slots: list[Any]  # flat calls end to end, each as in ``instructions``, but with its function
    slot_bounds: Indexes
    kinds: Indexes  # nodes of one kind have the same function, and keys that start alike

    def __init__(self, graph: Mapping[Any, Any], whole: Mapping[Any, Any] | None = None) -> None:
        """``whole`` is for a subclass that has more nodes than it reads from ``graph``."""
        self.keys, self.tasks = list(graph), list(graph.values())
        self.literals: set[int] = set()
        self.inlined: dict[Hashable, Any] = {}  # literals that Dask's nodes hold instead of read
        self.repeats: dict[int, list[int]] = {}  # which input each reference is, if not the next
        self.imports: dict[int, PersistedKey] = {}
        self.missing: set[int] = set()  # nodes that stand for keys which are not in the graph
        self.has_collections = False

        self._graph = graph if whole is None else whole
        self._size = len(self._graph)
        self._index: dict[Hashable, int] | KeyTable
        self._outside: dict[Hashable, int] = {}
        self._aliases: dict[int, int] = {}  # as they are read, and likewise in columns:
        self._alias_columns: list[tuple[Indexes, Indexes]] = []
        self._targets: Indexes | None = None  # what each node stands for, if any is an alias
        self._kind_numbers: dict[tuple[int, Hashable], int] = {}
        # Numbers need not be looked up unless some key could equal one.
        self._never_keys = ATOMS - {str}
        self.futures: dict[int, Any] = {}  # their keys, by node
        self._unready: dict[int, Exception | None] = {}  # those that have failed, or are pending
        if persisted := sys.modules.get("tidegraph.integrations.dask.persisted"):  # or no future
            persisted.refuse_namesakes(self.keys, self._graph)
        self._adopt(self._read())
        if self.futures:
            self._take_in_futures()
        if self._aliases or self._alias_columns:
            self._skip_aliases()
        if self.literals and self.has_collections:
            self._inline_popular_literals()
        self._drop_repeated_edges()

    @property
    def kind_count(self) -> int:
        return len(self._kind_numbers) + 1

    def position(self, key: Hashable) -> int | None:
        """The node that computes a key."""
        node = self._index.get(key)
        return node if node is None or self._targets is None else self._targets.item(node)

    def find(self, keys: list[Hashable]) -> list[int]:
        """The nodes that compute these keys, which must all exist."""
        if isinstance(self._index, KeyTable):
            with contextlib.suppress(TypeError):
                if ((found := self._index.find(objects(keys, len(keys)))) >= 0).all():
                    return list((found if self._targets is None else self._targets[found]).tolist())
        nodes = []
        for key in keys:
            try:
                node = self.position(key)
            except TypeError:
                node = None
            if node is None:
                raise GraphError(f"{key!r} is not a key of the graph", key)
            nodes.append(node)
        return nodes

    def require_futures(self, needed: NDArray[np.bool_]) -> None:
        """Raise unless the futures among the needed nodes have values. No others matter."""
        unready = {node: error for node, error in self._unready.items() if needed[node]}
        for error in unready.values():
            if error is not None:
                raise error
        if unready:
            raise Unfinished(*map(self.futures.get, unready))

    def literal_objects(self) -> dict[Hashable, Any]:
        """The literals that are more than a number or a string, by key."""
        return self._by_key([n for n in self.literals if type(self.tasks[n]) not in ATOMS])

    def _by_key(self, literals: list[int]) -> dict[Hashable, Any]:
        """Their values, under their own keys and those of their aliases."""
        names = literals
        if literals and self._targets is not None:
            aliases = np.isin(self._targets, literals, kind="table").nonzero()[0]
            names, literals = aliases.tolist(), self._targets[aliases].tolist()
        return {self.keys[a]: self.tasks[node] for a, node in zip(names, literals, strict=True)}

    def _make_dict(self) -> dict[Hashable, int]:
        return dict(zip(self.keys, range(len(self.keys)), strict=True))

    def _read(self) -> Block:
        if not _USUAL_KEYS.issuperset(map(type, self.keys)):
            self._never_keys -= _NUMBERS
        elif len(self.keys) > _LARGE:
            return self._read_blocks(KeyTable(self.keys))
        self._index = self._make_dict()
        return self._read_singly(0, self.keys, self.tasks)

    def _read_blocks(self, table: KeyTable) -> Block:
        self._index = table
        reader = BlockReader(table, self._never_keys, self._is_plain, self._kind, reads)
        edge_bounds, slot_bounds = np.zeros((2, len(self.keys) + 1), np.int64)
        kinds, inputs = np.zeros(len(self.keys), np.int64), [_column([])]
        slots: list[Any] = []
        singly = 0
        for first in range(0, len(self.keys), _BLOCK):
            nodes = slice(first, first + _BLOCK)
            keys, tasks = self.keys[nodes], self.tasks[nodes]
            if (block := reader.read(first, keys, tasks)) is None:
                singly += sum(type(task).__name__ not in _DATA for task in tasks)
                if self._index is table and singly * _FEW > len(self.keys):
                    self._index = self._make_dict()
                block = self._read_singly(first, keys, tasks)
            kinds[nodes] = block.kinds
            edge_bounds[1:][nodes] = block.edge_bounds[1:] + edge_bounds[first]
            slot_bounds[1:][nodes] = block.slot_bounds[1:] + len(slots)
            inputs.append(block.inputs)
            slots += block.slots
        self._aliases.update(reader.aliases)
        self.has_collections |= reader.has_collections
        return Block(np.concatenate(inputs), edge_bounds, slots, slot_bounds, kinds)

    def _adopt(self, read: Block) -> None:
        """The nodes for keys that are outside the graph come last."""
        inputs, edge_bounds, self.slots, self.slot_bounds, self.kinds = read
        if outside := len(self._outside):
            self.keys += self._outside
            self.tasks += [None] * outside
            self.kinds = np.pad(self.kinds, (0, outside))
            self.slot_bounds = np.pad(self.slot_bounds, (0, outside), "edge")
            edge_bounds = np.pad(edge_bounds, (0, outside), "edge")
        self.edges = Edges(edge_bounds, inputs)

    def _read_singly(self, first: int, keys: list[Any], tasks: list[Any]) -> Block:
        """A hot loop. Its output is flat, so that the garbage collector has nothing to visit."""
        get, never_keys = self._index.get, self._never_keys
        inputs: list[int] = []
        slots: list[Any] = []
        edge_ends, slot_ends = [0], [0]
        kinds: list[int] = []
        last_function = last_initial = None
        kind = start = 0

        for key, task in zip(keys, tasks, strict=True):
            if type(task) is tuple and task and callable(function := task[0]):
                slots.append(function)
                for argument in task[1:]:
                    form = type(argument)
                    if form not in never_keys:
                        if form is tuple or form is str or form in _NUMBERS:
                            try:
                                node = get(argument)
                            except TypeError:
                                node = None
                            if node is not None:
                                inputs.append(node)
                                continue
                            if form is tuple and not self._is_plain(argument):
                                break
                        elif form is not list:
                            break
                        elif (gathered := self._find_all(argument)) is not None:
                            slots += (~(len(inputs) - start), len(gathered))
                            inputs += gathered
                            continue
                        elif not self._is_plain(argument):
                            break
                    slots.append(len(inputs) - start)
                    slots.append(argument)
                else:
                    try:
                        initial = key[0]  # a chunk's collection, or a name's first letter
                    except (TypeError, IndexError):
                        initial = None
                    if function is not last_function or initial != last_initial:
                        last_function, last_initial = function, initial
                        kind = self._kind(function, initial)
                    kinds.append(kind)
                    edge_ends.append(start := len(inputs))
                    slot_ends.append(len(slots))
                    continue
                del inputs[start:], slots[slot_ends[-1] :]
            kinds.append(self._read_other(first + len(kinds), key, task, inputs))
            edge_ends.append(start := len(inputs))
            slot_ends.append(len(slots))

        return Block(_column(inputs), _column(edge_ends), slots, _column(slot_ends), _column(kinds))

    def _find_all(self, items: list[Any]) -> list[int] | None:
        """The nodes of a list that holds only keys."""
        if not _USUAL_KEYS.issuperset(map(type, items)):
            return None
        try:
            nodes: list[Any] = list(map(self._index.get, items))
        except TypeError:
            return None
        return None if None in nodes else nodes

    def _is_plain(self, items: tuple[Any, ...] | list[Any]) -> bool:
        """Whether there are only numbers, strings and tuples of them here, and no keys."""
        for item in items:
            form = type(item)
            if form not in self._never_keys and (
                not (form in ATOMS or (form is tuple and self._is_plain(item)))
                or item in self._graph
            ):
                return False
        return True

    def _kind(self, function: object, initial: Hashable) -> int:
        """Kind 0 is for nodes that call nothing."""
        numbers = self._kind_numbers
        name = initial if isinstance(initial, str) else None
        if name and name.startswith("groupby"):  # flox has names and partials for every cohort
            function = function.func if type(function) is functools.partial else function
            name = name.partition("-")[0] if _OF_A_COHORT.match(name) else name
        return numbers.setdefault((id(function), name), len(numbers) + 1)

    def _read_other(self, node: int, key: Any, task: Any, inputs: list[int]) -> int:
        """Add the inputs of anything but a flat call, and return its kind."""
        if (form := type(task)) is np.ndarray or (
            form in ATOMS and (form in self._never_keys or task not in self._graph)
        ):
            self.literals.add(node)
            return 0
        spec = sys.modules.get("dask._task_spec") or importlib.import_module("dask._task_spec")
        if isinstance(task, spec.GraphNode):
            self.has_collections = True
        else:
            try:
                task = self.tasks[node] = spec.convert_legacy_task(key, task, self._graph)
            except RecursionError:
                raise GraphError(f"task {key!r} is nested too deeply", key) from None
            if not isinstance(task, spec.GraphNode):
                self.literals.add(node)
                return 0
        form = type(task)
        if form is spec.DataNode and isinstance(task.value, spec.TaskRef):  # older Dask's way
            form, task = spec.Alias, spec.Alias(key, task.value.key)
        if form is spec.DataNode:
            self.tasks[node] = task.value
            self.literals.add(node)
            return 0
        get = self._index.get
        if form is spec.Alias:
            source = get(task.target)
            if source == node and hasattr(task.target, "source"):  # as in ``delayed(future)``
                source = None
            self._aliases[node] = self._reach_outside(task.target) if source is None else source
            return 0
        if task.dependencies:
            for name in reads(task):
                source = get(name)
                inputs.append(self._reach_outside(name) if source is None else source)
        function = peek(task, "func", form)
        if type(key) is tuple and key:
            return self._kind(function, key[0])
        # Fused tasks all have one function, so only their names can tell them apart.
        return self._kind(function, key if function is spec._execute_subgraph else None)

    def _reach_outside(self, key: Hashable) -> int:
        """A node for a key that is not in the graph. That is an error only if it is needed."""
        from tidegraph.integrations.dask.persisted import FutureKey, PersistedKey

        node = self._outside.setdefault(key, self._size + len(self._outside))
        if isinstance(key, PersistedKey):
            self.imports[node] = key
        elif isinstance(key, FutureKey):
            self.futures[node] = key
        else:
            self.missing.add(node)
        return node

    def _take_in_futures(self) -> None:
        for node, key in self.futures.items():
            source = key.source()
            if source is None or isinstance(source, Exception):
                self._unready[node] = source
            elif isinstance(source, str):
                self.imports[node] = cast("PersistedKey", source)
            else:
                self.tasks[node] = source
                self.literals.add(node)

    def _skip_aliases(self) -> None:
        """Fusion leaves an alias for every task that it renames. Each would copy a value."""
        singly = _column(list(self._aliases)), _column(list(self._aliases.values()))
        aliases, targets = map(np.concatenate, zip(singly, *self._alias_columns, strict=True))
        self._aliases, self._alias_columns = {}, []
        self._targets = target = np.arange(len(self.keys), dtype=np.int32)
        target[aliases] = targets
        for _ in range(len(aliases).bit_length()):  # each round halves every chain
            further = target[target[aliases]]
            if (further == target[aliases]).all():
                break
            target[aliases] = further
        edges = self.edges
        edges.inputs = target[edges.inputs].astype(edges.inputs.dtype, copy=False)
        # An alias that still leads to an alias is on a cycle. Ordering reports it, if it matters.
        is_alias = np.zeros(len(target), bool)
        is_alias[aliases] = True
        if len(looping := np.unique(target[aliases][is_alias[target[aliases]]])):
            edges.counts[looping] = 1
            inputs = np.insert(edges.inputs, edges.bounds[looping], looping)
            self.edges = Edges.from_counts(edges.counts, inputs)

    def _inline_popular_literals(self) -> None:
        """Every chunk of an opened file reads one small handle. Without it, each is a true root."""
        edges = self.edges
        inlined = np.zeros(len(edges), bool)
        readers = edges.fan_out()
        literals = _column(list(self.literals))
        for node in literals[readers[literals] > 1].tolist():
            value = self.tasks[node]  # ``draws`` must see each task that is given a generator
            is_random = is_generator(value) or is_bare(value)
            if is_random or (readers[node] >= _POPULAR and _is_small(value)):
                inlined[node] = True
        self.inlined = self._by_key(inlined.nonzero()[0].tolist())
        if self.inlined:
            self.edges = edges.keeping(~inlined[edges.inputs] | self._edges_to_keep())

    def _edges_to_keep(self) -> NDArray[np.bool_]:
        """Even if they lead to an inlined literal. A flat call has no place to hold one."""
        is_flat_call = self.slot_bounds[1:] > self.slot_bounds[:-1]
        return is_flat_call.repeat(self.edges.counts)

    def _drop_repeated_edges(self) -> None:
        edges = self.edges
        if len(edges.inputs) < 2:
            return
        pairs = edges.readers() << 32 | edges.inputs
        pairs.sort()
        repeated = pairs[1:][pairs[1:] == pairs[:-1]]
        if not len(repeated):
            return
        nodes = np.unique(repeated >> 32)
        dropped = []
        for node, start in zip(nodes.tolist(), edges.bounds[nodes].tolist(), strict=True):
            places: dict[int, int] = {}
            self.repeats[node] = chosen = []
            for edge, source in enumerate(edges.of(node), start):
                if source in places:
                    dropped.append(edge)
                chosen.append(places.setdefault(source, len(places)))
        kept = np.ones(len(edges.inputs), bool)
        kept[dropped] = False
        self.edges = edges.keeping(kept)


def _column(values: list[int]) -> Indexes:
    return np.fromiter(values, np.int64, len(values))


def _is_small(value: object) -> bool:
    try:
        return len(encode(value)) <= _INLINED_BYTES
    except Exception:  # reported under its own key, when its recipe is written
        return False
