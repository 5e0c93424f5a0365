"""Find the variables that a call of a library's function may set, however far in that happens.

Its source is followed, with what each value may be and what it was worked out from. That tells a
setting from what a library fills for itself: a *memo* is looked at before it is stored, and holds
nothing but what its key decides. This only says where to look: see ``library_state``.
"""

import ast
import contextlib
import functools
import linecache
import sys
import warnings
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any, Final, NamedTuple

from tidegraph.client.own_modules import library_things as things
from tidegraph.client.own_modules.library_state import (
    ITEM,
    MISSING,
    RESULT,
    Path,
    at,
    is_compiled,
    names_in,
    package_of,
)
from tidegraph.client.own_modules.library_things import Kind, Thing, thing

_KEYED: Final = "setdefault", "pop", "__setitem__"
_CHANGERS: Final = frozenset(
    {"add", "append", "appendleft", "extend", "insert", "set", "update", "fill", *_KEYED}
    | {"clear", "discard", "popitem", "remove", "reverse", "sort"}
)
_FINDERS: Final = frozenset({"get", "setdefault", "values", "items", "__getitem__"})
_REFLECTING: Final = frozenset(
    {"setattr", "delattr", "getattr", "vars", "type", "globals", "super"}
)
_MOST_THINGS, _MOST_FUNCTIONS = 16, 150
_DEPTHS: Final = 2, 5, 12


class _Value(NamedTuple):
    things: frozenset[Thing] = frozenset()
    sources: frozenset[Any] = frozenset()  # the names of parameters, and the paths of variables

    def __or__(self, other: "_Value") -> "_Value":
        if self is _NOTHING or other is _NOTHING:
            return other if self is _NOTHING else self
        either = self.things | other.things if len(self.things) < _MOST_THINGS else self.things
        return _Value(either, self.sources | other.sources)

    def origins(self) -> frozenset[Any]:
        return self.sources.union([x.path for x in self.things if x.is_held])


class _Write(NamedTuple):
    place: Any  # a path, or else a parameter's thing and what ``Thing.places`` takes
    key: frozenset[Any]  # as ``sources``
    value: frozenset[Any]


class _Summary(NamedTuple):
    writes: frozenset[_Write] = frozenset()
    result: _Value = _Value()


_NOTHING: Final = _Value()
_summaries: Final[dict[tuple[Thing, Thing | None], tuple[int, _Summary]]] = {}
_filled: Final[set[Path]] = set()  # memos and counters
_memos: Final[dict[FunctionType, set[Path]]] = {}  # of each function that has been read


@functools.cache
def settings_of(path: Path, calls: int) -> list[Path]:
    """For a call of that, or a change within it if it ends in ``ITEM``, within so many calls.

    A function sets nothing by storing a memo that the library calls it for when that is blank.
    """
    writes = _writes(path, calls)
    return sorted({x.place for x in writes if _given(x.key | x.value) or not _fills(path, x.place)})


def _fills(function: Path, variable: Path) -> bool:
    callers = [x for x in _users(variable) if function[-1] in names_in(at(x).__code__)]
    is_spared = any(all(y.place != variable for y in _writes(x, 2)) for x in callers)
    return is_spared and variable in _filled


def may_be_set(variable: Path) -> bool:
    """By a function of its module, or from outside if it is public and is no memo."""
    if any(y[: len(variable)] == variable for x in _users(variable) for y in settings_of(x, 2)):
        return True
    is_public = not any(x.startswith("_") for x in ".".join(variable).split("."))
    return is_public and not any(x[: len(variable)] == variable for x in _filled)


def is_only_a_memo(variable: Path) -> bool:
    """Whether each function of its package that names it would fill it, so that none can tell."""
    users = _users(variable, package_of(variable[0]))
    return bool(users) and all(
        all(y.place[: len(variable)] != variable for y in _writes(x, 2))
        and variable in _memos.get(at(x), ())
        for x in users
    )


def _users(variable: Path, package: str = "") -> list[Path]:
    """The functions of its module, or else of a package, that name it, and its own methods."""
    found = _functions_of(package or variable[0], bool(package), len(sys.modules))
    methods = _methods(variable) if len(variable) == 2 else []
    return list(dict.fromkeys([*found.get(variable[-1], ()), *methods]))


