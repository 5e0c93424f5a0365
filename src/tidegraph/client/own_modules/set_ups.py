"""Refuse a module that has set up a library in a way that its tasks would silently lack.

A module travels as it is, and libraries' settings do too, but the rest of their state does not.
``own_source`` says which statements may have changed it, and ``library_state`` whether they have.
Neither chooses anything that a task sees.
"""

import abc
import ast
import contextlib
import enum
import functools
import inspect
import itertools
import os
import re
import sys
from collections.abc import Callable, Iterable, Mapping
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any, Final, Literal

from tidegraph.client.own_modules import (
    known_libraries,
    library_state,
    library_things,
    library_writes,
)
from tidegraph.client.own_modules.library_state import ITEM, MISSING, RESULT, Path, at
from tidegraph.client.own_modules.own_source import (
    UNTRACED,
    Guard,
    Program,
    Scope,
    Source,
    Touch,
    Use,
)
from tidegraph.usercode import inherited, options, usual_libraries
from tidegraph.usercode.assignments import SCRIPT_ONLY
from tidegraph.values import authors, units
from tidegraph.values.imaging.image_loading import SET_UP

# What is left out of these costs a look at the library, or a refusal, and never an answer.
_CARRIED: Final = re.compile(  # or else of no concern to a task
    r"(os\.(environb?|register_at_fork)|sys|warnings|logging|atexit|signal|gc|faulthandler|tracemalloc|resource|numba"
    r"|select|selectors|cloudpickle\.[\w.]*register_pickle_by_value"
    r"|loguru\.logger\.(trace|debug|info|success|warning|error|critical|exception|log)"
    r"|loguru\.logger\.(add|remove|configure|level|enable|disable)|iris\.FUTURE"
    r"|tqdm\.(\w+\.)?tqdm\w*\.pandas|yaml\.(\w+\.){0,2}add_\w*(constructor|representer|resolver)"
    r"|dotenv|colorama|coloredlogs|decimal\.[gs]etcontext|pandas\.options|dask\.(config|diagnostics)"
    r"|csv\.field_size_limit|socket\.setdefaulttimeout|urllib3\.disable_warnings|tidegraph"
    r"|pint\.set_application_registry|(pandas|xarray)\.[\w.]*register_\w+(accessor|converters))\b"
    r"|threading|.*(threads|threadpool|(thread|cpu)_count)"
)
_NOT_ASSIGNED: Final = re.compile(r"numba\.(?!(core\.)?config\.)")  # only its calls are excused
_MODULES: Final = "sys", "modules"
_UNMINDED: Final = re.compile(  # likewise, of the variables that a library's own functions set
    r"(asyncio|importlib|linecache|concurrent|multiprocessing|random|re|subprocess|typing|weakref)\b"
    r"|numpy\..*(format_options|_extobj_contextvar)|pandas\._config|zarr\.core\.sync"
    r"|xarray\.backends\..*_parameters|numpy\.f2py|psutil\.(\w+\.)?_"
    r"|dask\.(threaded|order)|dask\..*(_lookup|sizeof|tokenize|normalize_token|_dispatch)"
    r"|matplotlib\.(_pylab_helpers|pyplot|backend|dates\._|colors\.colorConverter|(\w+\.)*rcParams)"
    r"|matplotlib\.cm\..*\._(rgba|lut|isinit)|urllib\.request\._url_tempfiles"
)
_USUAL: Final = re.compile(  # few of their functions set anything up, so each is read only briefly
    r"(__future__|abc|argparse|asyncio|bisect|builtins|collections|contextlib|copy|dataclasses"
    r"|datetime|enum|functools|glob|heapq|importlib|inspect|itertools|json|math|operator|pathlib"
    r"|os(?!\.(put|unset)env)|pickle|pprint|random|re|shutil|site|subprocess|tempfile|textwrap"
    r"|time|traceback|typing|weakref|urllib\.request\.url\w+|multiprocessing\.freeze_support"
    r"|dask|matplotlib|numpy|pandas|pylab|seaborn|xarray|zarr)\b"
)
# These say only where to look harder.
_SETS: Final = re.compile(
    r"(?i)_*(set(?!diff|default$)|use|(en|dis)able|init|config|activate|apply$)|.*(register|install|inject|patch|seed|addfont)"
)
_ADDS: Final = re.compile(r"_*(add|append|insert|extend|update|define|remove|setdefault)")
_WRITES: Final = re.compile(r"(im)?(save|dump|write|export|download|fetch|retrieve|print|show)")
_STAYS_IN_FORCE: Final = re.compile(r"__enter__|register|install|activate|enable")
_CODE: Final = FunctionType, type, property, classmethod, staticmethod, MemberDescriptorType
_CALLS: Final = 3  # within a library, in which its state is looked for
_FURTHEST: Final = 12  # likewise, for what it plainly sets

