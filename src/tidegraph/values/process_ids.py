"""Leave out of a result's pickle the ids and addresses that libraries give it in one process.

They would make a recomputed value differ from the one that was lost, though no reader can tell.
"""

import os
import pkgutil
import sys
from typing import Any, Final

from tidegraph.values.earlier_forms import is_undone

_LOCKS: Final = "xarray.backends.locks"
_GLOBAL_LOCKS: Final = ("HDF5_LOCK", "NETCDFC_LOCK")
_NODE_WORDS: Final = 9  # of SciPy's ``ckdtreenode``
_SPLINE_FIELDS: Final = 14
_SPLIT_DIM, _SPLIT, _POINTERS = 0, 2, slice(5, 7)


def reduce_without_ids(obj: Any) -> Any:
    """A reduction for ``obj``, or ``NotImplemented``."""
    module, name = type(obj).__module__, type(obj).__name__
    if module == _LOCKS:
        return _reduce_lock(obj)
    if name == "CachingFileManager" and module == "xarray.backends.file_manager":
        return _reduce_file_manager(obj)
    if name.endswith("KDTree") and str(module).startswith("scipy.spatial"):
        return _reduce_tree(obj)
    if name.endswith("UnivariateSpline") and str(module).startswith("scipy.interpolate"):
        return _reduce_spline(obj)
    return NotImplemented


def _global_name(lock: Any) -> str:
    """A copy of one of xarray's own locks has its token."""
    own = vars(sys.modules[_LOCKS])
    token = getattr(lock, "token", None)
    return next((x for x in _GLOBAL_LOCKS if getattr(own.get(x), "token", x) == token), "")


def _reduce_lock(lock: Any) -> Any:
    if type(lock).__name__ == "CombinedLock":  # which sorts its locks by their addresses
        order = sorted(lock.locks, key=lambda x: _global_name(x) or str(getattr(x, "token", "")))
        return type(lock), (order,)
    name = _global_name(lock)
    return (pkgutil.resolve_name, (f"{_LOCKS}:{name}",)) if name else NotImplemented


def _reduce_file_manager(manager: Any) -> Any:
    """Its id keeps it from using a handle that was opened before the file changed. So does ours."""
    make, arguments, state, *rest = manager.__reduce_ex__(5)
    if manager._mode != "r" or type(state) is not tuple:
        return NotImplemented
    if state[-1] is not manager._manager_id and is_undone("0.3.0 looked for the id only there"):
        return NotImplemented
    try:
        state = with_version(manager, state, os.fspath(manager._args[0]))
    except (IndexError, OSError, TypeError, ValueError):  # it is no local file
        return NotImplemented
    return make, arguments, state, *rest


def with_version(manager: Any, state: tuple[Any, ...], path: str) -> tuple[Any, ...]:
    """The state of one of xarray's file managers, with that file's version for its id."""
    status = os.stat(path)
    version = f"{status.st_ino}-{status.st_size}-{status.st_mtime_ns}"
    return tuple(version if part is manager._manager_id else part for part in state)


def _reduce_tree(tree: Any) -> Any:
    """Its nodes point to each other, but unpickling works that out again from their numbers."""
    make, arguments, state, *rest = tree.__reduce_ex__(5)
    if type(state) is not tuple or getattr(state[0], "nbytes", 0) != 8 * _NODE_WORDS * tree.size:
        return NotImplemented
    nodes = state[0].copy()
    words = nodes.view("i8").reshape(-1, _NODE_WORDS)
    words[:, _POINTERS] = 0
    leaves = words[:, _SPLIT_DIM] < 0
    words[leaves, _SPLIT] = words[leaves, _POINTERS.stop :] = 0  # which were never set
    return make, arguments, (nodes, *state[1:]), *rest


def _reduce_spline(spline: Any) -> Any:
    """FITPACK's work arrays are mostly never written. It reads back only what is kept here."""
    make, arguments, state, *rest = spline.__reduce_ex__(5)
    data: Any = state.get("_data", ()) if type(state) is dict else ()
    if len(data) != _SPLINE_FIELDS:
        return NotImplemented
    degree, smoothing, knots = data[5:8]
    if data[11] is None or data[12] is None:  # newer releases keep none, but leave this unwritten
        (coefficients := data[9].copy())[knots:] = 0
        return make, arguments, state | {"_data": (*data[:9], coefficients, *data[10:])}, *rest
    sums, counts = data[11].copy(), data[12].copy()
    sums[: knots - 2] = sums[knots:] = counts[knots:] = 0
    counts[knots - 2 * degree - 1 if smoothing else 0 : knots - 1 if smoothing else knots] = 0
    return make, arguments, state | {"_data": (*data[:11], sums, counts, data[13])}, *rest


def with_own_names(make: Any, arguments: tuple[Any, ...]) -> Any:
    """Of a code object. Whether its strings are also the result's depends on what ran before."""

    def apart(item: Any) -> Any:
        if type(item) is tuple:
            return tuple(map(apart, item))
        return "".join(item) if type(item) is str else item

    return make, apart(arguments)


def name_globals_apart(slots: dict[str, Any]) -> None:
    """Likewise of a function's state. Cloudpickle has those names from any equal code."""
    slots["__globals__"] = {"".join(name): x for name, x in slots["__globals__"].items()}