@functools.cache
def _functions_of(home: str, is_package: bool, _count: int) -> dict[str, list[Path]]:
    """By each name that they use."""
    functions, found = list[Path](), dict[str, list[Path]]()
    for module in [x for x in list(sys.modules) if package_of(x) == home] if is_package else [home]:
        for name, x in dict(getattr(at((module,)), "__dict__", ())).items():
            if (type(x) is FunctionType or issubclass(type(x), type)) and x.__module__ == module:
                path: Path = module, name
                functions += [path] if type(x) is FunctionType else _methods(path)
    for path in functions:
        for name in set(names_in(at(path).__code__)):
            found.setdefault(name, []).append(path)
    return found


def _methods(path: Path) -> list[Path]:
    kind = x if issubclass(type(x := at(path)), type) else type(x)
    return [(*path, name) for name in vars(kind) if type(at((*path, name))) is FunctionType]


def _writes(path: Path, calls: int) -> set[_Write]:
    found, _Frame.allowance = set[_Write](), _MOST_FUNCTIONS
    for depth in sorted({min(calls, x) for x in _DEPTHS}):  # the nearest first, in case it runs out
        with contextlib.suppress(Exception):  # as in ``_summary``
            found |= _within(sys.modules[path[0]], path, depth)
    return found


def _within(module: ModuleType, path: Path, calls: int) -> set[_Write]:
    given, frame = _Value(sources=frozenset(["given"])), _Frame({}, calls + 1)
    value = _any_of([thing(module)])
    for step in path[1:-1] if path[-1] == ITEM else (*path[1:], RESULT):
        frame.writes.clear()
        if step == RESULT:
            value = frame.call(value, [], {None: given}, is_dropped=True)
        else:
            value = _inner(value) if step == ITEM else frame.attribute(value, step)
    if path[-1] == ITEM:
        frame.writes.clear()
        frame.store(value, "", given, given)
        frame.store(value, None, given, given)
    return frame.writes


def _any_of(found: Iterable[Thing], sources: frozenset[Any] = frozenset()) -> _Value:
    return _Value(frozenset(found), sources)


def _inner(whole: _Value) -> _Value:
    return _any_of((y for x in whole.things for y in things.members(x)), whole.sources)


def _joined(values: Iterable[_Value]) -> _Value:
    return functools.reduce(_Value.__or__, values, _NOTHING)


def _derived(*values: _Value) -> _Value:
    sources = [x.origins() for x in values if x is not _NOTHING]
    return _Value(sources=frozenset().union(*sources)) if sources else _NOTHING


def _given(sources: frozenset[Any]) -> set[str]:
    return {x for x in sources if type(x) is str}


@functools.cache
def _tree(function: FunctionType) -> Any:
    code, named = function.__code__, function.__globals__
    file = named.get("__file__") if code.co_filename.startswith("<frozen") else code.co_filename
    last = max(filter(None, (x[1] for x in code.co_positions())), default=0)
    text = "".join(linecache.getlines(str(file), named)[code.co_firstlineno - 1 : last])
    with contextlib.suppress(SyntaxError, IndexError), warnings.catch_warnings(action="ignore"):
        found: Any = ast.parse(f"if 1:\n{text}" if text[0].isspace() else text).body[0]
        found = found.body[0] if text[0].isspace() else found
        return found if isinstance(found, ast.FunctionDef | ast.AsyncFunctionDef) else None
    return None


def _summary(function: Thing, owner: Thing | None, calls: int) -> _Summary:
    reach, known = _summaries.get(key := (function, owner), (-1, _Summary()))
    if reach < calls and _Frame.allowance > 0:
        _Frame.allowance -= 1
        _summaries[key] = calls, known  # in case it calls itself
        with contextlib.suppress(Exception):  # a library's proxy may raise at any look
            known = _Frame(function.obj.__globals__, calls).follow(function, owner)
        _summaries[key] = calls if _Frame.allowance else 0, known
    return known


def _parameters(arguments: ast.arguments) -> list[str]:
    every = *arguments.posonlyargs, *arguments.args, *arguments.kwonlyargs
    return [x.arg for x in (*every, arguments.vararg, arguments.kwarg) if x]


