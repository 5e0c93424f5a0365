"""Find, in a module's source, what its functions fill in when they first need it.

Such a value may differ from the script's without harm, since each process fills in its own.
"""

import ast
import builtins
import copy
import re
import weakref
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator
from typing import Any, Final, NamedTuple

from tidegraph.graph.recipes.module_sources import SAYERS, Source, name_in, root_of
from tidegraph.graph.recipes.module_values import is_whole

_FILLERS: Final = frozenset({"add", "append", "extend", "fill", "insert", "setdefault", "update"})
_PROCESSES_OWN: Final = frozenset({"mkdtemp", "mkstemp", "mktemp", "getpid"})
_RANDOM_IDS: Final = frozenset({"uuid1", "uuid4", "urandom", "token_hex", "token_urlsafe"})
_OWN_NAMES: Final = _PROCESSES_OWN | _RANDOM_IDS
_SCRATCH: Final = re.compile(
    r"scratch|tmp|(?<![a-z])(temp(?!era|oral|l)|work|part(?!ic))|(?-i:Work|Temp[A-Z])",
    re.IGNORECASE,
)
_RESULTS: Final = re.compile(r"result|output|(?<![a-z])out(dir)?(?![a-z])", re.IGNORECASE)
_INPUT: Final = re.compile(
    r"namelist|nml|input|conf|cfg|param|control|scratch|te?mp(?!era)", re.IGNORECASE
)
_OUTPUT: Final = re.compile(r"out|result|summary|report|final|model|checkpoint", re.IGNORECASE)
_WRITES: Final = re.compile(r"write|save|dump|to_|tofile|copy")
_READS: Final = re.compile(r"read|load|open|fromfile|genfromtxt|Dataset|File")
_BUILDERS: Final = frozenset(
    {*vars(builtins), *vars(str), *vars(dict), "safe_load", "Path", "exists", "DataFrame"}
    | {"array", "asarray", "astype", "zeros", "ones", "arange", "linspace", "to_dict", "tolist"}
) - {"exec", "eval", "setattr", "__import__", "getattr", "vars", "globals"}
_CALCULATORS: Final = frozenset(
    {"np", "numpy", "pd", "pandas", "xr", "xarray", "math", "statistics", "scipy", "stats"}
    | {"json", "yaml", "tomllib", "csv", "pickle", "copy", "configparser"}
)
_NAMERS: Final = frozenset(
    {"join", "joinpath", "Path", "str", "format", "with_suffix", "makedirs", "mkdir", "exists"}
)
_IN_PLACE: Final = frozenset({"fit", "partial_fit", "sort", "clear", "close", "read"})
_OF_LOGGERS: Final = frozenset({"addHandler", "addFilter", "setLevel", "basicConfig", "dictConfig"})
_LASTING: Final = re.compile(  # effects on files, and on settings that go with a graph
    rf"{_WRITES.pattern}|(url)?retrieve|download|(make|mk|ch)dir|sleep|seed|shuffle|environ|seterr"
    r"|set_(print)?option|remove|unlink|rename|replace|move|rmtree|error|exception|exit|collect"
)
_SUBMITS: Final = frozenset(
    {"delayed", "submit", "gather", "persist", "map_blocks", "dask", "client"}
)
_RUNS: Final = frozenset({"run", "call", "check_call", "check_output", "Popen", "system", "popen"})


class SetUp(NamedTuple):
    """What a getter does for its process, as it fills in a global."""

    name: str  # of that global
    by_key: bool  # it is a dictionary, whose entries are filled in one by one
    stored: frozenset[str]  # all that it fills in
    start: ast.FunctionDef  # the getter, up to the end of that