Evidence = Literal[True] | list[Path]
"""That a statement has set a library up, or else the variables that would show it."""


class Ran(enum.IntEnum):
    """What is known of a statement in the script's process."""

    UNKNOWN = 0
    REACHED = 1  # but it may be in a branch that was not taken
    SURELY = 2


def refusals(own: Mapping[str, ModuleType]) -> dict[str, str]:
    """What a task is to raise if it needs one of these modules, by their names."""
    return _judge.refusals(own)


def sources() -> Iterable[Source]:
    """Of the modules that were last judged."""
    return _judge._program.sources.values()


_CLASS_HOOKS: Final = "__init_subclass__", "__new__", "__init__"


class _Judge:
    def __init__(self) -> None:
        self._program = Program({}, _matters)
        self._guarded: list[tuple[str, Guard | None, list[Touch]]] = []  # with their modules' names
        self._offered: list[tuple[Scope, list[Touch]]] = []  # functions for the script to call
        self._hooks: list[tuple[Scope, list[Touch]]] = []  # that its class statements may call
        self._at_the_top: dict[str, list[Touch]] = {}
        self._evidence: dict[tuple[Ran, Touch], Evidence] = {}

    def refusals(self, own: Mapping[str, ModuleType]) -> dict[str, str]:
        known = self._program.sources
        sources = {
            name: known[name] if name in known and known[name].spec is x.__spec__ else Source(x)
            for name, x in own.items()
        }
        if sources != known:
            self._read(self._program.with_modules(sources))
        return {name: _message(x) for name, x in reversed(self._lost())}

    def _read(self, program: Program) -> None:
        guards = [y for x in program.functions for y in program.guards(x)]
        tops = (x.top for x in program.sources.values() if SET_UP in vars(x.module))
        hooks = (y for x in tops for y in program.meanings(ast.Name(SET_UP), x))
        repeated = {y for x in hooks if type(x) is Scope for y in _done_by(x, program, guards)}

        def suspects(block: Any, scope: Scope) -> list[Touch]:
            touches = program.touches(block, scope)
            return [x for x in touches if not (x.path in repeated or _is_excused(x))]

        self._at_the_top = {k: suspects(x.node.body, x) for k, x in program.tops.items()}
        offered = (x for x in program.functions if _is_for_script(x, program))
        self._offered = [(x, suspects(x.node.body, x)) for x in offered]
        makers = (x for x in program.functions if x.node.name in _CLASS_HOOKS)
        self._hooks = [(x, found) for x in makers if (found := suspects(x.node.body, x))]
        every: list[tuple[str, Guard | None, list[Touch]]]
        every = [
            (x.scope.source.module.__name__, x, suspects(x.statements, x.scope)) for x in guards
        ]
        guarded = {y for _, guard, x in every if guard for y in x}
        for x in filter(program.remembers, program.functions):  # in a way that no guard shows
            optional = [
                y for y in suspects(x.node.body, x) if y.is_conditional and y not in guarded
            ]
            every.append((x.source.module.__name__, None, optional))
        self._program, self._guarded = program, [x for x in every if x[2]]

    def _lost(self) -> list[tuple[str, Touch]]:
        """With their modules' names."""
        blocks = [(name, Ran.SURELY, x) for name, x in self._at_the_top.items()]
        holders = functools.cache(_holders)
        for name, guard, touches in self._guarded:
            ran = _has_run(guard, self._program, holders) if guard else Ran.UNKNOWN
            blocks += [] if ran is None else [(name, ran, touches)]
        called = [(Ran.UNKNOWN, *x) for x in self._offered if _is_in_the_script(x[0])]
        for hook, touches in (x for x in self._hooks if _has_made_a_scripts_class(x[0])):
            called.append((Ran.SURELY, hook, touches))
            self._evidence |= {(Ran.SURELY, x): True for x in touches if _is_an_entry(x)}
        blocks += ((x.source.module.__name__, how, touches) for how, x, touches in called)
        cases = [(name, (ran, x)) for name, ran, touches in blocks for x in touches]
        cases = [
            x for x in cases if self._evidence.get(x[1]) != [] and not _is_carried(x[1][1].path)
        ]
        for ran, touch in {x for _, x in cases} - self._evidence.keys():
            known = min(ran, Ran.REACHED) if touch.is_conditional else ran
            self._evidence[ran, touch] = _evidence(touch, known, self._program)
        unsettled = {x: y for _, x in cases if (y := self._evidence[x]) is not True}
        changed = library_state.changed([y for x in unsettled.values() for y in x])
        packages: set[Path] = {x for each in unsettled.values() for x in each if not x[1:]}
        changed |= _set_up_among(packages, changed, self._program) if packages else set()
        for case, variables in unsettled.items():
            if not changed.isdisjoint(variables):
                self._evidence[case] = True
            else:  # the import is over, and a whole package is compared only once
                self._evidence[case] = [x for x in variables if x[1:] and case[0] < Ran.SURELY]
        return [(name, x[1]) for name, x in cases if self._evidence[x] is True]


