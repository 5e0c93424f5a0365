"""Write a graph's recipes, a chunk at a time, in task order."""

import marshal
from array import array
from collections.abc import Hashable, Iterable, Iterator
from functools import cached_property
from typing import TYPE_CHECKING, Any, Final, NamedTuple

import numpy as np

from tidegraph.errors import GraphError
from tidegraph.graph.collector import collector_paused
from tidegraph.graph.edges import Indexes, alike, taken
from tidegraph.graph.order.streaming import Mask
from tidegraph.graph.recipes import blobs
from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.literals import LiteralPool
from tidegraph.integrations.dask.scan import Scan
from tidegraph.values import nans
from tidegraph.values.arrays import is_plain
from tidegraph.values.codec import ATOMS

if TYPE_CHECKING:
    from tidegraph.integrations.dask.translate import Translator

MAX_RECIPE: Final = 2048
_FIRST_CHUNK: Final = 512  # small, so that workers start soon
_MAX_CHUNK: Final = 4096
MAX_BLOB_BYTES: Final = 16 << 20  # a chunk ends early rather than gather more than this
FEWEST_ALIKE: Final = 8  # tasks that are worth translating together
MARSHAL: Final = 2  # later formats spend time looking for repeated objects

_STRINGS: Final = (str, bytes)
_IDENTITY: Final = marshal.dumps((op.EXPRESSION, [op.VARIABLE, 0]), MARSHAL)


class RecipeChunk(NamedTuple):
    """Send the preamble if there is one, then the blobs, then the recipes."""

    first: int  # the task of the first recipe
    tasks: int
    data: bytes  # the recipes, end to end; none is empty or longer than 2 kB
    lengths: bytes  # int32 a recipe
    blobs: list[tuple[int, bytes]]  # by id; a blob can be of any size
    preamble: bytes | None  # in the first chunk only; at most about 64 kB
    harmless: bool  # so far, the graph has only ``known_code``
    libraries: frozenset[str]  # that it has named so far


def write_recipes(writer: "RecipeWriter", nodes: Indexes, private: Mask) -> Iterator[RecipeChunk]:
    first, named, size = 0, 0, _FIRST_CHUNK
    while first < len(nodes):
        with collector_paused():
            recipes = writer.write(nodes[first : first + size])
        preamble, new_blobs = writer.pool.flush()
        while named < first + len(recipes):
            block = nodes[named : named + blobs.NAMES_PER_BLOCK]
            names = blobs.encode_names(writer.names(block))
            new_blobs.append((blobs.names_blob_id(named), names))
            named += len(block)
        lengths, count = array("i", map(len, recipes)), len(recipes)
        data, code = bytearray().join(recipes), writer.pool.code
        if len(flagged := private[nodes[first : first + count]].nonzero()[0]):
            np.frombuffer(data, np.uint8)[(np.cumsum(lengths) - lengths)[flagged]] |= op.PRIVATE
        found = new_blobs, preamble, code.harmless, frozenset(code.libraries)
        yield RecipeChunk(first, count, bytes(data), lengths.tobytes(), *found)
        first += count
        size = min(2 * count, _MAX_CHUNK)


