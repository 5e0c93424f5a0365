"""Carry what a registry of pint's has that the default one lacks, since it cannot be pickled."""

import contextlib
import functools
import pkgutil
import sys
import types
from collections.abc import Iterator
from typing import Any, Final

Values = dict[str, Any]

_TABLES: Final = ("_units", "_prefixes", "_dimensions")
_ADDER: Final = "_helper_single_adder"
_OPTIONS: Final = (
    *("force_ndarray", "force_ndarray_like", "default_as_delta", "case_sensitive"),
    *("autoconvert_offset_to_baseunit", "auto_reduce_dimensions", "autoconvert_to_preferred"),
    "default_system",
)
CARRIED: Final = frozenset({"define", "load_definitions", *_OPTIONS})
"""A registry's methods and attributes whose effects travel."""


def read(pint: Any) -> Values:
    """Of the application registry."""
    registry = pint.get_application_registry().get()
    if type(registry).__name__ == "LazyRegistry":  # which has not been used
        return {}
    usual = _pristine()
    options = {
        name: getattr(registry, name)
        for name in _OPTIONS
        if hasattr(type(usual), name) or name in vars(usual)
    }
    changes = _changes(registry)
    is_usual = all(getattr(usual, name) == value for name, value in options.items())
    if is_usual and not any(changes.values()) and registry.non_int_type is float:
        return {}
    home = _home_of(registry, len(sys.modules))
    return {
        "home": home,
        "numbers": registry.non_int_type,
        "options": options,
        "changes": changes,
        "is_from_file": registry._filename != "",
    }


@contextlib.contextmanager
def applied(pint: Any, values: Values) -> Iterator[None]:
    """A registry that is there is changed, since quantities of two registries do not mix."""
    before, registry = pint.get_application_registry().get(), None
    if values["home"]:
        with contextlib.suppress(ImportError, AttributeError):
            registry = pkgutil.resolve_name(values["home"])
    if registry is None:
        kind = values["numbers"]
        registry = before if before.non_int_type is kind else _with_numbers(kind)
    options = {name: getattr(registry, name) for name in values["options"]}
    tables = {name: dict(getattr(registry, name)) for name in _TABLES}
    _install(registry, values["options"], values["changes"], values["is_from_file"])
    pint.set_application_registry(registry)
    vars(registry)[_ADDER] = functools.partial(_add, registry, values["changes"])
    try:
        yield
    finally:
        vars(registry).pop(_ADDER, None)
        pint.set_application_registry(before)
        for name, table in tables.items():
            for key in getattr(registry, name).keys() - table.keys():
                getattr(registry, name).pop(key, None)
                registry._units_casei[key.lower()].discard(key)
        _install(registry, options, tables, values["is_from_file"])


def _add(registry: Any, changes: Values, key: str, value: Any, *tables: Any) -> None:
    """A library such as MetPy defines its units as it is imported, and the script's have those."""
    if not any(table.get(key) == value for table in changes.values()):
        getattr(type(registry), _ADDER)(registry, key, value, *tables)


def _install(registry: Any, options: Values, tables: Values, is_from_file: bool) -> None:
    """As ``define`` would, which leaves what was worked out for single units at the start."""
    for name, table in tables.items():
        getattr(registry, name).update(table)
    for key in tables["_units"]:
        registry._units_casei[key.lower()].add(key)
    for name, value in options.items():
        setattr(registry, name, value)
    if is_from_file:
        registry._build_cache()
    for name, cache in vars(registry._cache).items():
        for key in list(cache) if name != "dimensional_equivalents" else ():
            if name in ("parse_unit", "conversion_factor") or list(key.values()) != [1]:
                del cache[key]


def redefined(registry: Any) -> dict[str, str]:
    """The default registry's units that mean something else in this one."""
    usual, changed = _pristine()._units, _changes(registry)["_units"]
    meanings = {name: meaning(changed[name]) for name in sorted(changed.keys() & usual.keys())}
    return {name: text for name, text in meanings.items() if text != meaning(usual[name])}


def meaning(unit: Any) -> str:
    return "nothing" if unit is None else f"{unit.converter} of {unit.reference}"


def _changes(registry: Any) -> Values:
    tables = [getattr(registry, name) for name in _TABLES]
    layers = [layer for table in tables for layer in getattr(table, "maps", [table])]
    return _changes_among(registry, tuple(tuple(map(id, layer.values())) for layer in layers))


@functools.lru_cache(4)
def _changes_among(registry: Any, _definitions: object) -> Values:
    """Units with a prefix are left out, which are added whenever they are used."""
    found = {}
    for name in _TABLES:
        usual, table = getattr(_pristine(), name), getattr(registry, name)
        found[name] = {key: value for key, value in table.items() if usual.get(key) != value}
    spelt = registry._units_casei
    found["_units"] = {k: v for k, v in found["_units"].items() if k in spelt.get(k.lower(), ())}
    return found


@functools.cache
def _with_numbers(kind: type) -> Any:
    return sys.modules["pint"].UnitRegistry(non_int_type=kind)


@functools.cache
def _pristine() -> Any:
    return sys.modules["pint"].UnitRegistry()


@functools.lru_cache(1)
def _home_of(registry: Any, _modules: int) -> str:
    """The first module to finish loading that has it as a global, if any but the script does."""
    for module_name, module in sys.modules.copy().items():
        if type(module) is types.ModuleType and module_name not in ("__main__", "__mp_main__"):
            for name, value in vars(module).copy().items():
                if value is registry:
                    return f"{module_name}:{name}"
    return ""