def _done_by(hook: Scope, program: Program, guards: list[Guard]) -> set[Path]:
    """Not what a flag or a cache would have it skip, unless it resets that."""
    names = {x for line in hook.read().node.body for node in ast.walk(line) for x in _resets(node)}
    shut = (x for x in guards if x.scope is hook or not x.flags & names)
    skipped = frozenset(y for x in shut for y in x.statements)
    return {x.path for x in program.touches(hook.node.body, hook, skipped)}


def _resets(node: ast.AST) -> list[str]:
    match node:
        case ast.Name(name, ast.Store()) | ast.Attribute(_, name, ast.Store()):
            return [name]
        case ast.Attribute(ast.Name(name), "clear" | "cache_clear"):
            return [name]
    return []


def _is_for_script(function: Scope, program: Program) -> bool:
    """Such as ``configure()``, which gives nothing back, and which no other function calls."""
    gives = any(type(x) is ast.Return and x.value for x in function.statements)
    return not (gives or function.node.name in program.called_by_functions)


def _is_in_the_script(function: Scope) -> bool:
    is_special = function.node.name.startswith("__")
    owner = (is_special and function.outer) or function
    return getattr(owner.node, "name", "") in inherited.in_the_script


def _has_made_a_scripts_class(hook: Scope) -> bool:
    """It does not run for that class's copy: see ``values.lineage``."""
    owner = hook.source.module.__name__, getattr((hook.outer or hook).node, "name", "")
    kinds = [x for x in list(authors.script_globals().values()) if issubclass(type(x), type)]
    for kind in (x for x in kinds if x.__module__ in authors.SCRIPT):
        above = kind.__mro__[1:] if hook.node.name == "__init_subclass__" else type(kind).__mro__
        if any((x.__module__, x.__name__) == owner for x in above):
            return True
    return False


