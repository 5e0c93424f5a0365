"""Ids for own modules' classes that go by value, which say where another process may have them.

That is a later run of the script, or a dataset's reader. Saved results hold these ids.
"""

import functools
import gc
import itertools
import json
import sys
import types
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Final

from xxhash import xxh3_64_hexdigest

from tidegraph.values import own_definitions, roll_calls

_OWN, _OWNERS = "own:", "owner's:"  # begin an id
_serial: Final = itertools.count()


def new_tracker(kind: type, path: list[str]) -> str:
    """An id for a class. The ``path`` is a module, a global, and steps in ``_entries_of``."""
    return _OWN + json.dumps([roll_calls.SCRIPT, next(_serial), kind.__name__, *path])


def namesake(tracker: str) -> type | None:
    """What is now where a class of an earlier run of the script was, as for one with a name."""
    if tracker.startswith(_OWNERS):
        _, module, file, name = json.loads(tracker.removeprefix(_OWNERS))
        if not file or file != file_of(module):
            return None
        found = namesake(name) if name.startswith(_OWN) else _at(module, name.split("."))
        return found if issubclass(type(found), type) else None
    if not tracker.startswith(_OWN):
        return None
    script, _, name, *path = json.loads(tracker.removeprefix(_OWN))
    present = roll_calls.of_script if own_definitions.running else roll_calls.SCRIPT.encode()
    if not path or present.startswith(script.encode()):
        return None
    found = _at(path[0], path[1:])
    return found if issubclass(type(found), type) and found.__name__ == name else None


def _at(module: str, path: list[str]) -> Any:
    try:
        found = own_definitions.imported(module)
    except ImportError:
        return None
    for step in path:
        found = _entries_of(found).get(step)
    return found


def file_of(module: str) -> str:
    """Its path and a digest, since homes in containers have one path. If the script has it."""
    if own_definitions.running:
        return own_definitions.running.file_of(module)
    file = getattr(sys.modules[module], "__file__", "") if own_definitions.is_own(module) else ""
    return _described(str(file), id(sys.modules[module].__spec__)) if file else ""


@functools.cache
def _described(file: str, _import: int) -> str:
    try:
        return f"{file} {xxh3_64_hexdigest(Path(file).read_bytes())}"
    except OSError:
        return ""


def owners_tracker(publication: str, module: str, name: str) -> str:
    """An id for a dataset's copy of a class. A reader with that very file keeps his own."""
    return _OWNERS + json.dumps([publication, module, file_of(module), name])


def shared_or(module: str, file: str, name: str, copy: Any) -> Any:
    """Likewise for a sentinel or a marker."""
    found = _at(module, name.split(".")) if file and file == file_of(module) else None
    return copy if found is None else found


def paths_in(modules: dict[str, types.ModuleType]) -> dict[int, list[str]]:
    """By id, the shortest to each class that these hold."""
    found: list[tuple[Any, list[str]]] = [(x, [name]) for name, x in modules.items()]
    seen = set(map(id, modules.values()))
    for holder, path in found:  # which grows
        for step, x in list(_entries_of(holder).items()):
            if id(x) not in seen and step != "__builtins__" and _may_lead_on(x):
                seen.add(id(x))
                found.append((x, [*path, step]))
    return {id(x): path for x, path in found if issubclass(type(x), type)}


def _may_lead_on(value: Any) -> bool:
    if issubclass(kind := type(value), dict | list | tuple | types.SimpleNamespace):
        return True
    is_definition = issubclass(kind, type | types.FunctionType)
    return own_definitions.is_of_a_module(value if is_definition else kind)


def _entries_of(holder: Any) -> Mapping[str, Any]:
    """A place in a list counts only while that keeps its length."""
    if issubclass(kind := type(holder), type):
        return dict(vars(holder))
    if issubclass(kind, dict):
        pairs = ((k, x) for k, x in list(dict.items(holder)) if type(k) in (str, int, tuple))
        return {k if type(k) is str else repr(k): x for k, x in pairs}
    if kind is list or kind is tuple:
        return {f"{at} of {len(holder)}": x for at, x in enumerate(holder)}
    if kind is types.FunctionType:
        cells = zip(holder.__code__.co_freevars, holder.__closure__ or (), strict=True)
        return {name: x for name, cell in cells for x in gc.get_referents(cell)}
    named = object.__getattribute__(holder, "__dict__") if kind.__dictoffset__ else {}
    return {**named, "__class__": kind}
