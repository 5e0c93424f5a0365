"""Encode the functions and literals in a graph, sending each large or repeated one once.

A small object travels inside the recipe of the first task that uses it, since most are used by
only one. At its second use it is put in the pool, as functions and large objects always are.
Small things in the pool are packed into pages, so that one pull fetches many.
"""

import enum
import functools
import marshal
import pickle
import types
from collections.abc import Callable, Hashable, Sequence
from operator import is_
from typing import Any, Final, NamedTuple

from xxhash import xxh3_128

from tidegraph.graph.recipes import blobs, carried, cohorts, draws, entangled, known_code
from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.interpreter import has_state, is_floxs, load_copy, load_shared
from tidegraph.values import nans, randomness, sharing
from tidegraph.values.arrays import is_plain
from tidegraph.values.codec import SCALARS, Parts, SuppliedPickler, ValuePickler, Verbatim, encode
from tidegraph.values.origins import literal_place, new_name

_SHORT_STRING: Final = 256
SHORT_SEQUENCE: Final = 32
_SHORT_LIST: Final = 6
_INLINE_BYTES: Final = 1024
_PAGED_BYTES: Final = 16 << 10  # anything larger is a blob of its own
_PAGE_BYTES: Final = 48 << 10
_MOST_STATES: Final = 1024
_LARGE_STATE: Final = 64  # objects

_SIMPLE: Final = SCALARS | {str, bytes, slice, tuple}
EXACT: Final = SCALARS - {float}  # a NaN may have a name
_DEFINITIONS: Final = (types.FunctionType, type)
_CODE: Final = frozenset({types.FunctionType, types.BuiltinFunctionType, type})

UNSETTLED: Final = object()
"""Stands for an expression that has yet to be made. Marshal refuses whatever holds it."""


