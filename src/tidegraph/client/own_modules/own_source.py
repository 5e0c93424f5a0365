"""Find the statements of own modules that may do something to a library, and that tasks skip.

Those are at a module's top, or behind a cache or a flag that travels with it. This only says where
to look: see ``set_ups``.
"""

import ast
import collections
import contextlib
import enum
import functools
import importlib.util
import re
import sys
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any, Final, NamedTuple

from tidegraph.client.own_modules import library_things, run_texts
from tidegraph.client.own_modules.library_state import ITEM, MISSING, RESULT, Path, at

_FUNCTIONS: Final = ast.FunctionDef, ast.AsyncFunctionDef
_BLOCKS: Final = "body", "orelse", "finalbody", "handlers", "cases"
_FUNCTION: Final = re.compile(
    r"^(?P<head>(?P<margin> *)def (?:.*\n(?P=margin)[ )])*?[^#\n]*: *(?:#.*)?\n)"
    r"(?P<body>(?:(?P=margin) .*\n| *(?:#.*)?\n)++)",
    re.MULTILINE,
)
_IMPORT: Final = re.compile(r"(?:\bfrom +([\w.]+) +|\b)import\b *(\([^)]*|(?:\\\n|[^\n;])*)")
_IMPORTED: Final = re.compile(r"(?:^|[,(])[\s\\]*([\w.*]+)")
_WORD: Final = re.compile(r"\w+")
_ATTRIBUTE: Final = re.compile(r"""(?:\.|, *["'])(\w+)""")  # as for ``getattr`` too
_STORED: Final = re.compile(r"(?:^|[:;,]) *(?:del +(?=(\w+))|(\w+)[.\[][^=(\n]*=)", re.MULTILINE)
_INDIRECT: Final = re.compile(  # what may matter with any library, or without naming one
    r"__import__|import_module|modules\[|(del|set)attr\(|enter_|(put|unset)env"
    r"|register|(?<!\.)\b(exec|eval)\(|run_path|(run|exec|load)_module"
)
_DOTTED: Final = re.compile(r"((?:^|[:;]) *)?(?<![\w.])([A-Za-z_][\w.]*)(\()?", re.MULTILINE)
_INNER_IMPORT: Final = re.compile(r"^ +(from +[\w.]+ +)?import ", re.MULTILINE)
_LONGEST, _MOST_NESTED = 6, 4
_NEVER_IMPORTED: Final = "__name__ == '__main__'", "'__main__' == __name__"

UNTRACED: Final = "builtins", "exec"
"""The path for a file that is run and cannot be found, which may have imported any library."""


class Use(enum.Enum):
    EFFECT = "is called, and its result dropped"
    VALUE = "is called for its result"
    TAKES_CODE = "is given an own function or class"
    CHANGED = "is assigned or deleted"
    HIDDEN = "is within reach of a text that is run, and that cannot be known"


class Touch(NamedTuple):
    path: Path
    use: Use
    scope: "Scope"
    node: ast.expr
    is_conditional: bool


class _Passed(NamedTuple):
    meaning: Any  # of an argument


class Guard(NamedTuple):
    """Statements that run only while these variables, or this function's cache, are blank."""

    scope: "Scope"
    statements: list[ast.stmt]
    flags: frozenset[str]


def statements_in(block: Iterable[Any]) -> Iterator[Any]:
    """At any depth, but not within a function or a class."""
    for node in block:
        yield node
        if _is_compound(node):
            for name in () if isinstance(node, (*_FUNCTIONS, ast.ClassDef)) else _BLOCKS:
                yield from statements_in(getattr(node, name, ()))


def _is_compound(node: ast.AST) -> bool:
    return hasattr(node, "body") or type(node) is ast.Match