def _is_an_entry(touch: Touch) -> bool:
    """By its name, as ``add_representer``, wherever the library keeps it."""
    is_named = _SETS.match(touch.path[-1]) or _ADDS.match(touch.path[-1])
    return touch.use is Use.EFFECT and bool(is_named) and not _USUAL.match(".".join(touch.path))


def _has_run(guard: Guard, program: Program, holders: Callable[[Source], list[Any]]) -> Ran | None:
    """None if its flags are as an import leaves them, since a task will then run it for itself."""
    near = program.near(guard.scope.source)
    values = [
        (flag, y[flag]) for x in near for y in holders(x) for flag in guard.flags if flag in y
    ]
    values += ((flag, os.environ[flag]) for flag in guard.flags if flag in os.environ)
    values = [x for x in values if not issubclass(type(x[1]), _CODE)]
    if not values:
        return Ran.UNKNOWN
    values = [x for x in values if type(x[1]) is not ModuleType]  # which each task asks afresh
    return None if all(_is_blank(*x, near) for x in values) else Ran.REACHED


def _holders(source: Source) -> list[Any]:
    """The mappings that a flag may be in."""
    found: list[Any] = [vars(source.module)]
    for value in [x for name, x in list(found[0].items()) if name != "__builtins__"]:
        with contextlib.suppress(Exception):
            if type(value) is dict:
                found.append(value)
            elif not issubclass(type(value), ModuleType):
                found.append(
                    vars(value)
                    if isinstance(value, type)
                    else object.__getattribute__(value, "__dict__")
                )
            if type(value) is FunctionType and value.__closure__:
                cells = (x.cell_contents for x in value.__closure__)
                found.append(dict(zip(value.__code__.co_freevars, cells, strict=True)))
    return list(filter(None, found))


def _is_blank(flag: str, value: Any, sources: list[Source]) -> bool:
    with contextlib.suppress(Exception):
        given = (y for x in sources for y in x.top.given.get(flag, ()))
        for node in (x for x, scope in given if scope.outer is None and isinstance(x, ast.expr)):
            with contextlib.suppress(ValueError):
                return bool(ast.literal_eval(node) == value)
        if hasattr(value, "cache_info"):
            return not value.cache_info().currsize
        return not (value.is_set() if hasattr(value, "is_set") else value)
    return False


def _matters(path: Path, use: Use) -> bool:
    name = ".".join(path)
    if path[:2] == _MODULES:
        return use is Use.CHANGED or (use is Use.EFFECT and bool(_ADDS.match(path[-1])))
    if _CARRIED.match(name):
        return use is Use.CHANGED and bool(_NOT_ASSIGNED.match(name)) and RESULT not in path
    if use is Use.HIDDEN or not _USUAL.match(name) or _is_plain_change(path, use):
        return True
    if RESULT in path:
        maker = at(head := path[: path.index(RESULT)])
        maker = library_things.wrapped_by(maker) if library_things.is_cache(maker) else maker
        is_getter = type(maker) is FunctionType and not _demands(maker) > len(head) - 2
        return is_getter and use in (Use.EFFECT, Use.CHANGED) and bool(_settings(path, use))
    if path[-1] == ITEM:  # so anything may be done with it
        return library_things.is_held(path[:-1]) and not _is_unminded(path[:-1])
    is_asked = use is Use.VALUE and not library_things.is_held(path[:-1])
    return bool(not is_asked or _SETS.match(path[-1])) and bool(_settings(path, use))


def _is_plain_change(path: Path, use: Use) -> bool:
    """As against a call of a usual library's, which only its source can show to be one."""
    if RESULT in path:
        return path[-1] == "__enter__"
    is_setter = path[-1].lstrip("_").startswith("set_") and path[-1] != "set_state"
    if is_setter and path[0] not in sys.stdlib_module_names and len(path) == 2:
        return use is Use.CHANGED or library_state.is_compiled(at(path))
    return use is Use.CHANGED or "register" in path[-1].lower()


