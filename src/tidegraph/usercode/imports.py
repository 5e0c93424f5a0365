"""Tell the analyst's own modules, which travel as an image, from libraries, which are imported."""

import contextlib
import dis
import functools
import importlib.metadata
import inspect
import json
import os
import random
import re
import site
import sys
import warnings
import zipfile
from collections.abc import Iterable, Iterator, Mapping
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec, PathFinder
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, Final
from urllib.parse import unquote

from tidegraph.values import authors

INSTALLED: Final = (
    os.path.dirname(os.__file__),
    site.getusersitepackages(),
    *site.getsitepackages(),
)
NOT_OWN: Final = tuple(f"{x}/" for x in (*INSTALLED, Path(__file__).parents[1]))
PLUGIN: Final = "tidegraph_dask_plugin"
LIBRARY: Final = "__tidegraph_library__"
"""A module or package that sets this is imported by each executor, as if it were installed."""

REPLACEMENT: Final = "__tidegraph_replacement__"
"""The one global of a module that stands for another kind of object in ``sys.modules``."""

_IMPORTS, _LOADS = (
    re.compile(
        b"\\x%02x*[%b]" % (dis.EXTENDED_ARG, re.escape(bytes(map(dis.opmap.__getitem__, x))))
    )
    for x in (("IMPORT_NAME", "IMPORT_FROM"), ("LOAD_NAME",))
)
_COMPILED: Final = tuple(EXTENSION_SUFFIXES)
_SEEDING: Final = frozenset({"seed", "setstate", "set_state"})
_NO_CODE: Final = compile("", "", "exec")

_holders: Final[dict[str, ModuleType]] = {}


def own_modules(among: Iterable[str] | None = None) -> dict[str, ModuleType]:
    """With their namespace packages."""
    every: dict[str, Any] = sys.modules.copy()
    found = {
        name: _as_a_module(name, every[name])
        for name in (every if among is None else among)
        if is_imaged(name, every)
    }
    above = {x for name in found for x in _lineage(name)} & every.keys() - found.keys()
    bare = {x: every[x] for x in sorted(above) if getattr(every[x], "__file__", None) is None}
    return bare | found


def is_imaged(name: str, loaded: Mapping[str, Any] = sys.modules) -> bool:
    """What has no place of its own is judged by that of the file which it replaces."""
    if (module := loaded.get(name)) is None or name in (PLUGIN, *authors.SCRIPT):
        return False
    is_module = issubclass(type(module), ModuleType)
    spec = ModuleType.__getattribute__(module, "__dict__").get("__spec__") if is_module else None
    if spec is None and type(name) is str:
        above = name.rpartition(".")[0]
        path = getattr(loaded.get(above), "__dict__", {}).get("__path__", ()) if above else None
        spec = _replaced(name, None if path is None else tuple(path), id(module))
    return _is_own(spec) and spec.name == name and not _is_marked(name)  # type: ignore[union-attr]


@functools.cache
def _replaced(name: str, path: tuple[str, ...] | None, _identity: int) -> ModuleSpec | None:
    return None if name in sys.stdlib_module_names else PathFinder.find_spec(name, path)


def _as_a_module(name: str, loaded: Any) -> ModuleType:
    if issubclass(type(loaded), ModuleType):
        return loaded  # type: ignore[no-any-return]
    if name not in _holders or as_loaded(_holders[name]) is not loaded:
        setattr(_holders.setdefault(name, ModuleType(name)), REPLACEMENT, loaded)
    return _holders[name]


def as_loaded(module: ModuleType) -> Any:
    """What ``sys.modules`` has for it."""
    return ModuleType.__getattribute__(module, "__dict__").get(REPLACEMENT, module)


def is_own(module: Any) -> bool:
    """Or else a namespace package, which may hold such."""
    spec = getattr(module, "__spec__", None)
    return spec is not None and (_is_own(spec) or spec.origin is None)


def are_own_globals(named: Mapping[str, Any]) -> bool:
    """Not those of a library in another prefix, as Spack or a ``.pth`` file adds to the path."""
    if "/site-packages/" in str(named.get("__file__")):
        return named.get("__name__") in authors.SCRIPT
    return authors.are_analysts(named)