class Memos:
    def __init__(self) -> None:
        self._groups: set[frozenset[str]] = set()  # names that are filled in together
        self.flagged: set[str] = set()  # those of groups that say that this process is set up
        self.from_pid: set[str] = set()  # globals, such as the name of a scratch file
        self.set_ups = weakref.WeakKeyDictionary[ast.AST, list[SetUp]]()  # by a module's tree
        self.drawn: set[str] = set()  # those that may be filled in with a random id

    def read(self, tree: ast.AST) -> None:
        functions = defaultdict[str, list[ast.FunctionDef]](list)
        for node in ast.walk(tree):
            if isinstance(node, ast.FunctionDef) and not node.name.endswith("init__"):
                functions[node.name].append(node)
        containers = set[str]()
        for node in ast.iter_child_nodes(tree):
            if isinstance(node, ast.Assign | ast.AnnAssign) and node.value:
                targets = node.targets if isinstance(node, ast.Assign) else [node.target]
                names = set(map(name_in, ast.walk(node.value)))
                sides = (x.elts if type(x) is ast.Tuple else [x] for x in (targets[0], node.value))
                pairs = zip(*sides, strict=False)
                containers |= {name_in(k) for k, x in pairs if isinstance(x, ast.Dict | ast.List)}
                is_scratch = names & _RANDOM_IDS and _SCRATCH.search(ast.unparse(node))
                if is_scratch or names & {"getpid", *self.from_pid}:
                    ids = _RANDOM_IDS if is_scratch else ()
                    own = _bound_from({"getpid", *ids, *self.from_pid}, targets, node.value)
                    self.from_pid.update(x for x in own if not _is_for_results(x, node, tree))
        self.flagged.update(_own_defaults(tree, _OWN_NAMES | self.from_pid))
        imported = {
            x.asname or x.name.partition(".")[0] for x in ast.walk(tree) if type(x) is ast.alias
        }
        ever_stored = {name for x in ast.walk(tree) for name in _stored([x])}.union(
            *(x.names for x in ast.walk(tree) if isinstance(x, ast.Global | ast.Nonlocal))
        )
        for function in (x for namesakes in functions.values() for x in namesakes):
            for test, guarded in _guards(function):
                if ever_stored.isdisjoint(_asked_about(test)):
                    continue
                nodes = _reached(guarded, functions)
                stored = frozenset(_stored(nodes)) & frozenset(
                    _stored([*nodes, *ast.walk(function)])
                )
                if tested := stored.intersection(_asked_about(test)):
                    self._groups.add(stored)
                    if _RANDOM_IDS.intersection(map(name_in, nodes)):
                        self.drawn |= tested
                        self.flagged |= stored if _names_scratch(function, tested, tree) else set()
                    self.flagged |= tested if _sets_up(test, nodes, functions) else set()
                    given = {x.arg for x in (*nodes, *ast.walk(function)) if type(x) is ast.arg}
                    given = set() if imported & {"ctypes", "CDLL", "cdll", "cffi", "FFI"} else given
                    if not _only_loads(nodes, functions, containers, given):
                        self.flagged |= _own_to_process(nodes, tested, stored)
                        if any(effects := _configuring(nodes, tested, imported)):
                            self._note_getter(tree, function, test, nodes, stored, all(effects))
            if any(_asked_about(x) & {"cache", "lru_cache"} for x in function.decorator_list):
                self._note_cached(tree, function, functions)
            self._groups.update(frozenset([x]) for x in _buffers(function))

    def _note_cached(
        self, tree: ast.AST, getter: ast.FunctionDef, functions: dict[str, list[ast.FunctionDef]]
    ) -> None:
        """What it keeps is each process's own, if that has a flag or names a scratch file."""
        names = {
            x.value if type(x) is ast.Constant else name_in(x)
            for x in _reached(getter.body, functions)
        }
        classes = [
            x for x in ast.iter_child_nodes(tree) if type(x) is ast.ClassDef and x.name in names
        ]
        names = names.union([getter.name], *map(_asked_about, classes))
        is_drawn = names & {*_RANDOM_IDS, "time", "time_ns", "now", "randint"}
        is_scratch = is_drawn and any(_SCRATCH.search(str(x)) for x in names)
        if is_scratch or names & _PROCESSES_OWN or _keeps_a_flag(getter, functions):
            self.from_pid.add(getter.name)
        elif is_drawn:
            self.drawn.add(getter.name)

    def _note_getter(
        self,
        tree: ast.AST,
        getter: ast.FunctionDef,
        test: ast.AST,
        nodes: list[ast.AST],
        stored: frozenset[str],
        may_be_repeated: bool,
    ) -> None:
        """Where its start cannot be run alone, as in a method, a note or a logger is left to it."""
        may_be_repeated &= getter in ast.iter_child_nodes(tree)
        start = _start_of(getter, test) if may_be_repeated else None
        for node in (x for x in nodes if type(x) is ast.Assign):
            for target in node.targets:
                if (name := name_in(target)) not in (stored & _asked_about(test)) - self.flagged:
                    continue
                if start and root_of(target) == name:
                    set_up = SetUp(name, type(target) is ast.Subscript, stored, start)
                    self.set_ups.setdefault(tree, []).append(set_up)
                elif _is_a_note(target, node.value) or (
                    name.startswith("_") and _rests_on(node.value, "getLogger", nodes)
                ):
                    self.flagged.add(name)

    def __contains__(self, name: object) -> bool:
        return any(name in group for group in self._groups)

    def unsent(self, described: dict[str, Any], sent: Container[int]) -> set[str]:
        """To bring half of a group would make it look filled in."""
        lacking = {name for name, x in described.items() if not is_whole(x, sent)}
        return set[str]().union(*(x for name in lacking for x in self._groups if name in x))