class Scope:
    """A module, a class or a function, with all that each of its names is ever given."""

    def __init__(self, node: Any, outer: "Scope | None", source: "Source") -> None:
        self.node, self.outer, self.source = node, outer, source
        self.is_function = isinstance(node, _FUNCTIONS)
        self.text = source.bodies.pop(node.body[0].lineno, "") if self.is_function else ""
        self.parameters = [*node.args.posonlyargs, *node.args.args] if self.is_function else []
        self._given = collections.defaultdict[str, list[tuple[Any, Scope]]](list)
        self._homes: dict[str, Scope] = {}  # of the names that are global, or not local
        self._statements: list[Any] | None = None
        source.scopes[node] = self
        if not self.text or "global " in self.text:
            self.read()

    def read(self) -> "Scope":
        if self._statements is not None:
            return self
        if self.text:
            self.node.body = (
                _parsed("\n" * (self.node.body[0].lineno - 2) + f"if 1:\n{self.text}").body[0].body
            )
        self._statements = list(statements_in(self.node.body))
        self._given.update((x.arg, []) for x in self.parameters)
        if self.is_function and self.outer:
            defaults = zip(self.parameters[::-1], self.node.args.defaults[::-1], strict=False)
            itself = zip(
                self.parameters,
                [self.outer] * (type(self.outer.node) is ast.ClassDef),
                strict=False,
            )
            for parameter, value in (*defaults, *itself):
                self._given[parameter.arg].append((value, self.outer))
        for statement in self._statements:
            self._note(statement)
        return self

    @property
    def statements(self) -> list[Any]:
        return self.read()._statements or []

    @property
    def given(self) -> dict[str, list[tuple[Any, "Scope"]]]:
        return self.read()._given

    def _note(self, node: Any) -> None:
        match node:
            case ast.Assign(targets, value):
                for target in targets:
                    self._bind(target, value)
            case ast.AnnAssign(target, _, value) | ast.For(target, value):
                self._bind(target, value)
            case ast.AugAssign(target):
                self._bind(target, None)
            case ast.Delete(targets):
                self._bind(ast.Tuple(targets), None)
            case ast.With(items):
                for item in items:
                    self._bind(item.optional_vars, item.context_expr)
            case ast.Expr(ast.Call(function, arguments)) if self.outer:
                is_setattr = getattr(function, "id", "") == "setattr"
                self.source.written.update(_last_names(getattr(function, "value", None)))
                self.source.written.update(*map(_last_names, arguments[1:2] * is_setattr))
            case ast.Global(names) | ast.Nonlocal(names):
                self.source.written.update(names)
                home = self
                while home.outer and (home is self or type(node) is ast.Global):
                    home = home.outer
                self._homes |= dict.fromkeys(names, home)
            case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.ClassDef():
                self._give(node.name, inner := Scope(node, self, self.source))
                if isinstance(self.node, ast.ClassDef):
                    self.source.attributes[node.name].append((inner, self))
            case ast.Import(aliases):
                for x in aliases:
                    top = x.name.partition(".")[0]
                    self._give(x.asname or top, (x.name if x.asname else top,))
            case ast.ImportFrom(module, aliases, level):
                with contextlib.suppress(ImportError):
                    name = "." * level + (module or "")
                    name = importlib.util.resolve_name(name, self.source.module.__package__)
                    for x in aliases:
                        self._give(x.asname or x.name, (name, x.name))

    def _bind(self, target: Any, value: Any) -> None:
        match target:
            case ast.Name(name):
                self._give(name, value)
            case ast.Tuple(parts) | ast.List(parts):
                is_paired = type(value) is ast.Tuple and len(value.elts) == len(parts)
                for index, part in enumerate(parts):
                    self._bind(part, value.elts[index] if is_paired else value)
            case ast.Attribute() | ast.Subscript():
                self.source.written.update(_last_names(target) if self.outer else ())
                self.source.attributes[getattr(target, "attr", ITEM)].append((value, self))

    def _give(self, name: str, value: Any) -> None:
        self._homes.get(name, self)._given[name].append((value, self))

    def lineage(self) -> list["Scope"]:
        return [self, *(self.outer.lineage() if self.outer else ())]

    def lookup(self, name: str) -> list[tuple[Any, "Scope"]]:
        if name in self.given:
            return self.given[name]
        if self.outer:
            return self.outer.lookup(name)
        return [((x[0], name), self) for x, _ in self.given.get("*", ())]


def _last_names(node: Any) -> list[str]:
    """Those that a variable would be known by, such as ``seen`` for ``self.seen[key]``."""
    match node:
        case ast.Name(name) | ast.Attribute(_, name) | ast.Constant(str(name)):
            return [name]
        case ast.Subscript(whole, key):
            return _last_names(whole) + _last_names(key) * (type(key) is ast.Constant)
    return []


