"""Keep classes that travel by value, such as a notebook's, from changing behind their users' backs.

Cloudpickle gives such a class one identity in each process, and rewrites its attributes whenever
a copy arrives. Left alone, a later graph would change the methods of one that is still running,
and a result would replace the methods of the analyst's own class with stale copies.
"""

import abc
import collections
import contextlib
import datetime
import enum
import types
import typing
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, Final

from cloudpickle import cloudpickle

from tidegraph.values import (
    authors,
    earlier_runs,
    lineage,
    makers,
    own_class_ids,
    own_definitions,
    sentinels,
    subclass_lists,
)
from tidegraph.values.earlier_forms import is_undone
from tidegraph.values.lineage import pickles

_HEAP_TYPE: Final = 1 << 9
_PLAIN_BASES: Final = (object, int, float, complex, str, bytes, tuple)
_TIMES: Final = (datetime.date, datetime.datetime, datetime.time, datetime.timedelta)
_EVERY_MEMBERS: Final = ("_value_", "_name_", "__objclass__", "_sort_order_", "_inverted_")
_MADE_WITH_THE_CLASS: Final = ("__module__", "__doc__", "__slots__", "__slotnames__", "__dict__")
_FIRST_LINE: Final = "__firstlineno__"
_ATOMS: Final = (int, float, bool, str, bytes, type(None))

_defined: Final["weakref.WeakSet[type]"] = weakref.WeakSet()
_current: Final["weakref.WeakSet[type]"] = weakref.WeakSet()  # as a recipe has them
_first_names: Final = weakref.WeakKeyDictionary[type, tuple[str, ...]]()  # as it first arrived
_sent: Final[ContextVar[set[type] | None]] = ContextVar("sent", default=None)


class Namespace:
    """The classes that one graph has brought to an executor."""

    current: "Namespace"

    def __init__(self) -> None:
        self.globals: dict[str, Any] = {}  # the script's that have changed: see ``scripts``
        self._namesakes: dict[str, Any] = {}
        self._by_id: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()

    def enter(self) -> None:
        cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID = self._by_id
        Namespace.current, earlier_runs.of_graph = self, self._namesakes


Namespace.current = Namespace()


@contextlib.contextmanager
def noting(sent: set[type]) -> Iterator[None]:
    """Add to ``sent`` those that this thread pickles meanwhile."""
    token = _sent.set(sent)
    try:
        yield
    finally:
        _sent.reset(token)


def is_noting() -> bool:
    return _sent.get() is not None


def is_noted(kind: Any) -> bool:
    return kind in (_sent.get() or ())


def note_sent(kinds: set[Any]) -> None:
    if (sent := _sent.get()) is not None:
        sent |= kinds


def may_need_definition(obj: Any) -> bool:
    """Whether a script or a function defined it, or its class."""
    kind = obj if issubclass(type(obj), type | types.FunctionType) else type(obj)
    return getattr(kind, "__module__", "") in authors.SCRIPT or "<locals>" in kind.__qualname__