def scratch_files(source: Source) -> Iterator[str]:
    """The globals that name a file which one call writes, and then reads or gives to a program.

    Not if it may be an output that is checked, or a cache.
    """
    for function in (x for x in ast.walk(source.tree) if isinstance(x, ast.FunctionDef)):
        nodes = source.reached_from(function)
        if not _SUBMITS.isdisjoint(map(name_in, nodes)):
            continue  # the script writes it, for tasks to read
        written, read, passed, tested, removed = (set[str]() for _ in range(5))
        for call in (x for x in nodes if isinstance(x, ast.Call)):
            given = [*call.args, *(x.value for x in call.keywords)]
            paths = {_path_in(x) for x in (getattr(call.func, "value", call.func), *given)}
            modes = {x.value for x in given if isinstance(x, ast.Constant)}
            if (called := name_in(call.func)) in _RUNS:
                texts = (x for x in nodes if isinstance(x, ast.List | ast.JoinedStr | ast.BinOp))
                passed.update(name_in(x) for text in texts for x in ast.walk(text))
            elif called in ("exists", "isfile", "is_file"):
                tested |= paths
            elif called in ("remove", "unlink"):
                later = (x for x in nodes if getattr(x, "lineno", 0) > call.lineno)
                removed |= paths.difference(map(name_in, later))
            elif _WRITES.match(called) or modes & {"w", "wb", "wt", "w+"}:
                written |= paths
            elif _READS.match(called) and not modes & {"a", "ab", "r+"}:
                read |= paths
        for name in (written & (read | passed)) | (passed & read & removed):
            is_kept = (
                name in tested or "FileNotFoundError" in map(name_in, nodes) or _OUTPUT.search(name)
            )
            if name in removed or (not is_kept and _INPUT.search(name)):
                yield name


def _keeps_a_flag(getter: ast.FunctionDef, functions: dict[str, list[ast.FunctionDef]]) -> bool:
    for user in (x for each in functions.values() for x in each if getter.name in _asked_about(x)):
        guarded = (x for node in ast.walk(user) if type(node) is ast.If for x in ast.walk(node))
        flags = (x.targets[0] for x in guarded if type(x) is ast.Assign and _is_true(x.value))
        if any(
            type(x) is ast.Subscript
            and _rests_on(x, getter.name, [*ast.walk(user)])
            and _is_tested(x, user)
            for x in flags
        ):
            return True
    return False


def _is_tested(flag: ast.AST, function: ast.AST) -> bool:
    tests = (x.test for x in ast.walk(function) if type(x) is ast.If)
    return any(_asked_about(flag) <= _asked_about(test) for test in tests)


def _names_scratch(getter: ast.FunctionDef, tested: frozenset[str], tree: ast.AST) -> bool:
    return not _is_only_written(getter.name, tree) and any(
        _SCRATCH.search(f"{getter.name} {ast.unparse(x)}")
        and any(_rests_on(x.value, name, list(ast.walk(getter))) for name in _RANDOM_IDS)
        for x in ast.walk(getter)
        if type(x) is ast.Assign and tested.intersection(map(name_in, x.targets))
    )


