"""Copy an object of the analyst's class into an image as it is, with none of its class's code."""

import copyreg
import datetime
import decimal
import enum
from collections.abc import Callable, Hashable
from typing import Any, Final

from tidegraph.values import kept_hashes, set_keys
from tidegraph.values.imaging import handles, image_tables
from tidegraph.values.imaging import image_loading as loading
from tidegraph.values.imaging.image_attributes import HOOKS, is_from_hash, is_plain, state_of
from tidegraph.values.imaging.image_loading import native_base

_FIXED: Final = datetime.date, datetime.time, datetime.datetime, datetime.timedelta, decimal.Decimal


def reduce(obj: Any, kind: type, can_ignore_hooks: Callable[[Any], bool]) -> Any:
    """A copy of an object of the analyst's class, unless that has its own way to pickle."""
    native, arguments = native_base(kind), ()
    if isinstance(kind, enum.EnumType) or (native in _FIXED and not _adds_hooks(kind, native)):
        arguments = _arguments(obj, native)
    elif not (native in (list, dict) or _is_empty(native)) or (
        _has_own_pickle(kind) and not can_ignore_hooks(obj)
    ):
        return None
    make: Any = loading.new_object
    fill: Any = loading.fill_object
    made: Any = kind, native, arguments
    state: Any = state_of(obj)
    if native in (list, dict) and not arguments:
        is_late = native is dict and image_tables.has_own_keys(dict.keys(obj))
        fill = image_tables.fill_subclass if is_late else loading.fill_container
        state = native, list.copy(obj) if native is list else list(dict.items(obj)), state
    elif native is object and kept_hashes.has_own_hash(kind):
        plain = {k: x for k, x in (state[0] or {}).items() if is_plain(x)}
        slots = [x for x in state[1] if is_plain(x[2])]
        make, made = image_tables.new_key, (kind, (plain or None, slots))
    if recipe := _recipe_for(obj, kind):
        fill, state = image_tables.fill_hashed, (fill, state, recipe)
    return make, made, state, None, None, fill


def _recipe_for(obj: Any, kind: type) -> kept_hashes.Recipe | None:
    if not kept_hashes.has_own_hash(kind) or not (name := kept_hashes.kept_in(obj)):
        return None
    recipe = kept_hashes.recipe(obj, name)
    if recipe is None and not set_keys.HASHES_AS_EXECUTORS and is_from_hash(kind, name):
        raise TypeError(
            f"it keeps the script's hash in {name}, and text hashes otherwise in tasks: "
            "have __hash__ work it out, or run the script with PYTHONHASHSEED=0"
        )
    return recipe


def _arguments(obj: Any, native: Any) -> Any:
    """From which a built-in ``__new__`` makes its value."""
    if native in (datetime.datetime, datetime.time):
        return native.__reduce_ex__(obj, 5)[1]  # with its fold
    if native in _FIXED:
        return native.__reduce__(obj)[1]
    return () if native is object else native.__getnewargs__(obj)


def _is_empty(native: type) -> bool:
    """C code keeps nothing in its objects, as in a ``tzinfo``."""
    return native.__basicsize__ == object.__basicsize__ and not native.__itemsize__


def _adds_hooks(kind: type, native: type) -> bool:
    return any(not HOOKS.isdisjoint(vars(x)) for x in kind.__mro__ if x not in native.__mro__)


def reduce_descriptor(obj: Any, kind: type, native: Any) -> Any:
    names = ("fget", "fset", "fdel", "__doc__") if native is property else ("__func__",)
    state = native, tuple(vars(native)[x].__get__(obj) for x in names), state_of(obj)
    return loading.new_object, (kind, native, ()), state, None, None, loading.fill_descriptor


def _has_own_pickle(kind: Any) -> bool:
    is_registered = isinstance(kind, Hashable) and kind in copyreg.dispatch_table
    has_hooks = any(not HOOKS.isdisjoint(vars(x)) for x in kind.__mro__[:-1])
    return is_registered or has_hooks or handles.has_entry(kind)
