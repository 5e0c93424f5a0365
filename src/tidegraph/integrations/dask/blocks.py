"""Read a block of a large graph by columns, with the same outcome as ``scan``'s loop.

Layers are long, so nearly every block is all flat calls, or else all Dask's tasks and aliases.
Any other block is declined, and left to the loop.
"""

import importlib
import sys
from collections.abc import Callable, Set
from itertools import chain
from operator import attrgetter, itemgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Indexes
from tidegraph.integrations.dask.key_table import KeyTable, Objects, addresses, objects

_SPEC = "dask._task_spec"


class Block(NamedTuple):
    """Consecutive nodes. The bounds are counted from the block's start."""

    inputs: Indexes
    edge_bounds: Indexes
    slots: list[Any]
    slot_bounds: Indexes
    kinds: Indexes


class BlockReader:
    """For graphs whose keys are all tuples and strings."""

    def __init__(
        self,
        table: KeyTable,
        never_keys: Set[object],
        is_plain: Callable[[Any], bool],
        kind: Callable[[object, Any], int],
        reads: Callable[[Any], list[Any]],
    ) -> None:
        self.aliases: dict[int, int] = {}
        self.has_collections = False
        self._table = table
        self._never_keys = never_keys
        self._is_plain = is_plain
        self._kind = kind
        self._reads = reads

    def read(self, first: int, keys: list[Any], tasks: list[Any]) -> Block | None:
        forms = set(map(type, tasks))
        # Importing it waits for any other thread that is halfway through.
        spec = importlib.import_module(_SPEC) if _SPEC in sys.modules else None
        try:
            if forms == {tuple} and all(tasks):
                return self._read_calls(objects(map(itemgetter(0), keys), len(keys)), tasks)
            if spec is not None and forms <= {spec.Task, spec.Alias}:
                return self._read_nodes(first, keys, tasks, spec)
        except (TypeError, IndexError):  # what cannot be hashed or sorted, or an empty key
            pass
        return None

    def _read_nodes(self, first: int, keys: list[Any], tasks: list[Any], spec: Any) -> Block | None:
        dependencies = list(map(attrgetter("dependencies"), tasks))
        counts = _lengths(dependencies)
        ordered = map(self._reads, tasks) if counts.max() > 1 else dependencies
        names = objects(chain.from_iterable(ordered), int(counts.sum()))
        inputs = self._table.find(names)
        if (inputs < 0).any():
            return None

        is_call = addresses(objects(map(type, tasks), len(tasks))) == id(spec.Task)
        calls = is_call.nonzero()[0].tolist()
        functions = [tasks[node].func for node in calls]
        initials = [
            key[0] if type(key) is tuple else key if function is spec._execute_subgraph else None
            for key, function in zip(map(keys.__getitem__, calls), functions, strict=True)
        ]
        kinds = np.zeros(len(tasks), np.int64)
        kinds[is_call] = self._kinds(objects(functions, len(calls)), objects(initials, len(calls)))

        is_edge = is_call.repeat(counts)
        aliases = (~is_call).nonzero()[0] + first
        self.aliases.update(zip(aliases.tolist(), inputs[~is_edge].tolist(), strict=True))
        self.has_collections = True
        bounds = _bounds((counts * is_call).cumsum())
        return Block(inputs[is_edge], bounds, [], np.zeros_like(bounds), kinds)

    def _read_calls(self, initials: Objects, tasks: list[tuple[Any, ...]]) -> Block | None:
        lengths = _lengths(tasks)
        lasts = lengths.cumsum() - 1
        heads = lasts + 1 - lengths
        items = objects(chain.from_iterable(tasks), int(lasts[-1]) + 1)
        forms = objects(map(type, items.tolist()), len(items))
        forms[heads] = None
        form_ids = addresses(forms)

        is_list = form_ids == id(list)
        may_be_key = (form_ids == id(tuple)) | (form_ids == id(str))
        is_literal = ~may_be_key
        is_literal[heads] = False
        others = form_ids[is_literal & ~is_list]
        for form in self._never_keys:
            others = others[others != id(form)]
        if len(others):
            return None

        named = may_be_key.nonzero()[0]
        inputs = self._table.find(items[named])
        if len(unknown := named[inputs < 0]):
            tuples = items[unknown[form_ids[unknown] == id(tuple)]]
            if not all(map(self._is_plain, tuples.tolist())):
                return None
            is_literal[unknown] = True
            named, inputs = named[inputs >= 0], inputs[inputs >= 0]
        reads = np.zeros(len(items), np.int64)  # how many inputs each item is
        reads[named] = 1

        if len(lists := is_list.nonzero()[0]):
            if (gathered := self._find_lists(items[lists].tolist())) is None:
                return None
            reads[lists], members = gathered
            listed = is_list.repeat(reads)
            singles, inputs = inputs, np.empty(len(listed), np.int64)
            inputs[listed], inputs[~listed] = members, singles
            items[lists] = reads[lists]

        functions = items[heads]
        if not all(map(callable, functions[_changes(functions)].tolist())):
            return None
        kinds = self._kinds(functions, initials)

        # Each call is its function, and then a place and a value for each literal or list.
        read_so_far = reads.cumsum()
        literals = is_literal.nonzero()[0]
        calls = np.arange(len(tasks))
        owners = calls.repeat(lengths)[literals]
        places = read_so_far[literals] - read_so_far[heads][owners]
        if len(lists):
            places = np.where(is_list[literals], ~(places - reads[literals]), places)
        slot_ends = 2 * np.bincount(owners, minlength=len(tasks)).cumsum() + calls + 1
        slots = np.empty(slot_ends[-1], object)
        slots[0], slots[slot_ends[:-1]] = functions[0], functions[1:]
        at = 2 * np.arange(len(literals)) + owners + 1
        slots[at], slots[at + 1] = places, items[literals]
        return Block(inputs, _bounds(read_so_far[lasts]), slots.tolist(), _bounds(slot_ends), kinds)

    def _find_lists(self, lists: list[list[Any]]) -> tuple[Indexes, Indexes] | None:
        """The lists' lengths and their members' nodes, if those are all keys."""
        members = list(chain.from_iterable(lists))
        if not {tuple, str}.issuperset(map(type, members)):
            return None
        nodes = self._table.find(objects(members, len(members)))
        return None if (nodes < 0).any() else (_lengths(lists), nodes)

    def _kinds(self, functions: Objects, initials: Objects) -> Indexes:
        changed = _changes(initials)
        later = changed.nonzero()[0][1:]
        changed[later] = initials[later] != initials[later - 1]
        changed |= _changes(functions)
        runs = map(self._kind, functions[changed].tolist(), initials[changed].tolist())
        kinds: Indexes = np.fromiter(runs, np.int64)[changed.cumsum() - 1]
        return kinds


def _changes(items: Objects) -> NDArray[np.bool_]:
    """Whether each is another object than the one before."""
    ids = addresses(items)
    changed = np.ones(len(ids), bool)
    changed[1:] = ids[1:] != ids[:-1]
    return changed


def _bounds(ends: Indexes) -> Indexes:
    return np.concatenate(([0], ends))


def _lengths(items: list[Any]) -> Indexes:
    return np.fromiter(map(len, items), np.int64, len(items))