def _is_for_results(name: str, statement: ast.AST, tree: ast.AST) -> bool:
    text = ast.unparse(statement)
    is_scratch = _SCRATCH.search(f"{name} {text.rpartition('/')[2]}")
    return bool(_RESULTS.search(text)) and not is_scratch and _is_only_written(name, tree)


def _is_only_written(name: str, tree: ast.AST) -> bool:
    """Whether the module's functions write paths that rest on it afresh, and do no more there."""
    is_written = False
    for function in (x for x in ast.walk(tree) if isinstance(x, ast.FunctionDef)):
        around = [*ast.iter_child_nodes(tree), *ast.walk(function)]
        for call in ast.walk(function):
            if not isinstance(call, ast.Call) or not _rests_on(call, name, around):
                continue
            called, words = name_in(call.func), _asked_about(call)
            writes = bool(_WRITES.match(called) or words & {"w", "wb", "wt", "x"})
            if words & {"a", "ab", "a+", "r+"} or not (writes or called in _NAMERS | SAYERS):
                return False
            is_written |= writes
    return is_written


def _own_defaults(tree: ast.AST, own: Collection[str]) -> Iterator[str]:
    """Of fields and constructors, as ``class_defaults`` names them, that rest on these names."""
    for kind in (x for x in ast.walk(tree) if type(x) is ast.ClassDef):
        found: list[tuple[str, ast.expr | None]] = []
        for node in kind.body:
            if type(node) is ast.AnnAssign:
                found.append((name_in(node.target), node.value))
            elif type(node) is ast.FunctionDef:
                names = [
                    x.arg for x in (*node.args.posonlyargs, *node.args.args, *node.args.kwonlyargs)
                ]
                found += zip(
                    names[::-1], [*node.args.defaults, *node.args.kw_defaults][::-1], strict=False
                )
        for name, default in found:
            if default and _asked_about(default).intersection(own):
                text = f"{name} {ast.unparse(default)}"
                if "getpid" in text or _SCRATCH.search(text) or not _RESULTS.search(text):
                    yield from (
                        f"__{x}__.{name}" for x in ("init", "new", "call", "pydantic_fields")
                    )


def _bound_from(names: set[str], targets: Iterable[ast.expr], value: ast.expr) -> list[str]:
    """Those of an assignment's targets whose values mention any of these."""
    pairs: list[tuple[ast.expr, ast.expr]] = []
    for target in targets:
        if type(target) is ast.Tuple and type(value) is ast.Tuple:
            pairs += zip(target.elts, value.elts, strict=False)
        else:
            pairs.append((target, value))
    return [name for x, given in pairs if (name := name_in(x)) and names & _asked_about(given)]


def _rests_on(node: ast.AST, name: str, around: list[ast.AST]) -> bool:
    names = {name}
    for x in sorted((x for x in around if isinstance(x, ast.Assign)), key=lambda x: x.lineno):
        names.update(_bound_from(names, x.targets, x.value))
    return bool(names & _asked_about(node))


def _path_in(node: ast.AST) -> str:
    is_cast = isinstance(node, ast.Call) and name_in(node.func) in ("str", "Path") and node.args
    return name_in(node.args[0] if isinstance(node, ast.Call) and is_cast else node)


def _guards(function: ast.FunctionDef) -> Iterator[tuple[ast.AST, list[Any]]]:
    """Each question whether something is there, with the code that depends on the answer."""
    for node in ast.walk(function):
        if isinstance(node, ast.If):
            is_exit = isinstance(node.body[-1], ast.Return)
            yield node.test, function.body if is_exit else node.body + node.orelse
        elif isinstance(node, ast.Try):
            yield (
                node.body[0],
                function.body if isinstance(node.body[0], ast.Return) else node.handlers,
            )
        elif isinstance(node, ast.Assign) and isinstance(node.value, ast.BoolOp | ast.IfExp):
            yield (
                next(x for x in ast.iter_child_nodes(node.value) if isinstance(x, ast.expr)),
                [node],
            )
        elif isinstance(node, ast.Attribute) and node.attr in ("get", "setdefault"):
            yield node.value, function.body
        elif isinstance(node, ast.Call) and name_in(node.func) == "getattr" and node.args[2:]:
            yield node.args[1], function.body