def _demands(function: FunctionType) -> int:
    return function.__code__.co_argcount - len(function.__defaults__ or ())


def _settings(path: Path, use: Use, calls: int = 1) -> list[Path]:
    """Those that it may change, and that do not travel."""
    target = (*path[:-1], ITEM) if use is Use.CHANGED else path
    return [x for x in library_writes.settings_of(target, calls) if not _is_unminded(x)]


def _is_unminded(variable: Path) -> bool:
    name = ".".join(variable)
    if _CARRIED.match(name) or _UNMINDED.match(name) or _is_carried(variable):
        return True
    if library_state.is_cache(variable[-1], at(variable)):
        return True
    if any(type(at(variable[:end])).__module__ == "logging" for end in (2, 3)):
        return True
    package = library_state.package_of(name)
    holders = (x.holder for k, x in options.loaded().items() if k.partition(".")[0] == package)
    setters = ((x.__module__, x.__name__) for x in holders if isinstance(x, FunctionType | type))
    return any(variable[:2] == y[:2] for x in setters for y in library_writes.settings_of(x, 2))


def _set_up_among(packages: set[Path], changed: set[Path], program: Program) -> set[Path]:
    """By anything at all. A library's first use changes it too, and so do our own safeguards."""
    ours = [x for x in list(sys.modules) if x.startswith("tidegraph")]
    found, doubtful = list[Path](), list[Path]()
    for x in changed:
        if len(x) > 1 and (library_state.package_of(x[0]),) in packages and not _is_unminded(x):
            if library_state.holds_any([x], program.sources):
                found += [x] * (not _is_accessor(x))
            elif _may_be_a_setting(x) and not library_state.holds_any([x], ours):
                doubtful.append(x)
    found += library_state.repeatable(doubtful)
    return {x for x in packages for y in found if library_state.package_of(y[0]) in x}


def _may_be_a_setting(variable: Path) -> bool:
    if usual_libraries.is_known(library_state.package_of(variable[0])):
        return library_writes.may_be_set(variable)
    return not library_writes.is_only_a_memo(variable)


def _is_accessor(variable: Path) -> bool:
    return type(at(variable)).__name__.endswith("Accessor")


def _is_excused(touch: Touch) -> bool:
    lines = touch.scope.source.text.split("\n")[touch.node.lineno - 1 : touch.node.end_lineno]
    return any(SCRIPT_ONLY in x for x in lines) or _registers_own_class(touch)


def _registers_own_class(touch: Touch) -> bool:
    """With an abstract class such as ``Mapping``, which the image does again."""
    if touch.path[-1] != "register" or not isinstance(at(touch.path[:-1]), abc.ABCMeta):
        return False
    if at(touch.path) is not abc.ABCMeta.register or touch.scope.outer:
        return False
    module = touch.scope.source.module
    match touch.node:
        case ast.Call(args=[ast.Name(name)]):
            kind: Any = vars(module).get(name)
            is_class = isinstance(kind, type)
            return is_class and (kind.__module__, kind.__name__) == (module.__name__, name)
    return False


def _is_carried(path: Path) -> bool:
    """Or else what it uses is not even imported."""
    if len(path) > 2 and path[1] != ITEM and at(path[:2]) is MISSING:
        return True
    if path[0] not in sys.modules or any(
        f"{path[0]}.".startswith(f"{x}.") for x in options.registered
    ):
        return True
    holders = [at(path[:end]) for end in range(2, len(path) + 1)]
    if any(x.holder is y for x in options.loaded().values() for y in holders):
        return True
    if (pint := sys.modules.get("pint")) and path[-1] in units.CARRIED:
        ways = (
            pint.get_application_registry,
            pint.application_registry,
            pint.application_registry.get(),
        )
        return any(x is y for x in holders for y in ways)
    return False