class LiteralPool:
    def __init__(self) -> None:
        self.pending_bytes = 0
        self.code = known_code.Survey()
        self.importable: dict[int, object] = {}  # by id: what cloudpickle has left to pickle
        self._references: dict[int, int] = {}  # by id
        self._met: dict[int, object] = {}  # by id, which holding the object keeps from reuse
        self._by_content: dict[bytes, int] = {}
        self._page: list[bytes] = []
        self._page_id = 0
        self._page_bytes = 0
        self._blob_count = 0
        self._preamble: bytes | None = None
        self._blobs: list[tuple[int, bytes]] = []
        self._noted: list[tuple[Any, list[Any]]] | None = None  # a call's, with their expressions
        self._inner: list[Any] = []  # the literals of the calls that are fused into it
        self.is_one_call = False  # whether those count as its own
        self._states: dict[int, entangled.State] = {}  # by id
        self._large_states: dict[int, entangled.State] = {}  # which are never forgotten
        self._links: dict[tuple[int, ...], list[list[int]]] = {}  # among several of those
        self._sizes: dict[int, int] = {}  # of what is too large for a page, by id
        self._grouped: set[int] = set()
        self._groups: dict[tuple[int, ...], int] = {}  # references, by their members' ids
        self._models: dict[Hashable, Any] = {}  # of flox's partials
        self._allowance = entangled.Allowance()
        self.users = draws.Users()
        self.generators: dict[int, list[Any]] = {}  # the random ones in a literal, by its id
        self._variants: dict[tuple[int, ...], int] = {}  # references, with some of those refusing
        self._encoding: list[list[Any]] = []  # of each literal under way: its generators so far

    @property
    def is_empty(self) -> bool:
        return not self._references

    def flush(self) -> tuple[bytes | None, list[tuple[int, bytes]]]:
        """The preamble, the first time, and the blobs that are new."""
        if self._page or not self._page_id:
            self._turn_page()
        flushed = self._preamble, self._blobs
        self._preamble, self._blobs, self.pending_bytes = None, [], 0
        return flushed

    def literal(self, value: Any) -> Any:
        """An expression for a value that is passed as it is."""
        return self._spelled(value, self._object)

    def settled(self, value: Any, noted: list[Any]) -> Any:
        """The same, but only from what is in the pool already, and is the same for every task.

        Its objects are added to ``noted``, for the caller to see that they are not ``linked``.
        """

        def pooled(item: Any) -> Any:
            if (expression := _short(item)) is None:
                if id(item) not in self._references or id(item) in self.generators:
                    return UNSETTLED
                expression = _placed(item, [op.SHARED, self._references[id(item)]])
            noted.append(item)
            return expression

        return self._spelled(value, pooled)

    def changeable(self, values: list[Any]) -> list[Any]:
        return [x for x in values if id(x) not in self.importable and self._state(x)]

    def _spelled(self, value: Any, other: Callable[[Any], Any]) -> Any:
        """Spell out what is simple, and ask ``other`` about the rest."""
        kind = type(value)
        if kind is float and nans.stand_in(value):
            return [op.SHARED, self.share(value)]
        if kind in SCALARS or ((kind is str or kind is bytes) and len(value) <= _SHORT_STRING):
            return value
        if kind is slice:
            parts = value.start, value.stop, value.step
            if SCALARS.issuperset(map(type, parts)):
                return [op.SLICE, *parts]
        elif kind is tuple and len(value) <= SHORT_SEQUENCE:
            if EXACT.issuperset(map(type, value)):
                return value
            if _SIMPLE.issuperset(map(type, value)):
                items = [self._spelled(item, other) for item in value]
                return value if all(map(is_, items, value)) else [op.TUPLE, *items]
        return other(value)

    def _object(self, value: Any) -> list[Any]:
        expression = _short(value) or self._pickled(value)
        if self._noted is not None and id(value) not in self.importable:
            self._noted.append((value, expression))
        return _placed(value, expression)

    def verbatim(self, value: Any) -> Any:
        """An expression for a task's whole result, which then has the same bytes in every run."""
        blob = bytes(encode(value, new_name, SuppliedPickler))
        return [op.CALL, self.literal(Verbatim), self.literal(blob)]

    def call(
        self,
        translate: Callable[[Any, Any], Any],
        node: Any,
        scope: Any,
        given: Sequence[tuple[Any, list[Any]]] = (),
    ) -> Any:
        """The expression ``translate(node, scope)``, with its entangled literals kept together.

        ``given`` are the literals that it reads by their keys, with their expressions in ``scope``.
        """
        if self.is_one_call:
            return translate(node, scope)
        outer = self._noted, self._inner
        self._noted, self._inner = [], []
        noted, inner = self._noted, self._inner
        try:
            body = translate(node, scope)
            if inner and self._reach_in([value for value, _ in (*noted, *given)], inner):
                self.is_one_call = True
                noted.clear()
                body = translate(node, scope)
        finally:
            (self._noted, self._inner), self.is_one_call = outer, False
        if self._noted is not None:
            self._inner += [value for value, _ in noted] + inner
        if not (own := len(noted)) or own + len(given) < 2:
            return body
        noted += given
        groups: list[Any] = []
        for places in self.linked([value for value, _ in noted]):
            if places[0] >= own:  # the values of other tasks, and nothing else
                continue
            members = {id(noted[place][0]): noted[place][0] for place in places}
            if len(members) == 1:
                groups.append([op.LIST, list(noted[places[0]][1])])
            else:
                groups.append([op.SHARED, self._group(members)])
            indexes = {member: index for index, member in enumerate(members)}
            for value, expression in map(noted.__getitem__, places):
                expression[:] = op.MEMBER, len(groups) - 1, indexes[id(value)]
        return [op.TOGETHER, groups, body] if groups else body

    def routine(self, translate: Callable[[], Any]) -> tuple[int, list[Any]]:
        """Store fused steps for many calls. Each must tell ``uses`` of the literals returned."""
        start = len(self._inner)
        return self.store(marshal.dumps(translate())), self._inner[start:]

    def uses(self, literals: list[Any]) -> None:
        self._inner += literals

    def _reach_in(self, arguments: list[Any], inner: list[Any]) -> bool:
        """Whether a fused task's arguments are entangled with the literals of its steps."""
        count = len(arguments)
        return any(map(self._state, arguments)) and any(
            places[0] < count <= places[-1] for places in self.linked(arguments + inner)
        )

    def linked(self, values: list[Any]) -> list[list[int]]:
        states = list(map(self._state, values))
        large = [place for place, state in enumerate(states) if len(state) > _LARGE_STATE]
        if len(large) > 1:  # which many tasks may have, so they are compared only once
            if (name := tuple(id(values[place]) for place in large)) not in self._links:
                self._links[name] = entangled.groups_of([states[place] for place in large])
            names = set().union(*(state for state in states if len(state) <= _LARGE_STATE))
            for place in large:
                states[place] = dict.fromkeys(x for x in names if x in states[place])
            for number, group in enumerate(self._links[name]):
                for member in group:
                    states[large[member]]["group", number] = None
        return entangled.groups_of(states)

    def _state(self, value: Any) -> entangled.State:
        if (state := self._states.get(key := id(value), self._large_states.get(key))) is None:
            if len(self._states) > _MOST_STATES:
                self._states.clear()
            state = entangled.state_of(value)
            is_large = len(state) > _LARGE_STATE or key in self._sizes
            (self._large_states if is_large else self._states)[key] = state
        return state

    def _group(self, members: dict[int, Any]) -> int:
        name = tuple(members)
        if self.generators:
            name += tuple(late for member in members.values() for late in self._refused(member))
        if name not in self._groups:
            for member in self._grouped.intersection(name):
                self._allowance.repeat(self._sizes.get(member, 0))
            self._grouped.update(name)
            self._met.update(members)
            group, refused = tuple(members.values()), frozenset(name[len(members) :])
            self._encoding.append([])
            encoded = encode(group, None, _Pickler, (self, group, True, refused))
            self._encoding.pop()
            self._groups[name] = self._put(encoded)
        return self._groups[name]

    def _pickled(self, value: Any) -> list[Any]:
        reference = self._references.get(id(value))
        if reference is not None and id(value) not in self.generators:
            return [op.SHARED, reference]
        if id(value) in self._met or type(value) in _CODE:
            return [op.SHARED, self.share(value)]
        encoded = self._encode(value)
        if id(value) in self.generators and self._refused(value):
            return [op.SHARED, self.share(value)]
        if len(encoded) <= _INLINE_BYTES:
            return [op.PICKLED, encoded]
        reference = self._references[id(value)] = self._put(encoded)
        return [op.SHARED, reference]

    def share(self, value: object) -> int:
        """Put an object in the pool, unless it is there already, and return its reference."""
        reference = self._references.get(id(value))
        if reference is None:
            encoded = self._encode(value)
            known = len(self._by_content)
            reference = self._put(encoded)
            is_twin = len(self._by_content) == known
            if is_twin and type(value) is types.FunctionType and has_state(value):
                reference = self._put(pickle.dumps(_Twin(reference, known), 5))
            self._references[id(value)] = reference
        if id(value) in self.generators:
            for met in self._encoding[-1:]:
                met += self.generators[id(value)]
            if refused := self._refused(value):
                if (name := (id(value), *refused)) not in self._variants:
                    self._variants[name] = self._put(self._encode(value, frozenset(refused)))
                return self._variants[name]
        return reference

    def meet(self, generator: Any) -> None:
        self._encoding[-1].append(generator)

    def _refused(self, value: object) -> list[int]:
        """The ids of its generators that an earlier task was given: see ``draws``."""
        return self.users.late(value, self.generators.get(id(value), ()))

    def store(self, data: bytes) -> int:
        """Put some bytes in the pool."""
        return self._put(encode(data))

    def _encode(self, value: object, refused: frozenset[int] = frozenset()) -> bytes | Parts:
        self._met[id(value)] = value
        if is_floxs(value) and (variant := self._variant(value)):
            return pickle.dumps(variant, 5)
        self._encoding.append([])
        encoded = encode(
            value, None, _Pickler, (self, value, isinstance(value, _DEFINITIONS), refused)
        )
        if met := self._encoding.pop():
            self.generators[id(value)] = list({id(each): each for each in met}.values())
        if len(encoded) > _PAGED_BYTES and not is_plain(value):  # an array is never repeated
            self._sizes[id(value)] = len(encoded)
        return encoded

    def _variant(self, function: Any) -> cohorts.Variant | None:
        name, common, own = cohorts.take_apart(function)
        if (model := self._models.get(name)) is None:
            model = self._models[name] = functools.partial(function.func, **common)
            for cohort in own:
                self.code.meet(function.keywords[cohort])
        if model is function:
            return None
        reference = self.share(model)
        return None if id(model) in self.generators else cohorts.Variant(reference, own)

    def _put(self, encoded: bytes | Parts) -> int:
        data = bytes(encoded)
        # Dask copies a list each time it looks for keys in it, so identity misses some repeats.
        digest = xxh3_128(data).digest()
        if digest in self._by_content:
            return self._by_content[digest]
        self.pending_bytes += len(data)
        if len(data) > _PAGED_BYTES:
            self._blobs.append((blob_id := self._next_blob_id(), data))
            reference = blob_id << op.PAGE_BITS | op.WHOLE
        else:
            if self._page_bytes > _PAGE_BYTES or len(self._page) == op.WHOLE:
                self._turn_page()
            reference = self._page_id << op.PAGE_BITS | len(self._page)
            self._page.append(data)
            self._page_bytes += len(data)
        self._by_content[digest] = reference
        return reference

    def _turn_page(self) -> None:
        page = marshal.dumps(self._page)
        if self._page_id:
            self._blobs.append((self._page_id, page))
        else:
            self._preamble = page
        self._page, self._page_id, self._page_bytes = [], self._next_blob_id(), 0

    def _next_blob_id(self) -> int:
        self._blob_count += 1
        return blobs.object_blob_id(self._blob_count)


