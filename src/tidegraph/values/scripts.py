"""Keep a script's functions attached to its globals, though they travel with copies of those.

One that comes back to its client is the script's own again, or else a function over the script's
globals. One in kept data is given those that have changed since: see ``client.kept_classes``.
That is so only while its copies are known to be as they were sent. A task may have fitted a global
model, say, and then the copy is the one that a serial run would have.
"""

import builtins
import contextlib
import functools
import gc
import itertools
import types
import weakref
from collections.abc import Callable
from typing import Any, Final, NamedTuple

from tidegraph.values import authors, classes, digests, roll_calls, unsent
from tidegraph.values.roll_calls import SCRIPT

_SENT: Final = "__tidegraph_sent__"  # among copied globals: whose they are, and what they were
_ATOMS: Final = frozenset({int, float, bool, complex, type(None), str, bytes})
_MOST_ITEMS: Final = 1000
_LONGEST_TEXT: Final = 4096
_ERA: Final = 8  # bytes
_MOST_SEARCHED: Final = 1 << 20  # bytes of a result's objects, for a global among them

vet_module: Callable[[str], None] = lambda _: None  # noqa: E731
"""Set by an executor. Raises if no task may use the own module of this name."""

code_for_tasks: Callable[[types.CodeType, Any], types.CodeType] = lambda code, _: code  # noqa: E731
"""Set by a client: see ``client.set_orders``."""

_Look = list[Any] | bytes | None  # all of a plain value, a digest of another, or else nothing
_Maker = Callable[[], Any] | None

_counter: Final = itertools.count(1)
_numbers: Final = weakref.WeakKeyDictionary[Any, int]()  # of this script's functions
_numbered: Final = weakref.WeakValueDictionary[int, Any]()
_copies: Final = weakref.WeakKeyDictionary[Any, tuple[int, _Look, list[Any]]]()
"""Of a script's functions: the number of each, and its own state and labels when it came."""


class _Sent(NamedTuple):
    script: str
    looks: dict[str, _Look]
    stamps: dict[str, bytes]  # the client's


class Global:
    """Stands for one of the script's among the classes of kept data."""

    known: Final[dict[str, "Global"]] = {}

    def __init__(self, name: str) -> None:
        self.name = name
        self.stamp = b""  # when it was last looked at
        self.size, self.has_graph = 0, False
        self._outward: bytes | None = None
        self.holders: Callable[[], object] = lambda: None  # what kept data that may name it holds
        self._is_same: Callable[[Any], bool] = lambda _: False
        self._era = 0

    def look(self) -> bytes:
        """A stamp that changes with it, or only when it is bound again if it has no digest.

        Reading may fill caches that show in a digest, so it begins with an era, which changes only
        if the name is bound again, or anything changes that is not taken for a cache. It is
        empty if the name is deleted.
        """
        now = authors.script_globals()
        if self.name not in now:
            self.stamp, self._is_same = b"", lambda _: False
        else:
            is_same, digest = self._is_same(value := now[self.name]), digests.Digest(value)
            if digest.value is None:
                self._era += not is_same
            elif digest.value != self.stamp[_ERA:]:
                before, self._outward = self._outward, digests.Digest(value, outward=True).value
                self._era += not (is_same and before and before == self._outward)
            self.size = digest.size
            self._is_same, self.has_graph = _recogniser(value), digest.has_graph
            self.stamp = self._era.to_bytes(_ERA) + (digest.value or b"")
        return self.stamp


def _recogniser(value: Any) -> Callable[[Any], bool]:
    """It does not keep the value alive."""
    try:
        reference = weakref.ref(value)
    except TypeError:
        marks = _marks(value)
        return lambda other: marks == _marks(other)
    return lambda other: other is not None and other is reference()


def _marks(value: Any) -> tuple[Any, ...]:
    return id(value), type(value), len(value) if type(value) in (list, dict, tuple) else 0


class Changed:
    """Tells an executor what a global has become. ``make`` gives a copy, if one could be sent.

    ``part`` gives one that raises for only some uses, which is better than one that always does.
    """

    def __init__(self, name: str, stamp: bytes, make: _Maker, part: _Maker) -> None:
        self._arguments = name, stamp, make, part

    def __reduce__(self) -> Any:
        return _changed, self._arguments


def _changed(name: str, stamp: bytes, make: _Maker, part: _Maker = None) -> None:
    classes.Namespace.current.globals[name] = stamp, make, part