def _evidence(touch: Touch, ran: Ran, program: Program) -> Evidence:
    """An unknown text may do anything to a library, and so may any call of an unknown library."""
    if touch.path[:2] == _MODULES:
        return _replaces_a_library(touch, program) or []
    package = library_state.package_of(touch.path[0])
    found = [] if touch.use is Use.HIDDEN else _by_reading(touch, ran, program)
    if found is True or not (ran and _is_in_doubt(touch)):
        return found
    return touch.path == UNTRACED or _has_unseen_state(package) or [*found, (package,)]


def _replaces_a_library(touch: Touch, program: Program) -> bool:
    """Whether ``sys.modules`` blocks one, or has another thing under a name in that statement."""
    modules: dict[str, Any] = sys.modules.copy()
    texts = (x.value for x in ast.walk(touch.node) if type(x) is ast.Constant)
    own = {id(x.module) for x in program.sources.values()}
    named = ((x, modules[x]) for x in texts if x in modules and id(modules[x]) not in own)
    others = (x for x, module in named if getattr(module, "__name__", None) != x)
    return any(x is None for x in modules.values()) or any(others)


def _is_in_doubt(touch: Touch) -> bool:
    is_known = usual_libraries.is_known(library_state.package_of(touch.path[0]))
    return touch.use is Use.HIDDEN or not (is_known or touch.use is Use.CHANGED)


def _has_unseen_state(package: str) -> bool:
    if not usual_libraries.is_known(package):
        return known_libraries.has_compiled_code(package)
    names = () if _USUAL.match(package) else list(getattr(at((package,)), "__dict__", ()))
    setters = (at((package, x)) for x in names if x.startswith("set_"))
    return package == "locale" or any(callable(x) and library_state.is_compiled(x) for x in setters)


def _by_reading(touch: Touch, ran: Ran, program: Program) -> Evidence:
    path, use = touch.path, touch.use
    is_usual = _USUAL.match(".".join(path)) and not _is_plain_change(path, use)
    named = [] if is_usual else _by_name(touch, ran, program)
    if named is True or (use is Use.CHANGED and RESULT not in path):
        return named
    if ran < Ran.SURELY and _is_a_method(path) and not (_is_in_doubt(touch) or _may_set(path)):
        return named  # a known library keeps only its own books behind such a call
    calls = 1 if _USUAL.match(".".join(path)) else _FURTHEST if ran else _CALLS
    found = {x: at(x) for x in _settings(path, use, calls)}
    if ran > 0 and any(inspect.isroutine(y) and x[-1].startswith("set_") for x, y in found.items()):
        return True
    held = (
        x for x, y in found.items() if not (inspect.isdatadescriptor(y) or (ran and y is MISSING))
    )
    return [*named, *held]


def _is_a_method(path: Path) -> bool:
    """Of an object that own code has made, and so not of one that a library hands out."""
    maker = path[: path.index(RESULT)] if RESULT in path else ()
    is_class = bool(maker) and isinstance(at(maker), type)
    is_new = is_class and type(at((*maker, "__new__"))) is not FunctionType
    return is_new and type(at((*maker, path[-1]))) is FunctionType


