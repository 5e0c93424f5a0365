"""Send what the usual pickles of a few objects silently leave out.

Each reducer gives ``NotImplemented`` if the usual pickle loses nothing, so that most values keep
their fingerprints. Saved values name the functions here.
"""

import importlib
import sys
from collections.abc import Callable
from typing import Any, Final

from tidegraph.values import earlier_forms, kept_hashes


def reduce(obj: Any) -> Any:
    reducer = _REDUCERS.get((kind := type(obj)).__name__)
    is_theirs = reducer and str(kind.__module__).partition(".")[0] == reducer[0]
    reduced = reducer[1](obj) if reducer and is_theirs else kept_hashes.reduce(obj)
    is_usual = reduced is NotImplemented or earlier_forms.is_undone("amended pickles")
    return NotImplemented if is_usual else reduced


def _view(view: memoryview) -> Any:
    """cloudpickle sends only the bytes."""
    if (view.format, view.ndim, view.readonly) == ("B", 1, True):
        return NotImplemented
    data = bytes(view) if view.readonly else bytearray(view)
    try:
        cast(data, view.format, view.shape)
    except (TypeError, ValueError):
        array = importlib.import_module("numpy").array(view, order="C")  # it knows more formats
        return view_of, (array, view.readonly)
    return cast, (data, view.format, view.shape)


def cast(data: bytes | bytearray, format: Any, shape: Any) -> Any:
    view = memoryview(data)
    return view.cast(format) if len(shape) == 1 else view.cast(format, shape)


def view_of(array: Any, is_read_only: bool) -> Any:
    return memoryview(array).toreadonly() if is_read_only else memoryview(array)


def _geometry(geometry: Any) -> Any:
    """GEOS snaps each overlay to the grid of its operands, for which WKB has no room."""
    grid = float(sys.modules["shapely"].get_precision(geometry))
    is_lost = grid and not geometry.is_empty  # GEOS would make an empty polygon a ring
    return (on_grid, (grid, *geometry.__reduce__())) if is_lost else NotImplemented


def on_grid(grid: float, make: Any, arguments: tuple[Any, ...]) -> Any:
    bare = make(*arguments)
    made = sys.modules["shapely"].set_precision(bare, grid, mode="pointwise")
    if made.wkb != bare.wkb:
        raise ValueError(f"a {bare.geom_type} cannot be put on its precision grid as it was")
    return made


def _geometries(array: Any) -> Any:
    if not (sys.modules["shapely"].get_precision(array._data) > 0).any():
        return NotImplemented
    return type(array), (array._data, array._crs)


def _zone(zone: Any) -> Any:
    """Two times are subtracted by the clock on the wall only if their zone is one object."""
    gettz = sys.modules["dateutil.tz"].gettz
    names = (name for name, x in list(gettz._GettzFunc__instances.items()) if x is zone)
    name = min(names, default=None)
    return NotImplemented if name is None else (named_zone, (name, *zone.__reduce_ex__(5)[:3]))


def named_zone(name: str, make: Any, arguments: tuple[Any, ...], state: Any = None) -> Any:
    """This process's own, unless its machine has other rules for that name."""
    tz = importlib.import_module("dateutil.tz")
    sent = make(*arguments)
    if state:
        sent.__setstate__(state) if hasattr(sent, "__setstate__") else vars(sent).update(state)
    return own if (own := tz.gettz(name)) == sent else sent


_GEOMETRIES: Final = "Point", "LineString", "Polygon"
_REDUCERS: Final[dict[str, tuple[str, Callable[[Any], Any]]]] = {
    "memoryview": ("builtins", _view),
    **{f"{x}{y}": ("shapely", _geometry) for x in ("", "Multi") for y in _GEOMETRIES},
    **dict.fromkeys(("LinearRing", "GeometryCollection"), ("shapely", _geometry)),
    "GeometryArray": ("geopandas", _geometries),
    "tzfile": ("dateutil", _zone),
}
"""By the name of a class, with its package."""