class Source:
    def __init__(self, module: ModuleType) -> None:
        self.module, self.spec = module, vars(module).get("__spec__")
        self.scopes: dict[ast.AST, Scope] = {}
        self.attributes = collections.defaultdict[str, list[tuple[Any, Scope]]](list)
        self.written: set[str] = set()  # the variables that its functions change
        self.bodies: dict[
            int, str
        ] = {}  # of functions, by their first lines, until they are wanted
        self.run: dict[ast.Call, tuple[list[Scope], set[str]]] = {}  # see ``run_by``
        self.text = ""
        with contextlib.suppress(Exception):  # the file has gone
            self.text = self.spec.loader.get_source(self.spec.name) + "\n"  # type: ignore[union-attr]
        self.imported = set(self._imports(self.text))

    def _imports(self, text: str) -> Iterator[str]:
        """Each module, with a dot after it. Among them are those that only functions import."""
        for module, names in _IMPORT.findall(text):
            with contextlib.suppress(ImportError):
                start = (
                    module and f"{importlib.util.resolve_name(module, self.module.__package__)}."
                )
                yield from (f"{start}{x}." for x in _IMPORTED.findall(re.sub("#.*", "", names)))

    @functools.cached_property
    def libraries(self) -> dict[str, Path]:
        """The globals that it has imported, as modules or from them."""
        named = vars(self.module).copy().items()
        found = {k: (x.__name__,) for k, x in named if type(x) is ModuleType}
        places = {id(at(y)): y for x in self.imported if all(y := x[:-1].rpartition(".")[::2])}
        others: dict[str, Path] = {k: places[id(x)] for k, x in named if id(x) in places}
        return others | found

    @functools.cached_property
    def shared(self) -> dict[str, list[Path]]:
        """The tables of libraries that its attributes may be, since objects share them, by name."""
        held = [x for name, x in vars(self.module).copy().items() if not name.startswith("__")]
        for first, *rest in {tuple(x.split(".")) for _, x, y in _DOTTED.findall(self.text) if y}:
            held += [at((*self.libraries[first], *rest))] if first in self.libraries else []
        return library_things.shared_by(held, set(_ATTRIBUTE.findall(self.text)))

    @functools.cached_property
    def top(self) -> Scope:
        for text in (_FUNCTION.sub(self._set_aside, self.text), self.text, ""):
            with contextlib.suppress(SyntaxError):  # at last, because the file is being edited
                tree = _parsed(text)
                break
            self.bodies = {}
        return Scope(tree, None, self)

    def run_by(self, call: ast.Call, scope: Scope) -> tuple[list[Scope], set[str]]:
        """The texts that it may run, at its own line, and the modules in reach of any others.

        A blank name stands for every module.
        """
        if call not in self.run:
            named, reached, trees = vars(self.module), set[str](), []
            reader = run_texts.Reader(lambda x: [y for y, _ in scope.lookup(x)], named)
            try:
                trees = list(map(_parsed, reader.texts(call, _last_names(call.func)[0])))
            except (run_texts.UnknownText, SyntaxError, ValueError):
                reached = {x[:-1] for x in self.imported} | run_texts.held(named)
                texts, files = run_texts.at_hand(self.top.node, named)
                reached |= {""} if run_texts.reads_a_file(call) and not files else set()
                for text in texts + files:
                    with contextlib.suppress(SyntaxError, ValueError):
                        trees.append(tree := _parsed(text))
                        tree.body = [ast.If(ast.Constant(None), tree.body, [])]
                        reached.update(x[:-1] for x in self._imports(text))
            for node in (y for x in trees for y in ast.walk(x)):
                ast.copy_location(node, call)
            depth = sum(type(x.node) is ast.Module for x in scope.lineage())
            self.run[call] = [Scope(x, scope, self) for x in trees if depth < _MOST_NESTED], reached
        return self.run[call]

    def _set_aside(self, function: re.Match[str]) -> str:
        """Few bodies are of any concern, and to parse all would delay a script's first graph."""
        body = function["body"]
        if body.count('"""') % 2 or body.count("'''") % 2:
            return function[0]
        self.bodies[function.string.count("\n", 0, function.start("body")) + 1] = body
        return f"{function['head']}{function['margin']} pass" + "\n" * body.count("\n")


def _stored_in(text: str) -> Iterator[str]:
    """The names whose attributes or items it may change."""
    return map("".join, _STORED.findall(text))


