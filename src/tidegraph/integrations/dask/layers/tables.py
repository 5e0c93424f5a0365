"""A layer as columns: which chunks each task reads, and which of a few *forms* it takes.

Slices, the steps of a reduction and the like differ from chunk to chunk only in their keys. The
compiler reads the columns, and the tasks are made only if something else asks for them.
"""

import functools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, Final, NamedTuple

import numpy as np
from dask._task_spec import Alias, Task, convert_legacy_task
from numpy.typing import NDArray

from tidegraph.graph.collector import collector_paused
from tidegraph.graph.edges import Edges, Indexes
from tidegraph.integrations.dask.layers.column import Column
from tidegraph.integrations.dask.layers.grid import Axis, Cells

Layer = dict[Any, Any]

_FEWEST_ALIKE: Final = 4  # cells for each form, or else the tasks are quicker to compile singly


def crossed(columns: Iterable[Any], shape: Sequence[int]) -> Indexes:
    """The cell at each combination of these coordinates, one from each axis."""
    return np.asarray(np.ravel_multi_index(np.ix_(*columns), shape)).ravel()


class Form(NamedTuple):
    """As in a ``Grid``."""

    template: Any
    reads: list[Any]
    entries: tuple[()] = ()


@dataclass(eq=False)
class Table:
    cells: Cells
    sources: list[Cells]
    edges: Edges  # to the cells of the sources, which are numbered end to end
    forms: Indexes  # each cell's number in ``parts``
    parts: Sequence[Any]
    make: Callable[[Any, list[Any], Any], Any]  # Dask's task, from a key, its reads and its part
    is_alias: NDArray[np.bool_] | None = None  # by cell; the others all call one function
    listing: Indexes | None = None  # the cells that Dask has, in its order, if not just all
    literals: dict[Any, Any] = field(default_factory=dict)  # Dask's nodes, which tasks read

    def __len__(self) -> int:
        return len(self.cells)

    def __getitem__(self, cell: int) -> Any:
        key = self.cells[cell]
        return self._node(key, self.reads_of(key), cell)

    def take(self, cells: Indexes) -> Iterator[Any]:
        return map(self.__getitem__, cells.tolist())

    def reads_of(self, key: tuple[Any, ...]) -> list[Any]:
        cell = self.cells.cell_of(key)
        assert cell is not None
        return list(map(self._read.__getitem__, self.edges.of(cell)))

    def form_of(self, cell: int) -> Form:
        reads = [(Axis(place),) for place in range(self.edges.counts[cell])]
        return Form(self._node(self.cells[cell], reads, cell), reads)

    @property
    def template(self) -> Any:
        """That of a cell which calls the function, if any does."""
        return self.form_of(0 if self.is_alias is None else int(self.is_alias.argmin())).template

    @property
    def size(self) -> int:
        return len(self if self.listing is None else self.listing) + len(self.literals)

    def dasks_own(self) -> dict[Any, Any]:
        cells = np.arange(len(self)) if self.listing is None else self.listing
        keys, edges = list(self.cells.take(cells)), self.edges.of_each(cells)
        read = list(self._read.take(edges.inputs))
        reads = (read[start:end] for start, end in pairwise(edges.bounds.tolist()))
        tasks = map(self.make, keys, reads, map(self.parts.__getitem__, self.forms[cells].tolist()))
        return dict(zip(keys, tasks, strict=True)) | self.literals

    @functools.cached_property
    def _read(self) -> Column:
        return Column([], self.sources)

    def _node(self, key: Any, reads: list[Any], cell: int) -> Any:
        task = self.make(key, reads, self.parts[self.forms[cell]])
        if type(task) is Task or type(task) is Alias:
            return task.substitute(self.literals) if self.literals else task
        return convert_legacy_task(key, task, set(reads))


class Tables(Mapping[Any, Any]):
    """To Dask, the dict that it would have made for this layer."""

    def __init__(
        self, *tables: Table, listed: Any = None, dasks_own: Callable[[], Layer] | None = None
    ) -> None:
        """A layer that also has ``listed`` tasks must say how to make that dict."""
        self.tables, self.listed, self._dasks_own = tables, listed or {}, dasks_own

    @property
    def are_repetitive(self) -> bool:
        forms = sum(len(table.parts) for table in self.tables)
        return forms * _FEWEST_ALIKE <= sum(map(len, self.tables))

    @functools.cached_property
    def tasks(self) -> dict[Any, Any]:
        with collector_paused(building=True):
            parts = [self._dasks_own()] if self._dasks_own else map(Table.dasks_own, self.tables)
            return functools.reduce(dict.__ior__, parts)

    def __len__(self) -> int:
        return sum(table.size for table in self.tables) + len(self.listed)

    def __iter__(self) -> Iterator[Any]:
        return iter(self.tasks)

    def __getitem__(self, key: Any) -> Any:
        return self.tasks[key]

    def __reduce__(self) -> Any:
        return dict, (), None, None, iter(self.tasks.items())