def would_be_own(name: str) -> bool:
    """Of a top-level module that has not been imported."""
    return name not in sys.modules and _is_own(PathFinder.find_spec(name))


def is_library(name: str) -> bool:
    """Of a loaded module: whether it is compiled, installed or marked as one."""
    file = str(getattr(sys.modules.get(name), "__dict__", {}).get("__file__") or ".py")
    return not file.endswith((".py", ".pyc")) or file.startswith(NOT_OWN) or _is_marked(name)


def _is_marked(name: str) -> bool:
    return any(LIBRARY in getattr(sys.modules.get(x), "__dict__", ()) for x in _lineage(name))


def _lineage(name: str) -> list[str]:
    return [name.rsplit(".", up)[0] for up in range(name.count(".") + 1)]


def _is_own(spec: Any) -> bool:
    """Not if an installer put it there, wherever that is, as with ``pip install --target``.

    Nor a test that pytest has rewritten, which holds that session's state.
    """
    if not (isinstance(spec, ModuleSpec) and spec.has_location):
        return False
    if (file := str(spec.origin)).startswith(NOT_OWN) or "/site-packages/" in file:
        return False
    if file.startswith(_libraries_in_place()) or file.endswith(_COMPILED) or ".egg/" in file:
        return False
    if type(spec.loader).__module__.startswith("_pytest."):
        return False
    depth = spec.name.count(".") + 1 + file.endswith(("/__init__.py", "/__init__.pyc"))
    return spec.name.partition(".")[0] not in _installed_in(file.rsplit("/", depth)[0])


@functools.cache
def _libraries_in_place() -> tuple[str, ...]:
    """The folders of projects that are installed as editable, and that another one requires."""
    editable = {}
    for file in (x for folder in INSTALLED[1:] for x in Path(folder).glob("*/direct_url.json")):
        with contextlib.suppress(OSError, ValueError, KeyError):
            if (found := json.loads(file.read_text()))["dir_info"]["editable"]:
                editable[file.parent.name.partition("-")[0].lower()] = found["url"]
    editable.pop("tidegraph", None)
    others = importlib.metadata.distributions() if editable else ()
    needs = (
        x for each in others if not each.read_text("direct_url.json") for x in each.requires or ()
    )
    required = {re.sub(r"[-.]", "_", re.split(r"[^\w.-]", x)[0]).lower() for x in needs}
    return tuple(
        f"{unquote(editable[x].removeprefix('file://'))}/" for x in editable.keys() & required
    )


@functools.cache
def _installed_in(folder: str) -> set[str]:
    """A project that is installed in place has no such record beside it."""
    names = set()
    with contextlib.suppress(OSError, ValueError, zipfile.BadZipFile):
        root: Any = zipfile.Path(folder) if os.path.isfile(folder) else Path(folder)
        for info in (x for x in root.iterdir() if x.name.endswith(".dist-info")):
            with contextlib.suppress(OSError, ValueError):
                names.update(re.findall(r"(?m)^\w+", (info / "RECORD").read_text()))
    return names


@functools.cache
def plugins() -> set[str]:
    """The top-level modules that have entry points, by which a library may import them."""
    names = set()
    for file in (x for folder in sys.path for x in Path(folder).glob("*-info/entry_points.txt")):
        with contextlib.suppress(OSError, ValueError):
            groups = re.split(r"(?m)^\[", file.read_text())
            found = (x for x in groups if not x.startswith(("console_scripts", "gui_scripts")))
            names.update(re.findall(r"(?m)=\s*(\w+)", "".join(found)))
    return names


def imported_by(module: ModuleType) -> list[str] | None:
    """The loaded modules that its import asked for, or ``None`` if its source has gone.

    A module that is only imported for its effect may be in none of its globals.
    """
    named = names_imported_by(module)
    return named and [x for x in named if x in sys.modules and x != module.__name__]


def names_imported_by(module: ModuleType) -> list[str] | None:
    """All that its statements could mean, since their code does not show which are relative."""
    if (code := code_of(module)) is None:
        return None
    package = str(vars(module).get("__package__") or "")
    prefixes = ["", *(f"{x}." for x in _lineage(package) if x)]
    found, last = dict[str, None](), list[str]()
    for operation, name in _steps(code, _IMPORTS):
        if operation == dis.opmap["IMPORT_NAME"]:
            last = [f"{x}{name}".rstrip(".") for x in prefixes]
            found |= dict.fromkeys(last)
        else:
            found |= dict.fromkeys(f"{x}.{name}" for x in last)
    return list(filter(None, found))