def _by_name(touch: Touch, ran: Ran, program: Program) -> Evidence:
    """Where the way that it is written suggests a set-up, the library is looked at harder."""
    path, use, name = touch.path, touch.use, touch.path[-1]
    if use is Use.VALUE and not _may_set(path):
        return []
    head = tuple(itertools.takewhile(lambda x: x not in (RESULT, ITEM), path))
    while len(head) > 2 and at(head[:-1]) is MISSING:  # as behind a property
        head = head[:-1]
    if ran is Ran.UNKNOWN and not (_SETS.match(name) or _ADDS.match(name) or use is Use.CHANGED):
        return []
    through = (head[:end] for end in range(3, len(head) + 1))
    if any(type(at(x)) is property and isinstance(at(x[:-1]), type) for x in through if x != path):
        return []  # a name that stands for a class has been given one of its instances
    if RESULT in path:
        return _of_a_result(touch, head, ran)
    if use is Use.CHANGED or head != path or isinstance(at(head[:-1]), dict | list | set):
        return _of_a_change(head, ran)
    if at(head) is MISSING and len(head) == 2:  # so the call was for another version
        return []
    sets, writes = bool(_SETS.match(name)), bool(_WRITES.match(name))
    variables, is_opaque = library_state.behind(head, 0 if writes and not sets else _CALLS)
    if use is Use.TAKES_CODE and not sets:
        return library_state.holds_any(variables, program.sources) or []
    if use is Use.EFFECT and not (variables or writes):
        variables = library_state.behind(head, 3 * _CALLS)[0]
    is_opaque |= library_state.is_compiled(at(head))
    if use is Use.VALUE:
        return (is_opaque and sets and ran > 0) or variables
    call: Any = touch.node
    sets |= not (writes or call.args or call.keywords)  # since it can have no other effect
    if sets:
        return (ran > 0 and (is_opaque or ran is Ran.SURELY or not variables)) or variables
    own = touch.scope.given if touch.scope.is_function else ()
    works_on_own = any(getattr(x, "id", "") in own for y in call.args for x in ast.walk(y))
    return (ran > 0 and is_opaque and not (writes or works_on_own)) or variables


def _may_set(function: Path) -> bool:
    """Although its result is kept, which may be the old setting or a context to be left."""
    name = function[-1]
    if isinstance(kind := at(function), type):
        return hasattr(kind, "__exit__") and bool(_SETS.match(name) or "_config" in name)
    return bool(_SETS.match(name) or _ADDS.match(name))


def _of_a_change(place: Path, ran: Ran) -> Evidence:
    """To an attribute, or else to something within the place."""
    if len(place) == 1:
        return [(*place, x) for x in list(vars(at(place))) if not x.startswith("__")]
    if isinstance(at(place[:-1]), type | ModuleType):
        return [place]
    whole = at(place[:-1])
    is_seen = isinstance(whole, dict | list | set) or not library_state.is_compiled(type(whole))
    return (ran > 0 and not (is_seen or place[-1] in getattr(whole, "__dict__", ()))) or [
        place[:-1]
    ]


def _of_a_result(touch: Touch, maker: Path, ran: Ran) -> Evidence:
    """What a class makes is the module's own, but a function may hand out the library's."""
    name = touch.path[-1]
    if _STAYS_IN_FORCE.fullmatch(name) or (name == "start" and "mock" in maker[0]):
        return (ran > 0 and touch.use is Use.EFFECT) or []
    if touch.use in (Use.VALUE, Use.TAKES_CODE):
        return []
    if isinstance(made_by := at(maker), type) and type(at((*maker, "__new__"))) is not FunctionType:
        return []
    if hasattr(made_by, "cache_info"):
        return (ran > 0 and touch.use is Use.CHANGED) or []
    if library_state.is_compiled(at(maker)):
        return (ran > 0 and "config" in maker[-1]) or []
    is_getter = type(made_by) is not FunctionType or "get" in maker[-1]
    if not is_getter and _demands(made_by) > len(maker) - 1:  # more than a key, and any ``self``
        return []
    held = library_state.behind(maker, 0)[0]
    return [x for x in held if not isinstance(at(x), library_state.ATOMS)]


def _message(touch: Touch) -> str:
    source = touch.scope.source
    line = source.text.split("\n")[touch.node.lineno - 1].strip()
    library = "a library" if touch.path == UNTRACED else touch.path[0]
    return (
        f"{source.module.__file__}:{touch.node.lineno}: `{line[:120]}` "
        f"{'may have' if _is_in_doubt(touch) else 'has'} set up {library} in your script's "
        "process, and tasks would run without that. Do it in a function of that module named "
        f"{SET_UP}, with no flag or cache around it, and call that function there. If it sets "
        f"nothing that tasks need, end the line with `{SCRIPT_ONLY}`"
    )


_judge: Final = _Judge()