def guard(kind: type, reduced: tuple[Any, ...], *, redefine: bool) -> tuple[Any, ...]:
    """Amend cloudpickle's reduction of a class, so that it leaves an existing one as it is."""
    if len(reduced) < 6:  # not a definition
        return reduced
    _defined.add(kind)
    note_sent({kind})
    make, arguments, state, _, _, set_state = reduced
    state[0].pop("__slotnames__", None)  # a cache, there once an instance has been pickled
    modules = [vars(base)["__module__"] for base in kind.__bases__ if "__module__" in vars(base)]
    if modules[:1] == [state[0].get("__module__")]:
        state[0].pop("__module__", None)  # as cloudpickle does only if the two are one object
    if isinstance(kind, enum.EnumType):
        own = _members_own(kind)
        if (members := _members_as_made(kind, own)) is not None:
            make, arguments = _make_enum, (*arguments[:3], members, *arguments[4:])
            for alias in members:
                state[0].pop(alias, None)
        set_state, state = (
            _set_enum_state,
            (set_state, state, own, _further_values(kind), type(kind)),
        )
    else:
        state = _as_written(kind, state[0]), *state[1:]
        if state[0].get("__slots__") and type(kind) in (type, abc.ABCMeta):
            arguments[3]["__slots__"] = state[0][
                "__slots__"
            ]  # or its objects would pickle otherwise
        if typing.is_typeddict(kind):  # whose metaclass adds that base, and refuses to be given it
            bases = tuple(base for base in arguments[2] if base is not dict)
            arguments = *arguments[:2], bases, *arguments[3:]
        if kind.__qualname__ != kind.__name__:
            arguments[3]["__qualname__"] = kind.__qualname__
    made: tuple[Any, ...] = cloudpickle._get_or_create_tracker_id(kind), make, arguments
    if make is cloudpickle._make_skeleton_class and lineage.has_hooks(kind):
        made += (lineage.plain_names(kind),)
    definition = (
        set_state,
        state,
        redefine,
        subclass_lists.names_of(kind),
        lineage.registered_with(kind),
    )
    return _find_or_make, made, definition, None, None, _define


def _as_written(kind: type, sent: dict[str, Any]) -> dict[str, Any]:
    """Cloudpickle sorts a class's attributes, and leaves out those that a base has too."""
    own = vars(kind).copy()
    kept = {name: value for name, value in own.items() if name in sent or _is_needed(kind, name)}
    # Python 3.13 drops this one whenever ``__module__`` is set, so a second arrival would move it.
    names = sorted(kept := kept | sent, key=_FIRST_LINE.__eq__)
    if _FIRST_LINE in kept and is_undone("0.3.0 left that where it first was"):
        names = [name for name in (*_first_names.get(kind, ()), *kept) if name in kept]
    return {"".join(name): kept[name] for name in names}


def _is_needed(kind: type, name: str) -> bool:
    """Unless it is inherited anyway from a library, whose object a copy would be parted from."""
    value = vars(kind).get(name)
    holders = [x for x in kind.__bases__ if name in vars(x) and vars(x)[name] is value]
    if not holders or name in _MADE_WITH_THE_CLASS:
        return False
    inherited = next(vars(x)[name] for x in kind.__mro__[1:] if name in vars(x))
    return (
        inherited is not value
        or type(value) in _ATOMS
        or not cloudpickle._should_pickle_by_reference(holders[0])
    )


def _members_own(kind: Any) -> dict[str, dict[str, Any]]:
    """What an enumeration's ``__init__`` gave them, which cloudpickle does not run."""
    return {
        name: {key: value for key, value in _attributes(member).items() if pickles(value)}
        for name, member in kind.__members__.items()
    }


def _attributes(member: Any) -> dict[str, Any]:
    return {key: value for key, value in vars(member).items() if key not in _EVERY_MEMBERS}


def _further_values(kind: Any) -> list[tuple[Any, str]]:
    """Those that find a member too, each with its name. A flag's numbers are only a cache."""
    return [
        (value, member._name_)
        for value, member in list(kind._value2member_map_.items())
        if value is not member._value_
        and kind.__members__.get(member._name_) is member
        and not (isinstance(member, enum.Flag) and isinstance(value, int))
        and pickles(value)
    ]


def _members_as_made(kind: Any, own: dict[str, dict[str, Any]]) -> dict[str, Any] | None:
    """The value of each, and the number or text that it is, if those and ``own`` are all it has.

    Cloudpickle makes them from their values, which need not be what ``__new__`` was given.
    """
    native = next(base for base in kind.__mro__ if not base.__flags__ & _HEAP_TYPE)
    is_known = native in _PLAIN_BASES or native in _TIMES
    if not is_known or any(vars(x).get("__slots__") for x in kind.__mro__):
        return None
    members = kind.__members__
    if not members or any(len(own[name]) < len(_attributes(x)) for name, x in members.items()):
        return None
    return {name: (x._value_, native, _arguments(native, x)) for name, x in members.items()}


