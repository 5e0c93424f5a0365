"""Trace a module's global to the statements that gave it its value, in the analyst's modules.

That tells whether an edit bears on it, and whether another process's import could give another.
"""

import ast
import enum
import functools
import warnings
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import Final

SAYERS: Final = frozenset({"print", "debug", "info", "warn", "warning"})
DEFINITIONS: Final = ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef

Named = tuple["Source", str]
"""A global."""


class Chance(enum.Flag):
    """What differs from one process to the next."""

    ORDER = enum.auto()  # of a set
    ROUNDING = enum.auto()  # by BLAS, which goes by its number of threads
    DRAW = enum.auto()  # a random id, or the time


_NAMED: Final = {
    Chance.ORDER: "set frozenset",
    Chance.ROUNDING: "linalg dot matmul einsum tensordot inv pinv solve svd eigh cholesky cov"
    " corrcoef lstsq polyfit",
    Chance.DRAW: "uuid1 uuid4 urandom token_hex token_urlsafe random randint randrange choice"
    " choices getrandbits time time_ns now utcnow strftime getpid",
}
_CHANCES: Final = {name: chance for chance, names in _NAMED.items() for name in names.split()}
_ORDERLESS: Final = frozenset({"sorted", "len", "min", "max", "any", "all", "isinstance", "isin"})


class Source:
    def __init__(self, module: str, text: bytes, changeable: Collection[str]) -> None:
        """``changeable`` names the globals that a call could change in place."""
        self.module, self._lines, self.changeable = module, text.splitlines(), changeable
        self.text = text
        with warnings.catch_warnings(action="ignore"):
            self.tree = ast.parse(text)
        self._functions = {x.name: x for x in self.tree.body if isinstance(x, ast.FunctionDef)}
        self.mentions = functools.cache(self._mentions)
        self._changed_by_call = functools.cache(
            lambda name: self._changed_within(self.reached_from(self._functions[name]))
        )

    @functools.cached_property
    def statements(self) -> dict[str, list[ast.stmt]]:
        """Those of the top level that bind or change each global."""
        found = defaultdict(list)
        for statement in self.tree.body:
            nodes = list(_run_on_import(statement))
            called = {x.id for x in nodes if isinstance(x, ast.Name)} & self._functions.keys()
            for name in {*_bound(nodes), *self._changed(nodes)}.union(
                *map(self._changed_by_call, called)
            ):
                found[name].append(statement)
        return dict(found)

    @functools.cached_property
    def checksums(self) -> dict[str, int]:
        return {
            name: zlib.crc32(b"\n".join(self._text(x, name) for x in statements))
            for name, statements in self.statements.items()
        }

    @functools.cached_property
    def imports(self) -> set[str]:
        """Each part of every name that it imports, and each alias."""
        nodes = (x for x in _statements_in(self.tree) if isinstance(x, ast.Import | ast.ImportFrom))
        return {
            part
            for node in nodes
            for x in node.names
            for part in f"{getattr(node, 'module', '')}.{x.name}.{x.asname}".split(".")
        }

    def is_computed(self, name: str) -> bool:
        plain = *DEFINITIONS, ast.Import, ast.ImportFrom
        return not all(isinstance(x, plain) for x in self.statements.get(name, ()))

    def fillers(self, name: str) -> Iterator[str]:
        """The functions and classes whose code changes this global."""
        for node in self.tree.body:
            if isinstance(node, DEFINITIONS) and name in self._changed_within([*ast.walk(node)]):
                yield node.name

    def alternatives(self) -> Iterator[ast.FunctionDef]:
        """The functions that it defines under an ``if``."""
        choices = [x for x in self.tree.body if isinstance(x, ast.If)]
        for choice in choices:  # which grows
            branches = choice.body + choice.orelse
            choices += (x for x in branches if isinstance(x, ast.If))
            yield from (x for x in branches if isinstance(x, ast.FunctionDef))

    def reached_from(self, function: ast.AST) -> list[ast.AST]:
        """Its nodes, and those of the module's functions that it names."""
        nodes, seen = list(ast.walk(function)), {function}
        for node in nodes:  # which grows
            called = self._functions.get(node.id) if isinstance(node, ast.Name) else None
            if called and called not in seen:
                seen.add(called)
                nodes += ast.walk(called)
        return nodes

    def _mentions(self, statement: ast.stmt, for_order: bool) -> tuple[set[str], set[str], Chance]:
        """Its own names, and other modules'. ``for_order``, only those that can pass one on."""
        names, attributes, chances = set[str](), set[str](), Chance(0)
        nodes: list[ast.AST] = [statement]
        for node in nodes:  # which grows
            if isinstance(node, ast.Name | ast.Attribute) and type(node.ctx) is ast.Load:
                if (name := name_in(node)) in _CHANCES:
                    chances |= _CHANCES[name]
                if isinstance(node, ast.Name):
                    names.add(name)
                elif root_of(node) in self.imports:
                    attributes.add(name)
            elif makes_a_set(node):
                chances |= Chance.ORDER
            elif isinstance(node, ast.MatMult):
                chances |= Chance.ROUNDING
            if not (isinstance(node, ast.Name | ast.arg) or (for_order and _is_orderless(node))):
                nodes += ast.iter_child_nodes(node)
        own = names & self.statements.keys()
        return own, attributes | (names - own), chances

    def _changed(self, nodes: Iterable[ast.AST]) -> Iterator[str]:
        for node in nodes:
            if isinstance(node, ast.Attribute | ast.Subscript) and type(node.ctx) is not ast.Load:
                yield root_of(node)
            elif isinstance(node, ast.Expr) and isinstance(call := node.value, ast.Call):
                given = () if name_in(call.func) in SAYERS else (call.func, *call.args)
                yield from (x for x in map(root_of, given) if x in self.changeable)

    def _changed_within(self, nodes: list[ast.AST]) -> set[str]:
        shared = {name for x in nodes if isinstance(x, ast.Global) for name in x.names}
        local = {*_bound(nodes), *(x.arg for x in nodes if isinstance(x, ast.arg))}
        return shared | (set(self._changed(nodes)) - local)

    def _text(self, statement: ast.stmt, name: str) -> bytes:
        if isinstance(statement, ast.Import | ast.ImportFrom):
            imported = [x.name for x in statement.names if name in _bound([x])]
            return repr((getattr(statement, "module", ""), imported)).encode()
        first = min(x.lineno for x in (statement, *getattr(statement, "decorator_list", ())))
        *lines, last = self._lines[first - 1 : statement.end_lineno]
        return b"\n".join([*lines, last[: statement.end_col_offset]])[statement.col_offset :]