class _Frame:
    """One function, with those that it defines."""

    attributes: Final[dict[tuple[int, str], frozenset[Thing]]] = {}  # that new instances are given
    allowance = 0  # of functions that may yet be read

    def __init__(self, named: dict[str, Any], calls: int) -> None:
        self._globals, self._module, self._calls = named, str(named.get("__name__", "")), calls
        self._names: dict[str, _Value] = {}
        self._cells: dict[str, Path] = {}
        self._homes: dict[str, Path] = {}  # of the names that are not local
        self._tested: set[Any] = set()
        self._result = self._every = self._itself = _NOTHING
        self._is_trying = False
        self.writes: set[_Write] = set()

    def follow(self, function: Thing, owner: Thing | None) -> _Summary:
        """It leaves out memos, what is made along with one that has no key, and counters."""
        node, cells = _tree(function.obj), things.cells(function)
        self._names = {name: _any_of([x]) for name, x in cells.items()}
        self._cells = {name: (*function.path, str(n)) for n, name in enumerate(cells)}
        for name in (names := _parameters(node.args)):
            self._names[name] = _any_of([thing(MISSING, (name,), Kind.ARGUMENT)], frozenset([name]))
        if owner and names:
            varies = frozenset(names[: owner.kind is Kind.NEW])
            self._names[names[0]] = self._itself = _any_of([owner], varies)
        self._every = _derived(*(self._names[x] for x in names))
        self._run(node.body, is_certain=True)
        held = [x for x in self.writes if type(x.place[0]) is str]
        paths = (x for x in self._tested if held and type(x) is tuple)
        tested = {things.identity_at(x[:end]) for x in paths for end in range(2, len(x) + 1)}
        memos = {x for x in held if things.identity_at(x.place) in tested}
        fixed = {x for x in held if not _given(x.key | x.value)}
        memos = {x for x in memos if _given(x.value) <= x.key}
        memos |= {x for x in fixed if x.place[:2] in self._tested}
        own = {x for x in fixed if x.place in x.value} if memos.isdisjoint(fixed) else fixed
        _filled.update(x.place for x in memos | own)
        _memos[function.obj] = {x.place for x in memos if not (x.key and x.place in x.value)}
        read = self._result.sources - _given(self._result.sources)
        kept = (x for x in self._result.things if x.kind is not Kind.ARGUMENT)
        result = _any_of(kept, read if len(read) < _MOST_THINGS else frozenset())
        return _Summary(frozenset(self.writes - memos - own), result)

    # Statements.

    def _run(self, block: list[ast.stmt], *, is_certain: bool = False) -> None:
        for node in block:
            match node:
                case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                    for target, found in zip(targets, [*map(self._value, values)], strict=False):
                        self._bind(target, found)
                case ast.Expr(value):
                    self._value(value, is_dropped=True)
                case ast.Assign(targets, value):
                    found = self._value(value)
                    for target in targets:
                        self._bind(target, found, is_certain=is_certain)
                case ast.AnnAssign(target, _, value) if value:
                    self._bind(target, self._value(value), is_certain=is_certain)
                case ast.AugAssign(target, _, value):
                    old, found = self._value(target), self._value(value)
                    self.store(old, None, _NOTHING, found)
                    self._bind(target, _derived(old, found))
                case ast.Delete(targets):
                    self._bind(ast.Tuple(targets), _NOTHING)
                case ast.Return(value) if value:
                    self._result |= self._value(value)
                case ast.If(test, body, otherwise) | ast.While(test, body, otherwise):
                    self._tested |= self._value(test).origins()
                    self._run(body + otherwise)
                case ast.For(target, value, body, otherwise):
                    whole = self._value(value)
                    self._bind(target, whole if type(value) is ast.Tuple else _inner(whole))
                    self._run(body + otherwise)
                case ast.With(items, body):
                    before = set(self.writes)  # since its end undoes the rest
                    for item in items:
                        self._bind(item.optional_vars, self._value(item.context_expr))
                    self.writes = before
                    self._run(body)
                case ast.Try(body, handlers, otherwise, last):
                    was_trying, self._is_trying = self._is_trying, bool(handlers)
                    self._run(body)
                    self._is_trying = was_trying
                    self._run([y for x in handlers for y in x.body] + otherwise)
                    before, self.writes = self.writes, set()
                    self._run(last)  # which puts back what it changes
                    undone = {x.place for x in self.writes}
                    self.writes = {x for x in before if x.place not in undone}
                case ast.Match(subject, cases):
                    self._tested |= self._value(subject).origins()
                    self._run([y for x in cases for y in x.body])
                case ast.FunctionDef(_, arguments, body):
                    self._names |= dict.fromkeys(_parameters(arguments), self._every)
                    result = self._result
                    self._run(body)
                    self._result = result
                case ast.Global(names):
                    self._homes |= {x: (self._module, x) for x in names}
                case ast.Nonlocal(names):
                    self._homes |= {x: y for x in names if len(y := self._cells.get(x, ())) > 2}
                case ast.Import(aliases):
                    for x in aliases:
                        name = x.name if x.asname else x.name.partition(".")[0]
                        self._bind(ast.Name(x.asname or name), self._imported(name, 0))
                case ast.ImportFrom(module, aliases, level):
                    for x in aliases:
                        found = self.attribute(self._imported(module or "", level), x.name)
                        self._bind(ast.Name(x.asname or x.name), found)

    def _imported(self, name: str, level: int) -> _Value:
        above = str(self._globals.get("__package__")).rsplit(".", level - 1)[:1] if level else []
        module = sys.modules.get(".".join(filter(None, [*above, name])))
        return _any_of([thing(module)]) if module else _NOTHING

    def _bind(self, target: Any, value: _Value, *, is_certain: bool = False) -> None:
        match target:
            case ast.Name(name) if name in self._homes:
                self.writes.add(_Write(self._homes[name], frozenset(), value.origins()))
            case ast.Name(name):
                self._names[name] = value if is_certain else value | self._names.get(name, _NOTHING)
            case ast.Attribute(whole, name):
                self.store(self._value(whole), name, _NOTHING, value)
            case ast.Subscript(whole, key):
                self.store(self._value(whole), None, self._value(key), value)
            case ast.Tuple(parts) | ast.List(parts):
                for part in parts:
                    self._bind(part, value)

    def store(self, whole: _Value, name: str | None, key: _Value, value: _Value) -> None:
        for each in whole.things:
            if each.kind is Kind.NEW:
                if name:
                    slot, held = (
                        (each.identity, name),
                        frozenset(x for x in value.things if x.is_held),
                    )
                    self.attributes[slot] = self.attributes.get(slot, held) | held
            elif not each.method:
                places: Any = [(each, name)] if each.kind is Kind.ARGUMENT else each.places(name)
                keys = key.origins() | (whole.sources if each.is_held else set())
                self.writes.update(_Write(x, keys, value.origins()) for x in places)

    # Expressions.

    def _value(self, node: Any, *, is_dropped: bool = False) -> _Value:
        if (kind := type(node)) is ast.Name:
            return self._names.get(node.id) or self._global(node.id)
        if kind is ast.Attribute:
            return self.attribute(self._value(node.value), node.attr)
        if kind is ast.Constant:
            return _NOTHING
        match node:
            case ast.Call(callee, arguments, keywords):
                given, named = list[_Value](), {x.arg: self._value(x.value) for x in keywords}
                for x in arguments:
                    if type(x) is ast.Starred:
                        named[None] = self._value(x) | named.get(None, _NOTHING)
                    else:
                        given.append(self._value(x))
                if type(callee) is ast.Name and callee.id in _REFLECTING:
                    return self._reflect(callee.id, arguments, given or [_NOTHING])
                return self.call(self._value(callee), given, named, is_dropped=is_dropped)
            case ast.Subscript(base, key):
                whole = self._value(base)
                self._tested |= whole.origins() if self._is_trying else set()
                return _inner(whole) | _derived(self._value(key))
            case ast.BoolOp(_, [*tests, last]):
                found = _joined(map(self._value, tests))
                self._tested |= found.origins()
                return found | self._value(last, is_dropped=is_dropped)
            case ast.IfExp(test, one, other):
                self._tested |= self._value(test).origins()
                return self._value(one) | self._value(other)
            case ast.Tuple(parts):
                return _joined(map(self._value, parts))
            case ast.NamedExpr(target, value) | ast.comprehension(target, value):
                self._bind(target, found := self._value(value))
                return found
        inner = [
            x for x in ast.iter_child_nodes(node) if isinstance(x, ast.expr | ast.comprehension)
        ]
        return _derived(*map(self._value, reversed(inner)))

    def _global(self, name: str) -> _Value:
        if name not in self._globals and name not in self._homes:
            return _NOTHING
        found = _any_of([thing(self._globals.get(name, MISSING), (self._module, name))])
        return self._names.setdefault(name, found)

    def attribute(self, whole: _Value, name: str) -> _Value:
        found: list[Thing] = []
        for each in whole.things:
            given = self.attributes.get((each.identity, name)) if each.kind is Kind.NEW else None
            for x in things.attribute(each, name) if given is None else given:
                if type(x.obj) is not property:
                    found.append(x)
                elif x.owner and x.owner.kind is not Kind.NEW:
                    getter = _any_of([thing(x.obj.fget)._replace(owner=x.owner)])
                    found += self.call(getter, [], {}, is_dropped=False).things
        return _any_of(found, whole.sources) if whole.things else whole

    def _reflect(self, function: str, arguments: list[ast.expr], given: list[_Value]) -> _Value:
        whole, *rest = given
        name = getattr(arguments[1], "value", "") if arguments[1:] else ""
        name = name if type(name) is str else ""
        match function:
            case "setattr" | "delattr":
                self.store(whole, name, _joined(rest[:1]), _joined(rest[1:]))
            case "getattr":
                return (self.attribute(whole, name) if name else _inner(whole)) | _joined(rest)
            case "vars" | "type":
                return self.attribute(whole, "__dict__" if function == "vars" else "__class__")
            case "globals":
                return self.attribute(self._imported(self._module, 0), "__dict__")
            case "super":
                for x in self._names.get("__class__", _NOTHING).things:
                    above = (thing(y, (), Kind.NEW) for y in x.obj.__bases__)
                    return _any_of(above, self._itself.sources)
        return _NOTHING

    def call(
        self, callee: _Value, given: list[_Value], named: dict[Any, _Value], *, is_dropped: bool
    ) -> _Value:
        """What is ``named`` by ``None`` may be given to any parameter."""
        every = _joined([*given, *named.values()])
        result = _derived(callee, every)
        for each in callee.things:
            if each.owner and each.method:
                owner = _any_of([each.owner], callee.sources)
                self._tested |= owner.origins() if each.method == "setdefault" else set()
                if each.method in _CHANGERS:
                    self.store(owner, None, _joined(given[: each.method in _KEYED]), every)
                result |= _inner(owner) if each.method in _FINDERS else _derived(owner)
            elif is_dropped and self._is_foreign_setter(each):
                self.writes.add(_Write(each.path, frozenset(), every.origins()))
            elif self._calls > 0 and each.obj is not MISSING:
                for function in things.functions(each):
                    result |= self._enter(function, given, named, is_dropped=is_dropped)
                if issubclass(type(each.obj), type) and self._is_near(each.obj.__module__):
                    result |= _any_of([thing(each.obj, (), Kind.NEW)])
        for x in every.things:  # which it may call
            if type(x.obj) is FunctionType and self._calls > 0:
                self._enter(x, [], {None: _derived(every)}, is_dropped=False)
        return result

    def _is_foreign_setter(self, callee: Thing) -> bool:
        """Compiled, so that it stands for its own state."""
        is_named = len(callee.path) == 2 and callee.path[1].startswith("set_")
        home = package_of(str(getattr(callee.obj, "__module__", ""))) if is_named else ""
        is_foreign = home and home not in sys.stdlib_module_names and not self._is_near(home)
        return bool(is_foreign) and is_compiled(callee.obj)

    def _is_near(self, module: Any) -> bool:
        return not self._module or package_of(str(module)) == package_of(self._module)

    def _enter(
        self, callee: Thing, given: list[_Value], named: dict[Any, _Value], *, is_dropped: bool
    ) -> _Value:
        """Another package's function that is called for its result is followed no further."""
        obj, owner = callee.obj, callee.owner
        function = callee = callee._replace(owner=None)
        is_far = not (is_dropped or self._is_near(getattr(obj, "__module__", "")))
        if is_far and not (type(obj) is FunctionType and things.names_a_variable(obj)):
            return _NOTHING
        while not (type(obj) is FunctionType and _tree(obj)):
            if (obj := things.wrapped_by(obj)) is None:
                return _NOTHING
            function = thing(obj)
        arguments, is_cached = _tree(obj).args, things.is_cache(callee.obj)
        writes, result = _summary(function, owner, 0 if is_far else self._calls - 1)
        if is_cached and callee.path and not _parameters(arguments):  # it stands for its one entry
            result |= _any_of([callee], frozenset([callee.path]))
        if not writes:
            return result
        names, every = _parameters(arguments), _joined([*given, *named.values()])
        first = [_derived(every)] * bool(owner)
        count = len(arguments.posonlyargs + arguments.args)
        passed = dict(zip(names[:count], first + given, strict=False)) | named
        passed |= {x.arg: _derived(every) for x in (arguments.vararg, arguments.kwarg) if x}

        def outside(*sources: Any) -> _Value:
            each = (passed.get(x) or named.get(None, _NOTHING) for x in sources if type(x) is str)
            return _joined(each) | _any_of((), frozenset(x for x in sources if type(x) is not str))

        for place, key, value in writes:
            keys, values = _derived(outside(*key)), _derived(outside(*value))
            if type(place[0]) is Thing:
                self.store(outside(*place[0].path), place[1], keys, values)
            elif not is_cached or _given(value) - key:
                self.writes.add(_Write(place, keys.sources, values.sources))
        return result
