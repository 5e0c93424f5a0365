"""Which nodes are *pure*: they only work out an array from their inputs, and change none of those.

That is known of the calls that Dask, xarray and flox put in their graphs, since Dask's threads give
one array to several of them at once, and of the functions that are listed here. All else is
presumed to change its inputs, to be slow and to fail now and then. So is reading from storage.
"""

import enum
import functools
import re
import types
from collections.abc import Iterable
from itertools import pairwise
from typing import Any, Final

import numpy as np
from dask._task_spec import Alias, DataNode, NestedContainer, Task, TaskRef
from dask.utils import methodcaller
from numpy.typing import NDArray

from tidegraph.graph.edges import Indexes, taken
from tidegraph.graph.recipes.known_code import is_known, module_of
from tidegraph.integrations.dask.layers.grid import Grid
from tidegraph.integrations.dask.layers.layered_scan import LayeredScan
from tidegraph.integrations.dask.layers.tables import Table
from tidegraph.values.codec import ATOMS

_INERT: Final = ATOMS | {slice, range, types.EllipsisType, TaskRef, Alias}
_CONTAINERS: Final = frozenset({tuple, list, set, frozenset})
_OWN_CALLS: Final = re.compile(
    r"(dask\.(array(?!\.(random|image))|_task_spec|layers)|flox|numbagg"
    r"|xarray\.(core|computation|compat|coding|namedarray)"
    r"|tidegraph\.(integrations\.dask\.layers|graph\.rewrites\.rechunk))\..*"
    r"|(cy)?toolz\.functoolz\.identity|bottleneck\.\w+\.(move_\w+|nan\w+|push)"
    r"|_operator\.(add|sub|mul|truediv|floordiv|mod|pow|neg|pos|abs|invert|and_|or_|xor"
    r"|[lr]shift|[lg][te]|eq|ne|getitem)"
)
_READS: Final = re.compile(r"getter.*|load_chunk")
_STORES: Final = frozenset({"load_store_chunk", "store_chunk"})
_NUMPY: Final = re.compile(  # a third argument by place may be ``out``, except for ``where``
    r"(nan)?(sum|prod|a?min|a?max|mean|var|std|argmin|argmax|cumsum|cumprod)|any|all|count_nonzero"
    r"|where|concatenate|stack|transpose|swapaxes|moveaxis|squeeze|expand_dims|reshape|ravel|flip"
    r"|broadcast_to|(ones|zeros|full|empty)(_like)?|real|imag|diff|round|around|isin|clip|einsum"
)
_THREE_INPUTS: Final = frozenset({"where", "clip", "swapaxes", "moveaxis"})
_METHODS: Final = frozenset({"reshape", "transpose", "astype", "ravel", "squeeze", "copy"})
_SETTINGS: Final = re.compile(  # whose objects are judged by their attributes
    r"(flox|xarray\.(core|namedarray)\.(dtypes|utils)|tidegraph\.graph\.rewrites)(\.|$)"
)
_WRITES: Final = frozenset({"out", "overwrite_input"})


def pure_nodes(scan: LayeredScan, nodes: Indexes) -> NDArray[np.bool_]:
    """By node, for these. A literal counts as pure if it is plain data."""
    graph, judge = scan.graph, _Judge()
    is_pure, nodes = np.zeros(len(scan.edges), bool), np.sort(nodes)
    odd = {key for key, value in scan.inlined.items() if not judge.is_pure(value)}
    starts = nodes.searchsorted(graph.firsts).tolist()
    listed = nodes[: starts[0]]
    is_pure[listed] = [
        judge.is_pure(task) and not (odd and odd & getattr(task, "dependencies", set()))
        for task in taken(scan.tasks, listed)
    ]
    for grid, first, (start, end) in zip(graph.grids, graph.firsts, pairwise(starts), strict=False):
        own = nodes[start:end]
        if isinstance(grid, Table):
            is_pure[own] = _pure_cells(grid, own - first, judge)
        elif len(own):
            is_pure[own] = odd.isdisjoint(grid.reads) and judge.is_pure(_calls_of(grid))
    return is_pure


def _calls_of(grid: Grid) -> list[Any]:
    """Its tables hold slices and shapes, except one that is a dict of anything."""
    return [grid.template, *(vars(table).get("values") for table in grid.tables.values())]


def _pure_cells(table: Table, cells: Indexes, judge: "_Judge") -> NDArray[np.bool_]:
    _, firsts, forms = np.unique(table.forms[cells], return_index=True, return_inverse=True)
    templates = [table.form_of(cell).template for cell in cells[firsts].tolist()]
    return np.array(list(map(judge.is_pure, templates)), bool)[forms]