def _arguments(native: Any, member: Any) -> Any:
    if native in (datetime.datetime, datetime.time):
        return native.__reduce_ex__(member, 4)[1]  # an earlier protocol leaves out ``fold``
    if native in _TIMES:
        return native.__reduce__(member)[1]
    return () if native is object else native.__getnewargs__(member)


def _make_enum(
    bases: Any, name: str, qualname: str, members: dict[str, Any], module: str, tracker: str, _: Any
) -> Any:
    def new(kind: Any, value: Any, native: Any, arguments: Any) -> Any:
        member = native.__new__(kind, *arguments)
        object.__setattr__(member, "_value_", value)
        return member

    meta: Any = type(bases[-1])
    maker = meta if cloudpickle._should_pickle_by_reference(meta) else enum.EnumType
    if others := dict.fromkeys(type(x) for x in bases if not issubclass(meta, type(x))):
        meta = _derived_from([meta, *others])  # until it is given its own
    body = maker.__prepare__(name, bases)
    # A member is the one argument of a tuple's ``__new__``.
    body["__new__"] = lambda kind, *made: new(kind, *(made if made[1:] else made[0]))
    body["__init__"] = lambda *_: None
    for each, made in members.items():
        body[each] = made
    kind = maker.__new__(meta, name, bases, body)
    del kind.__init__, kind.__new_member__
    kind.__module__, kind.__qualname__ = module, qualname
    return cloudpickle._lookup_class_or_track(tracker, kind)


def _derived_from(kinds: list[type]) -> type:
    bases = [kind for kind in kinds if not any(kind in other.__mro__[1:] for other in kinds)]
    return bases[0] if len(bases) == 1 else type("EnumType", tuple(bases), {})


def reduce_member(member: Any) -> Any:
    """By its name, if a copy of its value might not find it."""
    kind: Any = type(member)
    is_found = type(member._value_) in (int, str) and type(kind) is enum.EnumType
    if is_found or kind.__reduce_ex__ is not enum.Enum.__reduce_ex__:
        return NotImplemented
    is_named = kind.__members__.get(member._name_) is member
    return (_member, (kind, member._name_)) if is_named else NotImplemented


def _member(kind: Any, name: str) -> Any:
    return kind._member_map_[name]


def _set_enum_state(kind: Any, definition: tuple[Any, ...]) -> None:
    set_state, state, members, *newer = definition
    further, meta = newer or ([], type(kind))  # a saved recipe may be from before those
    set_state(kind, state)
    known = kind._member_map_  # of which cloudpickle leaves aliases out
    for name in members.keys() & known.keys():
        vars(known[name]).update(members[name])
    for value, name in further:
        if name in known:
            kind._value2member_map_.setdefault(value, known[name])
    if any(type(value).__flags__ & _HEAP_TYPE for value in kind._value2member_map_):
        type.__setattr__(kind, "_value2member_map_", _ByValue(kind._value2member_map_))
    if type(kind) is not meta:
        type.__setattr__(kind, "__class__", meta)


class _ByValue(dict[Any, Any]):
    """Members by values whose class may have had no ``__hash__`` yet when they arrived."""

    def __missing__(self, wanted: Any) -> Any:
        for value, member in list(self.items()):
            if hash(value) == hash(wanted) and value == wanted:
                return member
        raise KeyError(wanted)


def name_by_fields(kind: Any) -> None:
    """Give a new named tuple that has nothing but its fields an id that is not random."""
    fields, by_class = vars(kind).get("_fields"), cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
    if kind.__bases__ != (tuple,) or type(fields) is not tuple or kind in by_class:
        return
    bare = collections.namedtuple("bare", fields, rename=True)  # type: ignore[misc]
    if vars(kind).keys() - {"__slotnames__"} == vars(bare).keys() and not kind._field_defaults:
        by_class[kind] = tracker = f"{kind.__module__}.{kind.__qualname__}{fields}"
        cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.setdefault(tracker, kind)


