"""Encode a call as it is now, and find the futures anywhere among its arguments."""

import copy
import functools
import secrets
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from typing import Any, Final, NamedTuple

from tidegraph.client.futures.future import Future, Key
from tidegraph.errors import GraphError
from tidegraph.graph.recipes import carried, draws, entangled, frozen
from tidegraph.values import origins, randomness
from tidegraph.values.codec import ATOMS, ValuePickler, encode

Lender = Callable[[Any, str], str]

lender: Final[ContextVar[Lender | None]] = ContextVar("lender", default=None)
"""Is told of each generator in a call, and of its name. It gives the name to watch it by."""


class Frozen(NamedTuple):
    """See ``graph.recipes.frozen``."""

    function: bytes
    keywords: bytes
    arguments: bytes
    inputs: tuple[Key, ...]
    submission: int = 0  # see ``module_images.submission_numbers``


def freeze(
    function: Callable[..., Any],
    rows: Iterable[tuple[Key, tuple[Any, ...]]],
    keywords: dict[str, Any],
    is_single: bool,
) -> Iterator[tuple[Key, Frozen]]:
    """A call for each row of arguments, which are encoded together in case they share memory.

    The function and the keywords are encoded once for all, except with a row that is entangled.
    Each row is encoded before the next is drawn, which may change it.
    """
    common: dict[Key, int] = {}
    head = shared = b""
    alone = is_single and bool(keywords)
    own = functools.cache(lambda: entangled.state_of(function))
    named: entangled.State | None = None
    allowance, is_always_whole = entangled.Allowance(), False
    given = _Generators(function, *keywords.values())
    for key, row in rows:
        given.client = key.client
        try:
            if given.next_call(row):  # whose function and keywords must be other copies
                head = b""
            if function is frozen.same and (data := supplied(*row)) is not None:
                if randomness.is_generator(*row):
                    key.generator = copy.deepcopy(row[0])
                yield key, Frozen(frozen.SUPPLIED, b"", data, ())
                continue
            if named is None:
                named = entangled.state_of(*keywords.values())
                is_always_whole = bool(named) and not entangled.are_apart(named, own())
            if not head:
                head = _encode(function, common, given)
                shared = _encode(keywords, common, given) if keywords and not alone else b""
            is_whole = is_always_whole
            if not is_whole and not ATOMS.issuperset(map(type, row)):
                others = [state for state in (own(), {} if alone else named) if state]
                state = entangled.state_of(*row) if others else {}
                is_whole = not all(entangled.are_apart(state, other) for other in others)
            if is_whole:
                allowance.repeat(0 if is_single else len(head) + len(shared))
                inputs: dict[Key, int] = {}
                yield (
                    key,
                    Frozen(
                        b"", b"", _encode([row, keywords, function], inputs, given), tuple(inputs)
                    ),
                )
                continue
            inputs = common.copy()
            arguments = _encode([row, keywords] if alone else row, inputs, given)
        except Exception as error:
            reason = f"task {key.call.name!r} cannot be pickled: {type(error).__name__}: {error}"
            raise GraphError(reason, key.call.name) from error
        yield key, Frozen(head, shared, arguments, tuple(inputs))


def supplied(value: object) -> bytes | None:
    """Scattered data as a task would have left it, unless it holds futures."""
    inputs: dict[Key, int] = {}
    encoded = encode(value, origins.new_name, _DataPickler, (inputs, _Generators()))
    return None if inputs else bytes(encoded)


class _Generators:
    """The random generators that the calls of a ``map`` are given, in each state: see ``draws``."""

    def __init__(self, *common: Any) -> None:
        self.client: object = None  # whose calls they are
        self._calls = 0
        self._common = functools.cache(lambda: draws.to_choose_from(*common))
        self._row: tuple[Any, ...] = ()
        self._choices: set[int] | None = None  # of the row
        self._firsts: dict[tuple[int, bytes], tuple[int, object]] = {}

    @functools.cached_property
    def scope(self) -> str:
        return secrets.token_hex(8)

    def next_call(self, row: tuple[Any, ...]) -> bool:
        """Whether it is the second, and the first had some."""
        self._row, self._choices = row, None
        self._calls += 1
        return self._calls == 2 and bool(self._firsts)

    def is_late(self, generator: Any) -> bool:
        name = id(generator), randomness.state_of(generator)
        if self._firsts.setdefault(name, (self._calls, generator))[0] == self._calls:
            return False
        return not self.is_a_choice(generator)

    def is_a_choice(self, generator: Any) -> bool:
        if self._choices is None:
            self._choices = draws.to_choose_from(*self._row)
        return id(generator) in self._choices or id(generator) in self._common()


def _encode(value: object, inputs: dict[Key, int], given: _Generators) -> bytes:
    return bytes(encode(value, None, _Pickler, (inputs, given)))


class _Pickler(ValuePickler):
    redefines_classes = names_sentinels = refers = True

    def __init__(self, inputs: dict[Key, int], given: _Generators, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._given = given
        self._inputs = inputs

    def name_stream(self, source: Any) -> str:
        return draws.name_of(source)

    def reducer_override(self, obj: Any) -> Any:
        if randomness.is_generator(obj):
            return self._reduce_generator(obj)
        if (reduced := carried.reduce(obj, self._copy)) is not NotImplemented:
            return reduced
        if not isinstance(obj, Future):
            return super().reducer_override(obj)
        is_late = obj.key.generator is not None and self._given.is_late(obj.key.generator)
        read = frozen.late_input_at if is_late else frozen.input_at
        return read, (self._inputs.setdefault(obj.key, len(self._inputs)),)

    def _copy(self, owner: Any, tasks: tuple[tuple[int, int], ...]) -> Any:
        """Persisted chunks are sent once, however many calls carry them."""
        is_own = owner.job._client is self._given.client
        return owner.future_of(tasks) if is_own else owner.values_of(tasks)

    def _reduce_generator(self, generator: Any) -> Any:
        if self._given.is_late(generator):
            return randomness.reduce_refusing(generator, self.bits)
        name = draws.name_since_seeded(generator)
        if lend := lender.get():
            name = lend(generator, name)
        return randomness.reduce_watched(generator, name, self.bits, frozen.SUBMITTED)


class _DataPickler(_Pickler):
    redefines_classes = refers = False

    def _copy(self, owner: Any, tasks: tuple[tuple[int, int], ...]) -> Any:
        return owner.values_of(tasks)

    def _reduce_generator(self, generator: Any) -> Any:
        return randomness.reduce_watched(
            generator, f"{self._given.scope}-{id(generator)}", self.bits
        )