class RecipeWriter:
    """``protected`` nodes run at most once. The value of a ``private`` one has a single reader."""

    def __init__(self, scan: Scan, protected: set[int], private: Mask) -> None:
        self.pool = LiteralPool()
        self.pool.users.named = lambda node: (scan.keys[node], scan.tasks[node])
        self.outputs: set[int] = set()  # the literals among them, which may be lost and remade
        self._scan = scan
        self._protected = protected
        self._private = private
        self._unusual = protected.union(scan.repeats)  # which are always written singly
        self._references: dict[int, int] = {}  # of flat calls' functions, by their ids

    @cached_property
    def _objects(self) -> dict[Hashable, Any]:
        return self._scan.literal_objects()

    @cached_property
    def _read_objects(self) -> set[Hashable]:
        return self._objects.keys() - self._scan.inlined

    @cached_property
    def _translator(self) -> "Translator":
        from tidegraph.integrations.dask.translate import Translator  # which imports Dask

        return Translator(self.pool, self._objects)

    def write(self, nodes: Indexes) -> list[bytes]:
        """Recipes for these nodes, or for the first few if they hold a lot of data."""
        scan, references, dumps = self._scan, self._references, marshal.dumps
        slots, unusual, nan = scan.slots, self._unusual, nans.MARSHALLED
        starts, ends = scan.slot_bounds[nodes].tolist(), scan.slot_bounds[nodes + 1].tolist()
        recipes: list[bytes] = []
        node, written = -1, self._write_together(nodes)
        try:
            for node, start, end in zip(nodes.tolist(), starts, ends, strict=True):
                if start < end and node not in unusual:
                    call = slots[start:end]
                    reference = references.get(id(call[0]))
                    if reference is not None:
                        call[0] = reference
                        try:
                            recipe = dumps(call, MARSHAL)
                            if len(recipe) <= MAX_RECIPE and nan not in recipe:
                                recipes.append(recipe)
                                continue
                        except ValueError:  # a string of over 2 GB
                            pass
                recipes.append(written.get(node) or self._write_slowly(node, slots[start:end]))
                if self.pool.pending_bytes > MAX_BLOB_BYTES:
                    break
        except Exception as error:
            raise self.unpicklable(node, error) from error
        return recipes

    def names(self, nodes: Indexes) -> list[Hashable]:
        """For a block of names."""
        return taken(self._scan.keys, nodes)

    def _write_together(self, nodes: Indexes) -> dict[int, bytes]:
        """The recipes of those among Dask's tasks that need nothing new from the pool."""
        scan = self._scan
        written: dict[int, bytes] = {}
        if self.pool.is_empty or len(nodes) < FEWEST_ALIKE:
            return written
        kinds = scan.kinds[nodes] * (scan.slot_bounds[nodes] == scan.slot_bounds[nodes + 1])
        common = (kinds > 0) & (np.bincount(kinds)[kinds] >= FEWEST_ALIKE)
        for own in alike(nodes[common], kinds[common]):
            from tidegraph.integrations.dask.columns import Columns  # which imports Dask

            chosen = own[~np.fromiter(map(self._unusual.__contains__, own.tolist()), bool)]
            if tasks := taken(scan.tasks, chosen):
                expressions = Columns(self.pool, scan.inlined, self._read_objects).tasks(tasks)
                written.update(self._marshalled(chosen, expressions))
        return written

    def _marshalled(
        self, nodes: Indexes, expressions: Iterable[Any]
    ) -> Iterator[tuple[int, bytes]]:
        keys = taken(self._scan.keys, nodes)
        for node, key, expression in zip(nodes.tolist(), keys, expressions, strict=True):
            body = self._passed_on(node, expression) if type(key) is str else expression
            try:
                recipe = marshal.dumps((op.EXPRESSION, body), MARSHAL)
            except ValueError:  # part of it is unsettled
                continue
            if len(recipe) <= MAX_RECIPE:
                yield node, recipe

    def _passed_on(self, node: int, expression: Any) -> Any:
        """A Delayed may return a generator; a chunk, whose key is a tuple, never does.

        Its reader runs it, perhaps twice, so it must not come of a protected task.
        """
        is_passed = self._private[node] and node not in self._protected
        return [op.PASS_ON, expression] if is_passed else expression

    def begin(self, node: int) -> None:
        """Say whose literals the pool is about to be given."""
        self.pool.users.task = node

    def unpicklable(self, node: int, error: Exception) -> GraphError:
        key = self._scan.keys[node]
        return GraphError(f"task {key!r} cannot be pickled: {type(error).__name__}: {error}", key)

    def _write_slowly(self, node: int, call: list[Any]) -> bytes:
        scan = self._scan
        self.begin(node)
        if call:
            function = call[0]
            call[0] = self._references[id(function)] = self.pool.share(function)
            recipe = b""
            if any(type(part) in _STRINGS and len(part) > MAX_RECIPE for part in call):
                # The fast path would copy that string for each task, only to find it too long.
                del self._references[id(function)]
            else:
                recipe = marshal.dumps(call, MARSHAL)
            if id(function) in self.pool.generators:  # later tasks get another copy
                self._references.pop(id(function), None)
            # Long literals may be in many other tasks too, and a NaN may have a name.
            if not 0 < len(recipe) <= MAX_RECIPE or nans.MARSHALLED in recipe:
                recipe = marshal.dumps((op.EXPRESSION, self._spell_out(node, call)), MARSHAL)
        elif node in scan.imports:
            return _IDENTITY
        elif node in scan.literals:
            value = scan.tasks[node]
            may_vary = node in self.outputs and not (type(value) in ATOMS or is_plain(value))
            expression = self.pool.verbatim(value) if may_vary else self.pool.literal(value)
            recipe = marshal.dumps((op.EXPRESSION, expression), MARSHAL)
        else:
            expression = self._translator.translate(scan.tasks[node], scan.inlined)
            if type(scan.keys[node]) is str:
                expression = self._passed_on(node, expression)
            recipe = marshal.dumps((op.EXPRESSION, expression), MARSHAL)
        return self.wrapped(node, recipe)

    def wrapped(self, node: int, recipe: bytes) -> bytes:
        if node in self._scan.repeats:
            recipe = marshal.dumps((op.REPEATING, (self._scan.repeats[node], recipe)), MARSHAL)
        if node in self._protected:
            recipe = marshal.dumps((op.PROTECTED, recipe), MARSHAL)
        return self.fitted(recipe)

    def fitted(self, recipe: bytes) -> bytes:
        """The recipe, or a reference to it if it is too long to travel with its task."""
        if len(recipe) > MAX_RECIPE:
            recipe = marshal.dumps((op.STORED, self.pool.store(recipe)), MARSHAL)
        return recipe

    def _spell_out(self, node: int, call: list[Any]) -> list[Any]:
        """A flat call as an expression, in which literals can be shared."""
        count = len(self._scan.repeats.get(node) or self._scan.edges.of(node))
        arguments: list[Any] = [[op.VARIABLE, index] for index in range(count)]
        for at in range(len(call) - 2, 0, -2):
            place, literal = call[at : at + 2]
            if place >= 0:
                arguments.insert(place, self.pool.literal(literal))
            else:
                gathered = slice(~place, ~place + literal)
                arguments[gathered] = [[op.LIST, *arguments[gathered]]]
        return [op.CALL, [op.SHARED, call[0]], *arguments]