def name_by_maker(kind: type) -> None:
    """Likewise for any other class that a task has defined."""
    by_class = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
    if kind in by_class or not kind.__flags__ & _HEAP_TYPE:
        return
    if not cloudpickle._should_pickle_by_reference(kind) and (tracker := makers.name_of(kind)):
        by_class[kind], cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID[tracker] = tracker, kind


def tracker_of_own(kind: type, path_to: Callable[[type], list[str]]) -> str:
    """In a client, for a class of an own module that its name does not find."""
    trackers = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
    if kind not in _defined:  # or else it has been sent under its id
        _defined.add(kind)
        trackers[kind] = own_class_ids.new_tracker(kind, path_to(kind))
        cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID[trackers[kind]] = kind
    return str(cloudpickle._get_or_create_tracker_id(kind))


def note_of_image(kind: type, tracker: str) -> None:
    """In an executor, for its copy."""
    cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS[kind] = tracker


class OfScript:
    """Gives others the names of this script's classes and sentinels: see ``earlier_runs``."""

    def __reduce__(self) -> Any:
        ids = dict(earlier_runs.names)  # since data of earlier runs may be passed on
        for path, x in earlier_runs.all_in_script().items():
            is_class = type(x) is not object
            ids[cloudpickle._get_or_create_tracker_id(x) if is_class else sentinels.token(x)] = path
        ids.pop("", None)
        return _note_namesakes, (ids,)


def _note_namesakes(names: dict[str, str]) -> None:
    earlier_runs.names.update(names)


def standing_in() -> dict[str, list[str]]:
    """By a name in the script, the ids for which this client would decode what has that name."""
    found = collections.defaultdict(list)
    for identity, path in earlier_runs.names.copy().items():
        is_own = identity in cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID or sentinels.has(identity)
        if not is_own and earlier_runs.in_script(path) is not None:
            found[path].append(identity)
    return found


def _find_or_make(
    tracker: str, make: Callable[..., type], arguments: Any, names: list[str] | None = None
) -> Any:
    """Cloudpickle makes a class even if it has one, which its bases might register instead."""
    if own_definitions.running and (held := own_definitions.running.class_with(tracker)):
        return held
    if (known := cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(tracker)) is not None:
        return cloudpickle._lookup_class_or_track(tracker, known)
    if isinstance(found := earlier_runs.find(tracker) or own_class_ids.namesake(tracker), type):
        _defined.add(found)
        return found
    is_scripts = make is cloudpickle._make_skeleton_class and not tracker.startswith(makers.PREFIX)
    meta, bases = (arguments[0], arguments[2]) if is_scripts else (type, ())
    with lineage.without_repeated_hooks(meta, bases):
        kind = make(*arguments)
    for name in set() if names is None else {*lineage.plain_names(kind)} - {*names}:
        type.__delattr__(kind, name)  # which a hook gave it, since it saw the class without a body
    lineage.copies.add(kind)
    return kind


def _define(kind: type, definition: tuple[Any, ...]) -> None:
    if subclass_lists.is_of_image(kind):
        return
    set_state, state, redefine, *newer = definition
    subclasses, registers = newer or ((), [])  # a saved recipe may be from before those
    redefine &= makers.running is not None  # a client's classes are newer than any recipe's
    if redefine:
        _current.add(kind)
    if redefine or kind not in _defined or _may_be_stale(kind):
        set_state(kind, state)
        _first_names.setdefault(kind, tuple(vars(kind)))
        _defined.add(kind)
        if kind in lineage.copies:
            subclass_lists.of_copies[kind] = subclasses
            lineage.register(kind, registers)


def _may_be_stale(kind: type) -> bool:
    """An executor may have it from a run that was rolled back. A client sees only the last."""
    tracker = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS.get(kind, "")
    return makers.running is not None and tracker.startswith(makers.PREFIX) and kind not in _current
