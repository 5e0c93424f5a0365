"""Pickle a set so that every reader finds its members in the order that its maker did.

If the members hash as they did for the maker, the set gets the maker's very table. Objects that
hash by address do not, nor does text that crosses between a client and an executor. A built-in set
of those takes another order only at great cost, so the reader gets a subclass that remembers it.
"""

import contextlib
import functools
import operator
import pickle
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Final

from tidegraph.values import nans, refilling, set_tables, subclasses
from tidegraph.values.set_tables import Table

Members = tuple[Any, ...]

# How a set and a frozenset show in a pickle. Matching other bytes by chance only wastes time.
_SET: Final = pickle.EMPTY_SET + pickle.MEMOIZE
_FROZENSET: Final = pickle.FROZENSET + pickle.MEMOIZE
_OWN_STATE: Final = ("_kept_order", "_kept_origin")


def were_met(pickler: Any, pickled: bytes) -> bool:
    """Whether a pickler has just written a set whose order could be lost."""
    if _SET not in pickled and _FROZENSET not in pickled:
        return False
    return any(_needs_stand_in(obj) for _, obj in pickler.memo.copy().values())


def _in_order(members: Iterable[Any], order: Iterable[Any]) -> list[Any]:
    """Those that are in ``order`` as it has them, and then the rest."""
    rest = {id(member): member for member in members}
    return [rest.pop(id(member)) for member in order if id(member) in rest] + [*rest.values()]


class _Remembering:
    """The built-in set says what the members are. ``_kept_order`` only says which come first."""

    _base: Any
    _kept_origin: tuple[Members, Table | None] = (), None  # as its maker had it

    @functools.cached_property
    def _kept_order(self) -> OrderedDict[Any, None]:
        return OrderedDict()

    def __iter__(self) -> Iterator[Any]:
        return iter(_in_order(self._base.__iter__(self), self._kept_order))

    def __repr__(self) -> str:
        listed = ", ".join(map(repr, self))
        if not listed:
            return repr(self._base())
        return f"{{{listed}}}" if self._base is set else f"frozenset({{{listed}}})"

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self._base, (list(self),)  # so that anyone can load the user's own pickles


class OrderedFrozenSet(_Remembering, frozenset[Any]):
    _base = frozenset


class OrderedSet(_Remembering, set[Any]):
    _base = set

    def __init__(self, members: Iterable[Any] = ()) -> None:
        self._kept_order = OrderedDict.fromkeys(members)
        set.__init__(self, self._kept_order)

    def add(self, member: Any) -> None:
        set.add(self, member)
        self._kept_order[member] = None

    def remove(self, member: Any) -> None:
        set.remove(self, member)
        self._kept_order.pop(frozenset(member) if isinstance(member, set) else member, None)

    def discard(self, member: Any) -> None:
        if member in self:
            self.remove(member)

    def pop(self) -> Any:
        while self._kept_order:
            member, _ = self._kept_order.popitem(last=False)
            if member in self:
                set.remove(self, member)
                return member
        return set.pop(self)


KINDS: Final = frozenset({set, frozenset, OrderedSet, OrderedFrozenSet})


def remember(base: type, members: Iterable[Any]) -> Any:
    if base is set:
        return OrderedSet(members)
    made = OrderedFrozenSet(members)
    made._kept_order = OrderedDict.fromkeys(members)
    return made


def with_order(base: type, members: list[Any], refilled: set[Any] | None = None) -> Any:
    """A plain set or frozenset if it is small or has this order anyway, and ``refilled`` if so."""
    plain, wanted = base(members) if refilled is None else refilled, tuple(members)
    if refilled is not None:
        type(refilled).__init__(refilled, members)
    if not _identical(tuple(plain), wanted) and (table := set_tables.arranged(wanted)):
        trial = base(members)  # another Python may search otherwise
        if set_tables.write(trial, wanted, table) and all(x in trial for x in wanted):
            set_tables.write(plain, wanted, table)
    return plain if _identical(tuple(plain), wanted) else remember(base, members)


def _keeping_order(name: str, in_place: bool) -> Callable[..., Any]:
    """A set operation whose result is in the order of its operands."""

    def method(self: Any, *others: Any) -> Any:
        if not name.startswith("__"):  # the operators take only sets, and the others any iterable
            others = tuple(list(o) if isinstance(o, Iterator) else o for o in others)
        result = getattr(self._base, name)(self, *others)
        if result is NotImplemented:
            return result
        added = [member for other in others for member in other]
        if not in_place:
            return remember(self._base, _in_order(result, [*self, *added]))
        for member in added:
            if member in self:
                self._kept_order[member] = None
            else:
                self._kept_order.pop(member, None)
        return result

    return method


for _name in ("union", "intersection", "difference", "symmetric_difference", "copy"):
    setattr(_Remembering, _name, _keeping_order(_name, in_place=False))
for _name in ("or", "and", "sub", "xor"):
    setattr(_Remembering, f"__{_name}__", _keeping_order(f"__{_name}__", in_place=False))
    setattr(OrderedSet, f"__i{_name}__", _keeping_order(f"__i{_name}__", in_place=True))
for _name in ("update", "difference_update", "symmetric_difference_update"):
    setattr(OrderedSet, _name, _keeping_order(_name, in_place=True))