def may_seed(ran: list[tuple[CodeType, list[Any]]]) -> set[str]:
    """The libraries whose shared generator an import may have seeded: ``random`` or ``numpy``.

    Tasks then go on from the script's state, so a wrong answer here only has a second one refused.
    """
    found = set[str]()
    for code, values in ran:
        if not _SEEDING.isdisjoint(code.co_names):
            is_pythons = any(x is random or x is random.seed for x in values)
            found |= {"numpy", "random"} if is_pythons else {"numpy"}
    return found


def may_have_run(module: ModuleType) -> list[tuple[CodeType, list[Any]]]:
    """The analyst's code that its import names, however indirectly, with what each names."""
    top, found, seen = code_of(module), list[tuple[CodeType, list[Any]]](), set[int]()
    reached = [(top, vars(module))] if top else []
    for code, named in reached:  # which grows
        values = [named.get(x) for x in (_loaded_by(code) if code is top else code.co_names)]
        own = [vars(x) for x in values if type(x) is ModuleType and _is_own(x.__spec__)]
        values += [each.get(x) for each in own for x in code.co_names]
        found.append((code, values))
        inner = [x for x in code.co_consts if type(x) is CodeType]
        is_body = not code.co_flags & inspect.CO_OPTIMIZED  # of a module or a class
        reached += [(x, named) for x in inner if not (is_body and _is_function(x))]
        methods = [y for x in values if _is_own_class(x) for y in vars(x).values()]
        for x in (*values, *methods):
            if type(x) is FunctionType and id(x) not in seen:
                seen.add(id(x))
                if _is_own(x.__globals__.get("__spec__")):
                    reached.append((x.__code__, x.__globals__))
    return found


def _is_function(code: CodeType) -> bool:
    """As against the body of a class or a comprehension, which runs where it stands."""
    return bool(code.co_flags & inspect.CO_OPTIMIZED) and not code.co_name.startswith("<")


def _is_own_class(value: Any) -> bool:
    return issubclass(type(value), type) and is_own(sys.modules.get(value.__module__))


def _loaded_by(code: CodeType) -> list[str]:
    """The globals that a module's code reads, which leaves out those that it only defines."""
    return [name for _, name in _steps(code, _LOADS)]


def _steps(code: CodeType, pattern: re.Pattern[bytes]) -> Iterator[tuple[int, str]]:
    """Each operation that matches, with the name that it is given. ``dis`` takes far longer."""
    for step in pattern.finditer(code.co_code[::2]):
        arguments = code.co_code[2 * step.start() + 1 : 2 * step.end() : 2]
        yield step[0][-1], code.co_names[int.from_bytes(arguments)]


def code_of(module: ModuleType) -> CodeType | None:
    spec = vars(module).get("__spec__")
    return _compiled(spec.name, spec.loader, id(spec)) if spec and spec.origin else _NO_CODE


@functools.lru_cache(maxsize=4096)
def _compiled(name: str, loader: Any, _identity: int) -> CodeType | None:
    try:
        with warnings.catch_warnings(action="ignore"):  # the import has shown them
            return loader.get_code(name)  # type: ignore[no-any-return]
    except Exception:  # it has been removed or edited, or its loader is unusual
        return None


def has_source(module: ModuleType) -> bool:
    """Whether its loader could show it, as that of a lone ``.pyc`` cannot."""
    spec = vars(module).get("__spec__")
    if spec is None or not spec.has_location or str(spec.origin).endswith(".py"):
        return True
    with contextlib.suppress(Exception):
        return spec.loader.get_source(spec.name) is not None
    return False


def found_after(finder: Any, *wanted: Any) -> ModuleSpec | None:
    """What the import system would find without this finder."""
    later = sys.meta_path[sys.meta_path.index(finder) + 1 :]
    found = (x.find_spec(*wanted) for x in later if hasattr(x, "find_spec"))
    return next(filter(None, found), None)