def _bring_up_to_date(sent: dict[str, Any], stamps: dict[str, bytes]) -> None:
    for name, (stamp, make, part) in classes.Namespace.current.globals.items():
        own = stamps.get(name, b"")
        if name not in sent or own == stamp or (stamp[_ERA:] and own[_ERA:] == stamp[_ERA:]):
            continue
        with contextlib.suppress(Exception):  # the function that names it may never be called
            if make is not None:
                sent[name], stamps[name] = make(), stamp
                continue
        if own[:_ERA] != stamp[:_ERA]:
            sent[name], stamps[name] = _outdated(name), stamp
            if part is not None:
                with contextlib.suppress(Exception):
                    sent[name] = part()


def _outdated(name: str) -> unsent.Refusing:
    return unsent.Refusing(
        f"the global {name} has changed since a function that names it was kept on the "
        "cluster, and could not be sent again. Make what holds that function again"
    )


_Outdated: Final = _outdated  # as stored results name it


class Departure:
    """What is known of the functions in one value, as it is pickled."""

    def __init__(self, value: Any = None) -> None:
        self._value = value
        self._digests: dict[int, digests.Digest] = {}  # by id

    def is_as_sent(self, function: Any) -> bool:
        """Its globals. Those that are not plain are looked at only if it can reach them."""
        named, met = function.__globals__, list[Any]()
        looks = named[_SENT].looks
        for name, value in list(named.items()):
            if name.startswith("__") and name.endswith("__"):  # such as ``__warningregistry__``
                continue
            if name not in looks:
                if type(value) is unsent.Refusing or roll_calls.has_added(named, name):
                    continue
                return False
            if type(looks[name]) is list and looks[name] != _look(value, met):
                return False
        return self.is_unchanged(met) and self._reaches_no_change(function)

    def is_unchanged(self, functions: list[Any]) -> bool:
        """Whether the copies among these, and any that they hold, have their state as it came."""
        seen = set()
        for function in functions:  # which grows
            if function not in seen and function in _copies:
                seen.add(function)
                _, look, labels = _copies[function]
                if look is None or look != _whole_look(_state(function), functions):
                    return False
                if list(map(id, labels)) != list(map(id, _labels(function))):
                    return False
        return True

    def _reaches_no_change(self, function: Any) -> bool:
        functions, seen = [function], set()
        for each in functions:  # which grows
            if each in seen or _SENT not in (named := each.__globals__):
                continue
            seen.add(each)
            _look(_state(each), functions)
            for name in named.keys() & unsent.names_in(each.__code__).used:
                if not (name.startswith("__") and name.endswith("__")):
                    met: list[Any] = []
                    if not self._is_same(named[name], named[_SENT].looks.get(name), met):
                        return False
                    functions += met
                    if not self.is_unchanged(met):
                        return False
        return True

    def _is_same(self, value: Any, look: _Look, met: list[Any]) -> bool:
        """One that the value holds too must stay the function's, if it can be changed."""
        if type(look) is not bytes:
            return look is not None and look == _look(value, met)
        if id(value) not in self._digests:
            self._digests[id(value)] = digests.Digest(value)
        met += (digest := self._digests[id(value)]).functions
        may_change = getattr(type(value), "__hash__", None) in (None, object.__hash__)
        return look == digest.value and not (may_change and id(value) in self._held)

    @functools.cached_property
    def _held(self) -> set[int]:
        return digests.ids_within(self._value, _MOST_SEARCHED)


def attach(
    function: Any, reduced: tuple[Any, ...], departure: Departure, *, is_value: bool
) -> tuple[Any, ...]:
    """Amend cloudpickle's reduction of a function. A recipe's copy is current, unlike a value's."""
    make, arguments, state, _, _, set_state = reduced
    named, sent = function.__globals__, state[1]["__globals__"]
    is_scripts = named is authors.script_globals()
    unsent.add_named(function, sent)
    stamps = _note(sent) if is_scripts and classes.is_noting() else {}
    unsent.add_the_rest(function, sent, is_original=is_scripts or not is_value)
    if is_scripts:
        script, number = SCRIPT, _number_of(function)
        arguments = code_for_tasks(arguments[0], named), *arguments[1:]
    elif _SENT in named and departure.is_as_sent(function):
        script, _, known = named[_SENT]
        is_same = function in _copies and departure.is_unchanged([function])
        number = _copies[function][0] if is_same else 0
        stamps = {name: known[name] for name in sent if name in known}
    elif not is_value and named.get("__spec__") and authors.are_analysts(named):
        arguments = code_for_tasks(arguments[0], named), *arguments[1:]
        return _make_inner, (named["__name__"], make, arguments), *reduced[2:]
    elif whose := roll_calls.whose(named):
        return make, arguments, (whose, set_state, state), None, None, _fill_changed
    else:
        return reduced
    filling = script, number, is_value, stamps, set_state, state
    return _make, (script, number, is_value, make, arguments), filling, None, None, _fill