class _Twin(NamedTuple):
    """Two closures with equal contents are sent once, but must not become one function."""

    original: int
    serial: int

    def __reduce__(self) -> Any:
        return load_copy, tuple(self)


class _Pickler(ValuePickler):
    """Sends apart the functions, classes and large arrays that small objects may have in common."""

    redefines_classes = names_sentinels = refers = True

    def __init__(
        self, pool: LiteralPool, root: object, whole: bool, refused: frozenset[int], *arguments: Any
    ) -> None:
        super().__init__(*arguments)
        self._refused = refused  # generators, by id
        self._pool = pool
        self._root = root
        self._is_floxs = is_floxs(root)
        # Functions and classes that are pickled by value may refer to each other in cycles, and
        # have their globals in common only within one pickle.
        self._whole = whole
        self._carries = True  # the chunks of persisted collections

    def name_stream(self, source: Any) -> str:
        return draws.name_of(source)

    def reducer_override(self, obj: Any) -> Any:
        if id(obj) in self._pool.importable:
            return NotImplemented
        self._pool.code.meet(obj)
        self._carries = self._carries and not carried.is_finalizer(obj)
        if isinstance(obj, _DEFINITIONS):
            if not self._whole and entangled.travels_by_value(obj):
                return load_shared, (self._pool.share(obj),)
            reduced = super().reducer_override(obj)
            if reduced is NotImplemented:
                self._pool.importable[id(obj)] = obj
            return reduced
        elif obj is not self._root and _is_large(obj):
            if not (self.shared and sharing.identity(obj) in self.shared):
                self.arrays.append(obj)
                return load_shared, (self._pool.share(obj),)
        elif type(obj) is sharing.Apart and _is_large(obj.array):  # the memory behind views
            return load_shared, (self._pool.share(obj.array),)
        elif isinstance(obj, enum.Enum) and type(obj).__reduce_ex__ is enum.Enum.__reduce_ex__:
            return type(obj), (obj._value_,)  # some Pythons use ``getattr``, which is unknown code
        elif self._is_floxs and cohorts.is_aggregation(obj):
            return load_shared, (self._pool.share(obj),)
        elif randomness.is_generator(obj):
            self._pool.meet(obj)
            if id(obj) in self._refused:
                return randomness.reduce_refusing(obj, self.bits)
            return self._pool.users.reduce(self._root, obj, self.bits)
        elif self._carries and (reduced := carried.reduce(obj)) is not NotImplemented:
            return reduced
        return super().reducer_override(obj)


def _short(value: Any) -> list[Any] | None:
    """An empty dict, or a list of a few whole numbers, such as each join of a rechunk has."""
    if type(value) is list and len(value) <= _SHORT_LIST and {int}.issuperset(map(type, value)):
        return [op.LIST, *value]
    return [op.DICT] if type(value) is dict and not value else None


def _placed(value: Any, expression: list[Any]) -> list[Any]:
    place = literal_place(value)
    return expression if place is None else [op.PLACED, place, expression]


def _is_large(value: Any) -> bool:
    return is_plain(value) and value.nbytes > _PAGED_BYTES
