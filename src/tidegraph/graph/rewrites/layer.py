"""The tasks of one exchange, whatever it carries."""

from collections.abc import Callable, Hashable, Iterable
from typing import Any, Final

from dask._task_spec import List, Task, TaskRef
from dask.base import clone_key
from dask.highlevelgraph import MaterializedLayer

from tidegraph.graph.exchange.pieces import barrier, take
from tidegraph.graph.exchange.pools import pool, share

Layer = dict[Any, Any]

PIECES_PER_TASK: Final = 4
"""Up to this many pieces for each of an exchange's tasks, an array's pieces stay tasks.

Those need no barrier, and a reader of a few outputs computes only the inputs that they need.
"""


class Barrier(Task):
    """Dask must not fuse it with a lone split or merge, or the compiler could not find it."""

    __slots__ = ()

    @property
    def block_fusion(self) -> bool:
        return True


class Exchanges(dict[Any, Any]):
    """An array's or a bag's layer. Frames are named after Dask's own: see ``serial_names``."""

    def __init__(self, pieces: int, dasks_own: Callable[[], Layer]) -> None:
        self.pieces, self.dasks_own = pieces, dasks_own

    def __reduce__(self) -> Any:
        return dict, (), None, None, iter(self.items())


class Clonable(MaterializedLayer):
    """Dask's ``clone`` and ``bind`` rename the references in tuples, but not in a ``Task``."""

    def clone(self, keys: set[Any], seed: Hashable, bind_to: Any = None) -> tuple[Any, bool]:
        from dask.graph_manipulation import chunks

        layer, is_bound = {}, False
        for key, task in self.items():
            if key not in keys:
                layer[key] = task
                continue
            new = clone_key(key, seed)
            names = {other: clone_key(other, seed) for other in task.dependencies if other in keys}
            layer[new] = task.substitute(names, key=new)
            if bind_to is not None and not names:
                layer[new], is_bound = Task(new, chunks.bind, layer[new], TaskRef(bind_to)), True
        return Clonable(layer), is_bound


def is_many_to_many(pieces: int, splits: int, merges: int) -> bool:
    return pieces > PIECES_PER_TASK * (splits + merges)


def add_exchange(
    layer: Layer,
    label: str,
    token: str,
    number: int,
    cut: Callable[..., Any],
    inputs: Iterable[tuple[Any, tuple[Any, ...]]],
    join: Callable[..., Any],
    outputs: Iterable[tuple[Any, int, tuple[Any, ...]]],
    *,
    pooled: bool = False,
) -> None:
    """Add an operation's exchange of this ``number``.

    Each input is a key or a list of keys, and the further arguments of ``cut``. Each output is a
    key, the part that it takes, and the further arguments of ``join``. If ``pooled``, one task
    holds all the pieces.
    """
    name, splits = f"{label}-split-{token}", []
    for place, (source, arguments) in enumerate(inputs):
        key = name, number, place
        given = List(*map(TaskRef, source)) if type(source) is list else TaskRef(source)
        layer[key] = Task(key, cut, given, *arguments)
        splits.append(TaskRef(key))
    gate = f"{label}-{'pool' if pooled else 'barrier'}-{token}", number
    layer[gate] = (
        Task(gate, pool, List(*splits)) if pooled else Barrier(gate, barrier, List(*splits))
    )
    select = share if pooled else take
    for output, part, arguments in outputs:
        layer[output] = Task(output, join, Task(None, select, TaskRef(gate), part), *arguments)