def _parsed(text: str) -> Any:
    with warnings.catch_warnings(action="ignore"):
        return ast.parse(text)


class Program:
    def __init__(self, sources: Mapping[str, Source], matters: Callable[[Path, Use], bool]) -> None:
        self.sources, self._matters = sources, matters
        self._known = collections.defaultdict[Scope, dict[Any, list[Any]]](dict)  # by node

    def with_modules(self, sources: Mapping[str, Source]) -> "Program":
        """What has been worked out holds, if the only change is modules that these do not use."""
        later = Program(sources, self._matters)
        is_kept = all(sources.get(k) is x for k, x in self.sources.items())
        if is_kept and all(self.near(x) == later.near(x) for x in self.sources.values()):
            later._known = self._known
        return later

    def meanings(self, node: Any, scope: Scope) -> list[Any]:
        """All that it may stand for: each a ``Path`` into a library, or an own ``Scope``."""
        if node not in (known := self._known[scope]):
            known[node] = []  # in case it is given in terms of itself
            known[node] = list(dict.fromkeys(self._meanings(node, scope)))
        return known[node]

    def _meanings(self, node: Any, scope: Scope) -> Iterable[Any]:
        match node:
            case Scope():
                return [node]
            case _Passed(meaning):
                return [meaning]
            case (str(module), *attribute):
                whole = self.sources[module].top if module in self.sources else (module,)
                return self._attribute(whole, attribute[0]) if attribute else [whole]
            case ast.Name(name):
                held = vars(scope.source.module).get(name)  # as from a text that it has run
                is_global = all(name not in x.given for x in scope.lineage()[:-1])
                named = (
                    [((held.__name__,), scope)] if type(held) is ModuleType and is_global else []
                )
                return self._among(scope.lookup(name)) or self._among(named)
            case ast.Attribute(base, name) | ast.Call(
                ast.Name("getattr"), [base, ast.Constant(str(name)), *_]
            ):
                shared = scope.source.shared.get(name, [])
                if wholes := self.meanings(base, scope):
                    return [y for x in wholes for y in self._attribute(x, name)] + shared
                return self._among(scope.source.attributes.get(name, ())) + shared
            case ast.Call(
                ast.Name("vars" | "getattr" | "list" | "tuple" | "zip" | "enumerate"), [base, *_]
            ):
                return self.meanings(base, scope)
            case ast.Call(callee, [ast.Constant(str(module)), *_]) | ast.Subscript(
                callee, ast.Constant(str(module))
            ) if _last_names(callee)[:1] in (["import_module"], ["__import__"], ["modules"]):
                return self._meanings((module,), scope)
            case ast.Call(callee, [function, *_]) if _last_names(callee) == ["partial"]:
                return self.meanings(function, scope)
            case ast.Call(callee):
                return [y for x in self.meanings(callee, scope) for y in self._result(x)]
            case ast.Subscript(base):
                return [
                    _onwards(x, ITEM) if type(x) is tuple else x for x in self.meanings(base, scope)
                ]
            case ast.Tuple(parts) | ast.List(parts) | ast.BoolOp(_, parts) | ast.Dict(_, parts):
                return self._among((x, scope) for x in parts)
            case ast.Lambda(parameters, value):
                body: list[ast.stmt] = [ast.Return(value, lineno=0)]
                return [Scope(ast.FunctionDef("", parameters, body, []), scope, scope.source)]
            case ast.IfExp(_, one, other):
                return self._among([(one, scope), (other, scope)])
            case ast.NamedExpr(_, value) | ast.Await(value):
                return self.meanings(value, scope)
        return []

    def _among(self, given: Iterable[tuple[Any, Scope]]) -> list[Any]:
        return [y for x in list(given) for y in self.meanings(*x)]

    def _attribute(self, whole: Any, name: str) -> list[Any]:
        if type(whole) is tuple:
            return [_onwards(whole, name)]
        if whole.outer is None:
            inner = self.sources.get(f"{whole.source.module.__name__}.{name}")
            return self._among(whole.lookup(name)) or ([inner.top] if inner else [])
        if whole.is_function:
            return []
        if given := whole.given.get(name):
            return self._among(given)
        bases = self._among((x, whole.outer) for x in whole.node.bases)
        above = [
            y
            for x in bases
            if type(x) is Scope and x is not whole
            for y in self._attribute(x, name)
        ]
        return above or self._among(whole.source.attributes.get(name, ()))

    def _result(self, callee: Any) -> list[Any]:
        """An own class stands for its instances too."""
        if type(callee) is tuple:
            return [(*callee, RESULT)] * (RESULT not in callee)
        returned = ((x.value, callee) for x in callee.statements if type(x) is ast.Return)
        return self._among(returned) if callee.is_function else [callee]

    def touches(
        self, block: Iterable[Any], scope: Scope, skipped: frozenset[ast.stmt] = frozenset()
    ) -> list[Touch]:
        """Those that matter, of these statements and of the own functions that they call."""
        steps = list(self._steps(block, scope, False, skipped))
        found, followed = list[Touch](), dict[Any, object]()
        for step in steps:  # which grows
            if type(step) is Touch:
                found.append(step)
                continue
            function, is_conditional = step
            known, key = self._known[function], (is_conditional, skipped)
            if followed.get(step) is not known:
                followed[step] = known
                if key not in known:
                    known[key] = list(self._steps(function.read().node.body, function, *key))
                steps += known[key]
        return list(dict.fromkeys(found))

    def _steps(
        self, block: Iterable[Any], scope: Scope, is_conditional: bool, skipped: frozenset[ast.stmt]
    ) -> Iterator[Any]:
        """Each is a ``Touch``, or an own function with whether its call is conditional."""
        for node in (x for x in block if x not in skipped):
            is_unused = type(node) is ast.Assign and _last_names(node.targets[0]) == ["_"]
            dropped = set(_dropped(node.value)) if is_unused or type(node) is ast.Expr else set()
            is_optional = is_conditional or (bool(dropped) and type(node.value) is not ast.Call)
            parts = list(_expressions_in(node))
            is_optional |= scope.is_function and any(
                type(x) in (ast.BoolOp, ast.IfExp) for x in parts
            )
            undone = [x.context_expr for x in getattr(node, "items", ())]
            for part in (x for x in parts if type(x) is ast.Call or _is_changed(x)):
                for meaning, use in self._uses(part, scope, part in dropped):
                    if type(meaning) is Scope:
                        yield meaning, is_optional or part in undone
                    elif part not in undone and self._matters(meaning, use):
                        yield Touch(meaning, use, scope, part, is_optional)
            if isinstance(node, _FUNCTIONS) or not _is_compound(node):
                continue
            is_other = (
                not scope.outer
                and type(node) is ast.If
                and ast.unparse(node.test) in _NEVER_IMPORTED
            )
            branches = isinstance(node, ast.If | ast.While | ast.ExceptHandler | ast.Match)
            inner, is_optional = scope.source.scopes.get(node, scope), is_conditional or branches
            for name in _BLOCKS[is_other:]:
                yield from self._steps(getattr(node, name, ()), inner, is_optional, skipped)
            is_conditional |= branches and _may_leave(node)

    def _uses(self, node: ast.expr, scope: Scope, is_dropped: bool) -> Iterator[tuple[Any, Use]]:
        match node:
            case ast.Starred(table):  # see ``_expressions_in``
                paths = (x for x in self.meanings(table, scope) if type(x) is tuple)
                tables = (x for x in paths if issubclass(type(at(x)), dict | list | set))
                yield from (((*x, ITEM), Use.CHANGED) for x in tables)
            case ast.Attribute(base, name, ast.Store() | ast.Del()) | ast.Call(
                ast.Name("setattr" | "delattr"), [base, ast.Constant(str(name)), *_]
            ):
                paths = (x for x in self.meanings(base, scope) if type(x) is tuple)
                yield from (((*x, name), Use.CHANGED) for x in paths)
            case ast.Subscript(base, _, ast.Store() | ast.Del()) | ast.Call(
                ast.Name("setattr" | "delattr"), [base, *_]
            ):
                paths = (x for x in self.meanings(base, scope) if type(x) is tuple)
                yield from (((*x, ITEM), Use.CHANGED) for x in paths)
            case ast.Call(ast.Attribute(ast.Name(stack), "enter_context"), [manager]) if not (
                scope.is_function and stack in scope.given
            ) and not any(
                type(x) is ast.With and stack in _names_among(x.items) for x in scope.statements
            ):
                paths = (x for x in self.meanings(manager, scope) if type(x) is tuple)
                yield from (((*x, "__enter__"), Use.EFFECT) for x in paths)
            case ast.Call(callee) if run_texts.is_a_runner(callee) and not self._is_own_code(
                callee, scope
            ):
                texts, reached = scope.source.run_by(node, scope)
                yield from ((x, Use.VALUE) for x in texts)
                tops = {x.partition(".")[0] for x in reached if x not in self.sources}
                paths = ((x,) if x else UNTRACED for x in sorted(tops - self.sources.keys()))
                yield from ((x, Use.HIDDEN) for x in paths)
            case ast.Call(ast.Name("map"), [callee, *_]):
                yield from (
                    (x, Use.VALUE) for x in self.meanings(callee, scope) if type(x) is tuple
                )
            case ast.Call(callee, arguments, keywords):
                for meaning in self.meanings(callee, scope):
                    if type(meaning) is Scope:
                        for function in self._called(meaning):
                            self._pass(node, scope, function)
                            yield function, Use.VALUE
                        continue
                    given = [*arguments, *(x.value for x in keywords)]
                    if is_dropped:
                        yield meaning, Use.EFFECT
                    elif any(self._is_own_code(x, scope) for x in given):
                        yield meaning, Use.TAKES_CODE
                    else:
                        yield meaning, Use.VALUE

    def _pass(self, call: ast.Call, scope: Scope, function: Scope) -> None:
        """Only what a library may hold, and not all that its functions make."""
        names = [x.arg for x in function.parameters if x.arg not in ("self", "cls")]
        named = ((str(x.arg), x.value) for x in call.keywords if x.arg in names)
        for name, value in (*zip(names, call.args, strict=False), *named):
            for meaning in (x for x in self.meanings(value, scope) if type(x) is tuple):
                is_new = (given := (_Passed(meaning), scope.source.top)) not in function.given[name]
                if is_new and self._holds([meaning], Use.CHANGED):
                    function.given[name].append(given)
                    self._known.pop(function, None)

    def _is_own_code(self, node: ast.expr, scope: Scope) -> bool:
        return Scope in map(type, self.meanings(node, scope))

    def _called(self, callee: Scope) -> list[Scope]:
        names = () if callee.is_function else ("__new__", "__init__", "__post_init__", "__call__")
        found = self._among(y for x in names for y in callee.given.get(x, ()))
        return [x for x in (callee, *found) if type(x) is Scope and x.is_function]

    def guards(self, scope: Scope) -> Iterator[Guard]:
        """In one function."""
        for decorator in scope.node.decorator_list:
            callee = decorator.func if type(decorator) is ast.Call else decorator
            for meaning in self.meanings(callee, scope.outer or scope):
                if type(meaning) is Scope:
                    within = (
                        x
                        for x in list(meaning.read().source.scopes.values())
                        if meaning in x.lineage()
                    )
                    tests = (self._flags_in(y, x) for x in within for y in x.statements)
                    if flags := frozenset[str]().union(*tests):
                        yield Guard(scope, scope.node.body, flags)
                elif any(x in ".".join(meaning).lower() for x in ("cache", "memo", "once")):
                    yield Guard(scope, scope.node.body, frozenset([scope.node.name]))
        name = scope.node.name
        wrappers = {k for k, x in vars(scope.source.module).items() if _is_cache_of(x, name)}
        given = (y for x in self.sources.values() for y, _ in x.attributes.get(name, ()))
        is_replaced = name in self._flags and (
            name in scope.source.written or any(type(x) is not Scope for x in given)
        )
        replaced = {name} if is_replaced else set()  # and not just a variable's namesake
        if flags := frozenset(wrappers | (replaced - scope.given.keys())):
            yield Guard(scope, scope.node.body, flags)
        for index, node in enumerate(scope.statements):
            if flags := self._flags_in(node, scope):
                rest = scope.statements[index:] if _may_leave(node) else [node]
                inner = {id(y) for x in rest for y in list(statements_in([x]))[1:]}
                yield Guard(scope, [x for x in rest if id(x) not in inner], flags)

    def near(self, home: Source) -> list[Source]:
        """It, and the own modules that it imports."""
        names = (y for x in home.imported for y in (x[:-1], x[:-1].rpartition(".")[0]))
        return list(dict.fromkeys([home, *filter(None, map(self.sources.get, names))]))

    def remembers(self, function: Scope) -> bool:
        """Whether it has a use for anything that one call could leave to the next."""
        top = function.source.top.given
        names = _names_among(function.node.body) - function.given.keys()
        given = [y for x in names for y, _ in top.get(x, ())] + function.node.args.defaults
        return any(isinstance(x, ast.List | ast.Dict | ast.Set | ast.Call) for x in given) or any(
            isinstance(y, ast.AST) for x in names & self._flags for y, _ in top.get(x, ())
        )

    def _flags_in(self, node: Any, scope: Scope) -> frozenset[str]:
        """Those that decide whether a statement's parts run."""
        tested: list[ast.AST]
        match node:
            case ast.If(test) | ast.While(test) | ast.Match(test):
                tested = [test]
            case ast.Try([first, *_], [_, *_]):
                tested = [first]
            case ast.Expr(ast.BoolOp() | ast.IfExp() as test):
                tested = [test]
            case _:
                return frozenset()
        names = _names_among(tested)
        for value, _ in (y for x in list(names) for y in scope.given.get(x, ())):
            names |= _names_among([value] if isinstance(value, ast.AST) else [])
        helpers = (
            y for x in list(names) for y in scope.lookup(x) + scope.source.attributes.get(x, [])
        )
        for helper, _ in helpers:
            if type(helper) is Scope and helper.is_function:
                names |= _names_among(x for x in helper.statements if type(x) is ast.Return)
        return frozenset((names - scope.given.keys()) & self._flags)

    @functools.cached_property
    def tops(self) -> dict[str, Scope]:
        """Of the modules that are worth parsing. Many use only libraries that cannot matter."""
        own = tuple(f"{x}." for x in self.sources)
        names = {name for name, x in self.sources.items() if self._may_matter(x, own)}
        names |= {
            k
            for k, x in self.sources.items()
            if names and any(y.startswith(own) for y in x.imported)
        }
        return {name: x.top for name, x in self.sources.items() if name in names}

    def _may_matter(self, source: Source, own: tuple[str, ...]) -> bool:
        libraries = (tuple(x.split(".")[:-1]) for x in source.imported if not x.startswith(own))
        if self._holds(list(libraries), Use.EFFECT) or _INDIRECT.search(source.text):
            return True
        imported = {y for _, x in _IMPORT.findall(source.text) for y in _WORD.findall(x)}
        named = vars(source.module)
        stored = _stored_in(source.text)
        if any(x in imported or isinstance(named.get(x), ModuleType | type) for x in stored):
            return True
        return bool(_INNER_IMPORT.search(source.text)) or self._mentions(source.text, source)

    def _mentions(self, text: str, source: Source) -> bool:
        """Whether it has a dotted name for something of a library's that may matter."""
        if source.shared and not source.shared.keys().isdisjoint(_ATTRIBUTE.findall(text)):
            return True
        for start, dotted, is_called in set(_DOTTED.findall(text)):
            first, *rest = dotted.split(".")
            if (path := source.libraries.get(first)) is None:
                continue
            path = functools.reduce(_onwards, rest, path)
            use = Use.EFFECT if start or not is_called else Use.VALUE
            if self._matters(path if is_called else (*path, ITEM), use):
                return True
            if is_called and self._matters((*path, RESULT, ITEM), Use.CHANGED):
                return True
        return False

    @functools.cached_property
    def _flags(self) -> set[str]:
        sources = self.sources.values() if self.functions else ()  # which reads all that they call
        return set[str]().union(*(x.written for x in sources)) - {"self", "cls"}

    @functools.cached_property
    def functions(self) -> list[Scope]:
        """Those with a touch that matters. One that has no word for such a thing is not read."""
        tops = self.tops.values()
        every = [y for x in tops for y in x.source.scopes.values() if y.is_function]
        wanted = {y for x in tops for y in self._names_for(x.given, Use.EFFECT)}
        patched = {y for x in tops for y in self._names_for(x.given, Use.CHANGED)}
        stars = (y[0] for x in tops for y, _ in x.given.get("*", ()) if y[0] not in self.sources)
        wanted.update(
            y
            for x in stars
            for y in getattr(at((x,)), "__dict__", ())
            if self._holds([(x, y)], Use.EFFECT)
        )
        unread = {
            x: set(_WORD.findall(x.text)).union(*map(_names_among, [x.node.args.defaults]))
            for x in every
        }
        found, due = (
            list[Scope](),
            [
                x
                for x in every
                if not x.text
                or _INDIRECT.search(x.text)
                or "import" in x.text
                or self._mentions(x.text, x.source)
                or not patched.isdisjoint(_stored_in(x.text))
            ],
        )
        while due := due or [x for x, words in unread.items() if not wanted.isdisjoint(words)]:
            for function in [x for x in due if unread.pop(x, None) is not None]:
                scopes = list(function.read().source.scopes.values())
                inner = [x for x in scopes if x.is_function and function in x.lineage()]
                touching = [x for x in inner if self.touches(x.node.body, x)]
                found += touching
                wanted |= self._names_for(function.source.attributes, Use.EFFECT, function)
                if touching or self._holds(self._result(function), Use.EFFECT):
                    is_special = function.node.name.startswith("__")
                    owner = (is_special and function.outer) or function
                    wanted.add(getattr(owner.node, "name", ""))
            due = []
        return list(dict.fromkeys(found))

    def _names_for(self, given: Mapping[str, Any], use: Use, by: Scope | None = None) -> set[str]:
        each = (
            (name, [x for x in values if by in (None, x[1])])
            for name, values in list(given.items())
        )
        return {name for name, values in each if self._holds(self._among(values), use)}

    def _holds(self, meanings: list[Any], use: Use) -> bool:
        """Whether to use something of these in that way would matter."""
        return any(type(x) is tuple and self._matters((*x, ITEM), use) for x in meanings)

    @functools.cached_property
    def called_by_functions(self) -> set[str]:
        """By name."""
        calls = (getattr(y, "value", None) for x in self.functions for y in x.statements)
        return {y for x in calls if type(x) is ast.Call for y in _last_names(x.func)}