def _asked_about(test: ast.AST) -> set[Any]:
    """With the texts, as in ``hasattr(self, "table")``."""
    return {x.value if isinstance(x, ast.Constant) else name_in(x) for x in ast.walk(test)}


def _reached(code: list[Any], functions: dict[str, list[ast.FunctionDef]]) -> list[ast.AST]:
    """With the module's functions that it calls, and every ``global`` statement."""
    nodes, called = [x for part in code for x in ast.walk(part)], set[str]()
    for node in nodes:  # which grows
        if isinstance(node, ast.Call) and (name := name_in(node.func)) not in called:
            called.add(name)
            nodes += (x for function in functions.get(name, ()) for x in ast.walk(function))
    tops = (x for namesakes in functions.values() for each in namesakes for x in each.body)
    return nodes + [x for x in tops if isinstance(x, ast.Global | ast.Nonlocal)]


def _stored(nodes: list[ast.AST]) -> Iterator[str]:
    shared = {name for x in nodes if isinstance(x, ast.Global | ast.Nonlocal) for name in x.names}
    assigned = (x for x in nodes if isinstance(x, ast.Name) and isinstance(x.ctx, ast.Store))
    local = {x.id for x in assigned} - shared
    for node in nodes:
        if isinstance(node, ast.Attribute) and node.attr in _FILLERS:
            yield from {name_in(node.value)} - local - {""}
        elif isinstance(getattr(node, "ctx", None), ast.Store) and (
            not isinstance(node, ast.Name) or node.id in shared
        ):
            yield from filter(None, [name_in(node)])


def _only_loads(
    nodes: list[ast.AST], functions: Container[str], containers: set[str], local: set[str]
) -> bool:
    """Whether all that it does is in the module's values, so that those can stand for it."""
    unused = {x.value for x in nodes if isinstance(x, ast.Expr)}
    makers = {"", *local, *_CALCULATORS}
    for node in nodes:
        if isinstance(node, ast.Call):
            is_known = (name := name_in(node.func)) in functions or name in SAYERS | _FILLERS
            if node in unused:
                is_known |= name in _IN_PLACE and root_of(node.func) in local
            else:
                is_known |= name in _BUILDERS or bool(_READS.match(name)) or _is_class(node.func)
                is_known |= type(node.func) is ast.Attribute and root_of(node.func) in makers
            if not is_known:
                return False
        elif isinstance(node, ast.Attribute | ast.Subscript):
            is_change = type(node.ctx) is not ast.Load or getattr(node, "attr", "") in _FILLERS
            is_own = root_of(node) in ("self", "cls") or getattr(node.value, "id", "") in containers
            if is_change and not is_own:
                return False
        elif type(node) is ast.Nonlocal or (
            type(node) is ast.alias and node.name not in _CALCULATORS
        ):
            return False
    return True


def _is_class(called: ast.AST) -> bool:
    return type(called) is ast.Name and called.id[0].isupper()


def _configuring(nodes: list[ast.AST], tested: frozenset[str], imported: set[str]) -> list[bool]:
    """For each effect, whether it sets a logger or library up, which no value would bring along."""
    effects = [x.value.func for x in nodes if type(x) is ast.Expr and type(x.value) is ast.Call]
    effects += (
        x for x in nodes if isinstance(x, ast.Attribute | ast.Subscript) if type(x.ctx) is ast.Store
    )
    libraries = imported - {root_of(x) for x in effects if name_in(x) in tested}
    found = ((_configures(x, libraries), libraries & _asked_about(x)) for x in effects)
    return [configures for configures, is_outside in found if configures or is_outside]


def _is_a_note(target: ast.expr, value: ast.expr) -> bool:
    """That something has been done, as in ``known[name] = name``."""
    is_key = type(target) is ast.Subscript and ast.unparse(target.slice) == ast.unparse(value)
    return is_key or (
        type(target) is ast.Subscript
        and type(value) is ast.Constant
        and type(target.slice) is ast.Name
    )