class _Judge:
    def __init__(self) -> None:
        self._verdicts: dict[int, tuple[bool, object]] = {}  # by id, which the object keeps its own

    def is_pure(self, task: Any) -> bool:
        try:
            return self.is_inert(task)
        except Exception:  # a list that holds itself, say, or a proxy that cannot be asked
            return False

    def is_inert(self, item: Any) -> bool:
        """Of a task, or of anything that one is given: whether it can change no input."""
        kind = type(item)
        if kind in _INERT:
            return True
        if kind is Task:
            return self._is_pure_call(item.func, item.args, item.kwargs)
        if kind in _CONTAINERS:
            if kind is tuple and item and callable(item[0]):  # it may be a task in the old style
                return self._is_pure_call(item[0], item[1:], {})
            return self._are_inert(item)
        if id(item) not in self._verdicts:
            self._verdicts[id(item)] = False, item  # should it hold itself
            self._verdicts[id(item)] = self._judge(item), item
        return self._verdicts[id(item)][0]

    def _are_inert(self, items: Iterable[Any]) -> bool:
        return _INERT.issuperset(map(type, items)) or all(map(self.is_inert, items))

    def _is_pure_call(self, function: Any, given: tuple[Any, ...], named: dict[str, Any]) -> bool:
        if type(function) is types.FunctionType:
            if function.__name__ in _STORES and module_of(function) == "dask.array.core":
                return self.is_inert(given[0])  # the rest say where to, as the writers have checked
        elif type(function) is functools.partial:
            named = function.keywords | named
            return self._is_pure_call(function.func, (*function.args, *given), named)
        elif (most := _most_inputs(function)) is not None:
            return len(given) <= most and self._are_inert(given) and self._are_plain(named)
        return self.is_inert(function) and self._are_inert(given) and self._are_plain(named)

    def _are_plain(self, named: dict[Any, Any]) -> bool:
        return not named or (
            all(named[name] is None for name in _WRITES.intersection(named))
            and self._are_inert(named.values())
        )

    def _judge(self, item: Any) -> bool:
        kind = type(item)
        if kind is dict:
            return self._are_plain(item)
        if isinstance(item, NestedContainer):
            return self._are_inert(item.args)
        if kind is DataNode:
            return self.is_inert(item.value)
        if kind is np.ndarray:
            return not item.dtype.hasobject
        if isinstance(item, np.dtype | np.generic | enum.Enum):
            return True
        if isinstance(item, type):
            return issubclass(item, np.generic) or item in ATOMS or item in _CONTAINERS
        if callable(item):
            return self._is_pure_function(item)
        if kind.__module__.startswith("pandas") and kind.__name__.endswith("Index"):
            return True
        return bool(_SETTINGS.match(kind.__module__)) and self._are_inert(_attributes(item))

    def _is_pure_function(self, function: Any) -> bool:
        """Whatever it is called with. So a ufunc is not, unless the call is seen."""
        kind = type(function)
        if kind is functools.partial:
            parts = function.func, *function.args
            return self._are_inert(parts) and self._are_plain(function.keywords)
        if kind.__name__ == "Compose" and kind.__module__.endswith("toolz.functoolz"):
            return self._are_inert([function.first, *function.funcs])
        if (kind.__module__, kind.__name__) == ("dask.array.wrap", "_BroadcastTrick"):
            return self._are_inert(_attributes(function))
        if kind is methodcaller:
            return function.method in _METHODS
        name, module = str(getattr(function, "__name__", "")), module_of(function)
        if module.partition(".")[0] == "numpy" and kind is not np.ufunc:
            return _most_inputs(function) is not None and name not in ("clip", "round", "around")
        if not (_OWN_CALLS.fullmatch(f"{module}.{name}") and is_known(function)):
            return False
        if kind is not types.FunctionType:
            return kind is types.BuiltinFunctionType or module.startswith("numbagg.")
        cells = [cell.cell_contents for cell in function.__closure__ or ()]
        closed = [value for value in cells if type(value) is not types.ModuleType]
        return not _READS.fullmatch(name) and self._are_inert(closed)


def _most_inputs(function: Any) -> int | None:
    """For a listed function of NumPy's: how many arguments it takes by place, and only reads."""
    if type(function) is np.ufunc:
        return function.nin if any("O" not in types for types in function.types) else None
    if function is np.lib.stride_tricks.sliding_window_view:
        return 3
    name = getattr(function, "__name__", None)
    if type(name) is not str or vars(np).get(name) is not function or not _NUMPY.fullmatch(name):
        return None
    return 3 if name in _THREE_INPUTS else 2


def _attributes(item: Any) -> list[Any]:
    names = getattr(type(item), "__slots__", None) or getattr(item, "__dict__", ())
    return [getattr(item, name, None) for name in names]