def _onwards(path: Path, step: str) -> Path:
    """Past what can be looked up, only the first step and the last are kept."""
    if type(found := at((*path, step))) is ModuleType and sys.modules.get(found.__name__) is found:
        return (found.__name__,)
    if RESULT in path:
        return *path[: path.index(RESULT) + 1], step
    is_past = len(path) > _LONGEST or (len(path) > 2 and at(path[:-1]) is MISSING)
    return *path[: -1 if is_past else None], step


def _is_changed(node: ast.AST) -> bool:
    return type(getattr(node, "ctx", None)) in (ast.Store, ast.Del)


def _is_cache_of(value: Any, name: str) -> bool:
    return type(value) is functools._lru_cache_wrapper and getattr(value, "__name__", "") == name


def _may_leave(node: Any) -> bool:
    return any(isinstance(x, ast.Return | ast.Continue | ast.Break) for x in statements_in([node]))


def _names_among(nodes: Iterable[ast.AST]) -> set[str]:
    return {name for node in nodes for part in ast.walk(node) for name in _last_names(part)}


def _dropped(node: ast.expr) -> Iterator[ast.expr]:
    """The calls in a statement that is only an expression."""
    match node:
        case ast.Call():
            yield node
        case ast.BoolOp(_, parts) | ast.Tuple(parts) | ast.List(parts):
            yield from (y for x in parts for y in _dropped(x))
        case ast.IfExp(_, one, other):
            yield from (*_dropped(one), *_dropped(other))
        case ast.ListComp(inner) | ast.Await(inner):
            yield from _dropped(inner)


def _expressions_in(statement: Any) -> Iterator[ast.expr]:
    """Those that it works out itself. A decorator is given as the call that it stands for."""
    if isinstance(statement, (*_FUNCTIONS, ast.ClassDef)):
        defined = [ast.Name(statement.name, ast.Load())]
        for x in statement.decorator_list:
            for callee in (x, x.func) if type(x) is ast.Call else (x,):
                yield ast.copy_location(ast.Call(callee, [*defined], []), x)
        return
    if type(statement) is ast.AugAssign:  # which changes a table in place
        yield ast.copy_location(ast.Starred(statement.target, ast.Store()), statement)
    pending: list[Any] = [
        x for x in ast.iter_child_nodes(statement) if isinstance(x, ast.expr | ast.withitem)
    ]
    for node in pending:  # which grows
        if type(node) not in (ast.Constant, ast.Name, ast.Lambda, ast.Load):
            pending += ast.iter_child_nodes(node)
            yield node