def _make_inner(module: str, make: Any, arguments: tuple[Any, ...]) -> Any:
    """A module's lambda or inner function comes by value, and so does not import it."""
    vet_module(module)
    return make(*arguments)


def _note(sent: dict[str, Any]) -> dict[str, bytes]:
    known = [Global.known.get(name) or Global.known.setdefault(name, Global(name)) for name in sent]
    for each in known:
        if not classes.is_noted(each):
            each.look()
    classes.note_sent(set(known))
    return {each.name: each.stamp for each in known}


def _number_of(function: Any) -> int:
    """0 for a lambda or an inner function, of which many may be alike and are then sent once."""
    if "<" in function.__qualname__:
        return 0
    number = _numbers.setdefault(function, next(_counter))
    _numbered[number] = function
    return number


def _state(function: Any) -> list[Any]:
    cells = [gc.get_referents(cell) for cell in function.__closure__ or ()]  # some are empty
    return [function.__defaults__, function.__kwdefaults__, vars(function), cells]


def _labels(function: Any) -> list[Any]:
    """The rest that a task can change. These may not be plain, so are compared by identity."""
    names = "__name__", "__qualname__", "__module__", "__doc__", "__code__"
    annotations = function.__annotations__
    return [*(getattr(function, name) for name in names), *annotations, *annotations.values()]


def _make(script: str, number: int, is_value: bool, make: Any, arguments: tuple[Any, ...]) -> Any:
    if not (is_value and script == SCRIPT):
        return make(*arguments)
    return _numbered.get(number) or make(arguments[0], authors.script_globals(), *arguments[2:])


def _fill(function: Any, definition: tuple[str, int, bool, dict[str, bytes], Any, Any]) -> None:
    script, number, is_value, stamps, set_state, (attributes, slots) = definition
    named, sent = function.__globals__, slots["__globals__"]
    if function in _numbers:
        return
    if named is authors.script_globals():
        set_state(function, (attributes, slots | {"__globals__": {}}))
        named["__builtins__"] = builtins  # in place of its dictionary
        return
    if is_value and roll_calls.of_script.startswith(script.encode()):  # not a published dataset's
        _bring_up_to_date(sent, stamps)
    _, looks, known = named.setdefault(_SENT, _Sent(script, {}, {}))
    for name, value in sent.items():
        if name not in looks or named.get(name) is not value:
            looks[name] = _whole_look(value, [])
    known.update(stamps)
    set_state(function, (attributes, slots))
    roll_calls.add_stand_ins(function, script, sent)
    unsent.add_stand_ins(function)
    look = (_whole_look if number else _look)(_state(function), [])  # a closure is often large
    _copies[function] = number, look, _labels(function)


def _fill_changed(function: Any, definition: tuple[str, Any, Any]) -> None:
    script, set_state, state = definition
    sent = state[1]["__globals__"]  # which setting the state takes out
    set_state(function, state)
    roll_calls.add_stand_ins(function, script, sent, is_changed=True)


def _whole_look(value: Any, met: list[Any]) -> _Look:
    if (look := _look(value, met)) is not None:
        return look
    met += (digest := digests.Digest(value)).functions
    return digest.value


def _look(value: Any, met: list[Any] | None = None) -> list[Any] | None:
    """All that there is to see of a small and plain value, and None for any other.

    With ``met`` it may hold modules, classes and functions, and the functions are added to that.
    """
    found: list[Any] = []
    items = [value]
    for item in items:  # which grows
        kind = type(item)
        if kind in (list, tuple, dict, set, frozenset) and len(items) + len(item) <= _MOST_ITEMS:
            items += [*item, *item.values()] if kind is dict else item
            found.append((kind, len(item)))
        elif kind in _ATOMS and (kind not in (str, bytes) or len(item) <= _LONGEST_TEXT):
            found.append((kind, item if item == item else "nan"))
        elif kind.__module__ == "numpy" and kind.__name__.startswith(("int", "float", "bool")):
            found.append((kind, item.tobytes()))
        elif met is not None and roll_calls.is_definition(kind):
            found.append(id(item))
            met += [item] * (kind is types.FunctionType)
        else:
            return None
    return found