class Trace:
    """Follows names from one module's source to another's."""

    def __init__(self, sources: Iterable[Source]) -> None:
        self._homes = defaultdict[str, list[Source]](list)
        for source in sources:
            for name in source.statements:
                self._homes[name].append(source)
        self._uses = functools.cache(self._all_used_by)
        self.chances = functools.cache(self._chances)

    def behind(self, start: Named, for_order: bool = False) -> set[Named]:
        """This global, and all those that its value may rest on."""
        found, seen = [start], {start}
        for each in found:  # which grows
            found += (new := self._uses(each, for_order) - seen)
            seen |= new
        return seen

    def ordering(self, source: Source, name: str) -> list[int]:
        """Which of its ``statements`` give this global the order of a set."""
        return [
            at
            for at, statement in enumerate(source.statements.get(name, ()))
            if Chance.ORDER in source.mentions(statement, True)[2]
            or any(
                Chance.ORDER in self.chances(used)
                for used in self._used_by(source, statement, name, True)
                if used[1] != name
            )
        ]

    def _chances(self, start: Named) -> Chance:
        found = {
            source.mentions(statement, True)[2]
            for source, name in self.behind(start, for_order=True)
            for statement in source.statements.get(name, ())
        }
        return functools.reduce(Chance.__or__, found, Chance(0))

    def _all_used_by(self, named: Named, for_order: bool) -> set[Named]:
        source, name = named
        if name not in source.statements:  # as after ``from config import *``
            return self._elsewhere(source, {name})
        used = (self._used_by(source, x, name, for_order) for x in source.statements[name])
        return set[Named]().union(*used)

    def _used_by(
        self, source: Source, statement: ast.stmt, name: str, for_order: bool
    ) -> set[Named]:
        if isinstance(statement, ast.ImportFrom):
            imported = {x.name for x in statement.names if name == (x.asname or x.name)}
            return self._elsewhere(source, imported)
        own, others, _ = source.mentions(statement, for_order)
        return {(source, x) for x in own} | self._elsewhere(source, others)

    def _elsewhere(self, source: Source, names: set[str]) -> set[Named]:
        known = source.imports | names
        return {
            (other, name)
            for name in names
            for other in self._homes.get(name, ())
            if other is not source and other.module.rpartition(".")[2] in known
        }


def name_in(node: ast.AST) -> str:
    """The last one, as of ``config.TABLE[key]``."""
    while isinstance(node, ast.Subscript):
        node = node.value
    return str(getattr(node, "id", "") or getattr(node, "attr", ""))


def root_of(node: ast.AST) -> str:
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return str(getattr(node, "id", ""))


def _statements_in(node: ast.AST) -> Iterator[ast.AST]:
    for field in ("body", "orelse", "finalbody", "handlers", "cases"):
        for child in getattr(node, field, ()):
            yield child
            yield from _statements_in(child)


def _run_on_import(node: ast.AST) -> Iterator[ast.AST]:
    """In the module's own scope."""
    yield node
    children: Iterable[ast.AST] = ast.iter_child_nodes(node)
    if isinstance(node, DEFINITIONS):
        children = node.decorator_list
    elif isinstance(node, ast.comprehension):
        children = node.iter, *node.ifs
    elif isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'":
        children = node.orelse
    for child in children:
        yield from _run_on_import(child)


def _bound(nodes: Iterable[ast.AST]) -> Iterator[str]:
    for node in nodes:
        if isinstance(node, DEFINITIONS):
            yield node.name
        elif isinstance(node, ast.alias):
            yield node.asname or node.name.partition(".")[0]
        elif isinstance(node, ast.Name) and type(node.ctx) is not ast.Load:
            yield node.id


def makes_a_set(node: ast.AST) -> bool:
    if isinstance(node, ast.Call):
        return getattr(node.func, "id", "") in ("set", "frozenset")
    return isinstance(node, ast.Set | ast.SetComp) or _combines_keys(node)


def _combines_keys(node: ast.AST) -> bool:
    sides = (node.left, node.right) if isinstance(node, ast.BinOp) else ()
    return any(isinstance(x, ast.Call) and name_in(x.func) in ("keys", "items") for x in sides)


def _is_orderless(node: ast.AST) -> bool:
    if isinstance(node, ast.Call):
        return name_in(node.func) in _ORDERLESS and all(x.arg != "key" for x in node.keywords)
    return isinstance(node, ast.Compare | ast.Assert | ast.Raise)
