"""Read a block of flat calls by columns, with the same outcome as ``scan``'s loop."""

from collections.abc import Callable, Set
from itertools import chain
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np

from tidegraph.graph.edges import Indexes
from tidegraph.graph.key_table import KeyTable, Objects, addresses, objects


class Block(NamedTuple):
    """Consecutive nodes. The ends are counted from the block's start."""

    inputs: Indexes
    edge_ends: Indexes
    slots: list[Any]
    slot_ends: Indexes
    kinds: Indexes


class BlockReader(NamedTuple):
    """For graphs whose keys are all tuples and strings."""

    table: KeyTable
    never_keys: Set[type]
    is_plain: Callable[[Any], bool]
    kind: Callable[[object, Any], int]

    def read(self, keys: list[Any], tasks: list[Any]) -> Block | None:
        """Gives ``None`` unless every task is a flat call."""
        if set(map(type, tasks)) != {tuple} or not all(tasks):
            return None
        try:
            return self._read(objects(map(itemgetter(0), keys), len(keys)), tasks)
        except (TypeError, IndexError):  # something that cannot be hashed, or an empty key
            return None

    def _read(self, initials: Objects, tasks: list[tuple[Any, ...]]) -> Block | None:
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
        for form in self.never_keys:
            others = others[others != id(form)]
        if len(others):
            return None

        named = may_be_key.nonzero()[0]
        inputs = self.table.find(items[named])
        if len(unknown := named[inputs < 0]):
            tuples = items[unknown[form_ids[unknown] == id(tuple)]]
            if not all(map(self.is_plain, tuples.tolist())):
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
        if (kinds := self._kinds(functions, initials)) is None:
            return None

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
        return Block(inputs, read_so_far[lasts], slots.tolist(), slot_ends, kinds)

    def _find_lists(self, lists: list[list[Any]]) -> tuple[Indexes, Indexes] | None:
        """The lists' lengths and their members' nodes, if those are all keys."""
        members = list(chain.from_iterable(lists))
        if not {tuple, str}.issuperset(map(type, members)):
            return None
        nodes = self.table.find(objects(members, len(members)))
        return None if (nodes < 0).any() else (_lengths(lists), nodes)

    def _kinds(self, functions: Objects, initials: Objects) -> Indexes | None:
        ids, names = addresses(functions), addresses(initials)
        changed = np.ones(len(ids), bool)
        changed[1:] = ids[1:] != ids[:-1]
        renamed = (names[1:] != names[:-1]).nonzero()[0]
        changed[renamed + 1] |= initials[renamed] != initials[renamed + 1]
        firsts = changed.nonzero()[0]
        distinct = functions[firsts].tolist()
        if not all(map(callable, distinct)):
            return None
        kinds = np.array(list(map(self.kind, distinct, initials[firsts].tolist())))
        return kinds[changed.cumsum() - 1]


def _lengths(items: list[Any]) -> Indexes:
    return np.fromiter(map(len, items), np.int64, len(items))