class StandingIn:
    """Mixed into a pickler, so that it writes a ``StandIn`` for each set, and names each NaN."""

    @functools.cached_property
    def _stand_ins(self) -> dict[int, "StandIn"]:
        return {}

    def persistent_id(self, obj: Any) -> "StandIn | nans.Named | None":
        if type(obj) is float:
            return nans.stand_in(obj)
        if type(obj) not in KINDS or not _needs_stand_in(obj):
            return None
        if id(obj) not in self._stand_ins:
            self._stand_ins[id(obj)] = self.stand_in_for(obj)
        return self._stand_ins[id(obj)]

    def stand_in_for(self, members: Any) -> "StandIn":
        return StandIn(members)


class StandIn:
    """Pickled in place of a set, which a pickler would never ask how to reduce."""

    def __init__(self, members: Any) -> None:
        self.original = members
        self._members: Members = tuple(members)
        self._asked = 0

    def __reduce__(self) -> Any:
        self._asked += 1
        is_frozen = isinstance(self.original, frozenset)
        if self._asked > 1 and not is_frozen:
            # It is still being pickled, so a member leads back to it. It is filled afterwards.
            return OrderedSet, ()
        table = _table_of(self.original)
        base = frozenset if is_frozen else set
        return _rebuild, (base, self._members, table and tuple(table), _IfInCycle(self))


class _IfInCycle:
    """Pickled after a set's members, as the empty set that any of them was given, or ``None``."""

    def __init__(self, stand_in: StandIn) -> None:
        self._stand_in = stand_in

    def __reduce__(self) -> Any:
        stand_in = self._stand_in
        in_cycle = stand_in._asked > 1 and isinstance(stand_in.original, set)
        return operator.getitem, ((stand_in if in_cycle else None,), 0)


def _needs_stand_in(obj: Any) -> bool:
    if type(obj) in (set, frozenset):
        return not set_tables.is_trivial(obj)
    return type(obj) in KINDS


def _table_of(members: Any) -> Table | None:
    """A table that depends on addresses is no use to a reader, and would spoil the fingerprint."""
    if isinstance(members, _Remembering):
        original, table = members._kept_origin
        return table if _identical(original, tuple(members)) else None
    kinds: set[Any] = set(map(type, members))
    if any(kind.__hash__ is object.__hash__ for kind in kinds):
        return None
    return set_tables.read(members)


def _identical(first: Members, second: Members) -> bool:
    return len(first) == len(second) and all(map(operator.is_, first, second))


def _rebuild(base: type, members: Members, flat: Any, made: OrderedSet | None) -> Any:
    table = flat and Table(*flat)
    if made is not None:
        made.update(members)
    else:
        plain = base(members)
        if base is frozenset and not members:  # which may be one object for everybody
            return plain
        if (table and set_tables.write(plain, members, table)) or len(members) <= 1:
            return plain
        made = remember(base, members)
    made._kept_origin = members, table
    return made


def reduce_subclass(obj: Any) -> Any:
    """A reduction for a user's own kind of set, unless it has its own order or way to pickle."""
    if type(obj) in KINDS:
        return set, (set(),)  # for ``were_met`` to notice, so this pickle will be done again
    if isinstance(obj, _Remembering):
        kind, _, state = obj.__reduce_ex__(5)
    else:
        kind, base = type(obj), set if isinstance(obj, set) else frozenset
        hooks = "__reduce__", "__reduce_ex__", "__iter__"
        has_hooks = any(getattr(kind, hook) is not getattr(base, hook) for hook in hooks)
        if has_hooks or (set_tables.is_trivial(obj) and not subclasses.may_convert(kind)):
            return NotImplemented
        state = obj.__reduce__()[2]
    table = _table_of(obj)
    return (
        _rebuild_subclass,
        (kind, tuple(obj), table and tuple(table), _has_constructor(kind)),
        state,
    )


def _has_constructor(kind: type) -> bool:
    """A ``__new__`` may give an object that exists already, which we must not fill."""
    if subclasses.would_repeat(kind, ("__new__",)):
        return issubclass(kind, frozenset)
    return subclasses.would_repeat(kind, ("__init__",))


def _rebuild_subclass(kind: type, members: Members, flat: Any, is_bare: bool = False) -> Any:
    def build(maker: Any) -> Any:
        if not is_bare:
            return maker(list(members))
        if issubclass(maker, frozenset):
            with contextlib.suppress(Exception):  # it may keep one object for each value
                own = maker.__new__(maker, list(members))
                if type(own) is maker and frozenset(members) == frozenset(own):
                    return own
            return frozenset.__new__(maker, members)
        set.__init__(made := set.__new__(maker), members)
        return made

    made, table = build(kind), flat and Table(*flat)
    if not is_bare and subclasses.may_convert(kind) and frozenset(made) != frozenset(members):
        refilling.refuse(kind)
    if (table and set_tables.write(made, members, table)) or len(members) <= 1:
        return made
    made = build(_remembering(kind))
    made._kept_order, made._kept_origin = OrderedDict.fromkeys(members), (members, table)
    return made


@functools.lru_cache(256)
def _remembering(kind: Any) -> Any:
    """A subclass of a user's own kind of set, whose methods still come first."""

    def reduce(self: Any, _: Any) -> Any:
        state = self.__getstate__()
        if type(state) is dict:
            state = {name: part for name, part in state.items() if name not in _OWN_STATE}
        return kind, (list(self),), state or None

    def show(self: Any) -> str:
        return f"{kind.__name__}({{{', '.join(map(repr, self))}}})"

    ordered: Any = OrderedSet if issubclass(kind, set) else OrderedFrozenSet
    methods: dict[str, Any] = {"__reduce_ex__": reduce, "__module__": kind.__module__}
    if kind.__repr__ is ordered._base.__repr__:
        methods["__repr__"] = show
    return type(kind)(kind.__name__, (kind, ordered), methods)