def _start_of(getter: ast.FunctionDef, test: ast.AST) -> ast.FunctionDef | None:
    """As far as what this test guards, unless it does more than assign before that."""
    for at, statement in enumerate(getter.body):
        if type(statement) is ast.With and type(statement.body[0]) is ast.If:  # as for a lock
            statement = statement.body[0]
        if type(statement) is ast.If and statement.test is test:
            start = copy.copy(getter)
            is_exit = type(statement.body[0]) is ast.Return
            start.body = getter.body if is_exit else [*getter.body[:at], statement]
            is_plain = not any(type(x) in (ast.Yield, ast.YieldFrom) for x in ast.walk(getter))
            return start if is_plain and not getattr(getter, "type_params", ()) else None
        is_text = type(statement) is ast.Expr and type(statement.value) is ast.Constant
        if not (is_text or type(statement) in (ast.Global, ast.Import, ast.ImportFrom, ast.Assign)):
            break
    return None


def _configures(effect: ast.expr, imported: set[str]) -> bool:
    if name_in(effect) in _OF_LOGGERS:
        return True
    names = set(map(name_in, ast.walk(effect)))
    if type(effect) is ast.Name and not re.match("set|init|use|configure|regist", effect.id):
        return False  # such as a check of what it has loaded
    is_lasting = names & (SAYERS | _RUNS) or any(map(_LASTING.match, names))
    return root_of(effect) in imported and not is_lasting


def _own_to_process(
    nodes: list[ast.AST], tested: frozenset[str], stored: frozenset[str]
) -> set[str]:
    """Flags, with what would be added to twice when this process sets itself up."""
    if _PROCESSES_OWN.intersection(map(name_in, nodes)):
        return set(stored)
    grown = {name_in(x.value) for x in nodes if isinstance(x, ast.Attribute) and x.attr in _FILLERS}
    grown |= {name_in(x.target) for x in nodes if isinstance(x, ast.AugAssign)}
    flags = tested.intersection(_raised(nodes))
    return grown & stored | flags if flags else set()


def _sets_up(test: ast.AST, nodes: list[ast.AST], functions: dict[str, Any]) -> bool:
    """As in ``if current != wanted: library.configure(wanted)``."""
    effects = {
        name_in(x.value.func)
        for x in nodes
        if isinstance(x, ast.Expr) and isinstance(x.value, ast.Call)
    }
    is_comparison = any(isinstance(x, ast.Eq | ast.NotEq) for x in ast.walk(test))
    return is_comparison and bool(
        effects - SAYERS - _FILLERS - {"clear", "cache_clear", *functions}
    )


def _raised(nodes: list[ast.AST]) -> Iterator[str]:
    """The flags that it sets, unless it only assigns and says so, as a setter does."""
    called = {name_in(x.func) for x in nodes if isinstance(x, ast.Call)}
    flags = {x.targets[0] for x in nodes if isinstance(x, ast.Assign) and _is_true(x.value)}
    changed = {
        root_of(x)
        for x in nodes
        if isinstance(x, ast.Attribute | ast.Subscript) and x not in flags
        if type(x.ctx) is ast.Store or getattr(x, "attr", "") in _FILLERS - {"add"}
    }
    for node in nodes if called - SAYERS - _FILLERS or changed - {"self", "cls"} else ():
        if isinstance(node, ast.Assign) and _is_true(node.value):
            yield from map(name_in, node.targets)
        elif isinstance(node, ast.Attribute) and node.attr == "add":
            yield name_in(node.value)


def _is_true(node: ast.AST) -> bool:
    return getattr(node, "value", None) is True


def _buffers(function: ast.FunctionDef) -> Iterator[str]:
    """What it writes before it reads, on its way to a result."""
    nodes = list(ast.walk(function))
    if "cached_property" in map(name_in, function.decorator_list):
        yield function.name
    if any(isinstance(x, ast.Return) and x.value for x in nodes):
        for node in nodes:
            if isinstance(node, ast.keyword) and node.arg == "out":
                yield name_in(node.value)
            elif isinstance(node, ast.Subscript) and isinstance(node.ctx, ast.Store):
                yield name_in(node)
