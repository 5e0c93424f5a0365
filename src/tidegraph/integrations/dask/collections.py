"""Turn Dask collections into one graph, and its results back into the caller's arguments.

Dask optimises collections of one kind together, and then returns the results grouped by kind:
``dask.compute(array, delayed, array)`` can swap its last two, on any scheduler. Collections that
are already grouped come back as they went in, so they are grouped here and put back in order
afterwards. While a client is open, ``dask.compute`` and ``dask.persist`` unpack this way too.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, Final

import dask.base
from dask._collections import new_collection
from dask._expr import Expr, FinalizeCompute
from dask.core import flatten
from dask.delayed import Delayed

from tidegraph.integrations.dask.frames.unknowns import unjudged
from tidegraph.library_hooks import Hooks
from tidegraph.values import arrow_tokens

_unpack_as_found: Final[Callable[..., Any]] = dask.base.unpack_collections


def _unpack_by_kind(
    unpack: Any, /, *arguments: Any, **options: Any
) -> tuple[list[Any], Callable[..., Any]]:
    """Like Dask's ``unpack_collections``, but with collections of one kind next to each other."""
    found, repack = unpack(*arguments, **options)
    kinds = [_optimizer(collection) for collection in found]
    order = sorted(range(len(found)), key=lambda index: kinds.index(kinds[index]))
    return [found[index] for index in order], partial(_repack_in_order, repack, order)


def _repack_in_order(repack: Callable[..., Any], order: list[int], results: Sequence[Any]) -> Any:
    by_place = dict(zip(order, results, strict=True))
    return repack([by_place[place] for place in range(len(order))])


_hooks: Final = Hooks({"dask.base": {"unpack_collections": _unpack_by_kind}}, everywhere=False)


def keep_argument_order(wanted: bool) -> None:
    _hooks.activate(wanted)


class Arguments:
    """The collections found among some arguments, however deeply nested."""

    def __init__(self, arguments: Sequence[Any], optimize: bool) -> None:
        self._collections, self._repack = _unpack_by_kind(_unpack_as_found, *arguments)
        self._optimize = optimize

    def graph(self) -> tuple[Any, list[Any]]:
        """An optimised graph, and the key of each collection's final value."""
        collections, self._collections = self._collections, []  # ``restore`` may be pickled
        if not collections:
            return {}, []
        expression = dask.base.collections_to_expr(collections, self._optimize)
        expression = FinalizeCompute(expression).optimize()  # type: ignore[no-untyped-call]
        return expression, list(flatten(expression.__dask_keys__()))  # type: ignore[no-untyped-call]

    def persist(self, keep: Callable[..., Any]) -> tuple[Any, ...]:
        """Rebuild the arguments on the handles that ``keep(graph, keys)`` returns."""
        # Optimising a dataframe can change its partitions, which its rebuilder must know.
        if not (frames := self._frames_optimized()):
            return self.restore(self._persisted(keep, frames))
        from tidegraph.integrations.dask.frames import (  # which need pandas
            serial_names,
            unknown_divisions,
        )

        doubts = {place: unknown_divisions.kept_doubt(x) for place, x in frames.items()}
        with unjudged():
            persisted = self._persisted(keep, frames)
        for place, optimized in frames.items():
            given, kept = self._collections[place].expr, persisted[place].expr
            serial_names.note_persisted(given, optimized, kept)
            unknown_divisions.note(kept, doubts[place])
        return self.restore(persisted)

    def _persisted(self, keep: Callable[..., Any], frames: dict[int, Any]) -> Any:
        collections = list(self._collections)
        for place, collection in enumerate(collections):
            if place in frames:
                collections[place] = new_collection(frames[place].fuse())  # type: ignore[no-untyped-call]
            elif _is_expression(collection):
                collections[place] = collection.optimize()

        def keep_with_tokens(*arguments: Any) -> Any:
            with arrow_tokens.keeping(bool(frames)):
                return keep(*arguments)

        return dask.base.persist(  # type: ignore[no-untyped-call]
            *collections, traverse=False, optimize_graph=self._optimize, scheduler=keep_with_tokens
        )

    def _frames_optimized(self) -> dict[int, Any]:
        """Their expressions by place, as ``dask.persist`` would have them: together, not fused."""
        frames = {place: c for place, c in enumerate(self._collections) if is_frame(c)}
        if not frames:
            return {}
        together = dask.base.collections_to_expr(list(frames.values()), self._optimize)
        return dict(zip(frames, together.optimize().operands, strict=True))

    def restore(self, results: Sequence[Any]) -> tuple[Any, ...]:
        """The arguments, with each collection replaced by its result."""
        return tuple(self._repack(results))

    def restore_one(self, results: Sequence[Any]) -> Any:
        return self.restore(results)[0]


def _is_expression(collection: Any) -> bool:
    # A Delayed has every attribute.
    return not isinstance(collection, Delayed) and isinstance(
        getattr(collection, "expr", None), Expr
    )


def is_frame(collection: Any) -> bool:
    return _is_expression(collection) and "dask.dataframe" in type(collection.expr).__module__


def _optimizer(collection: Any) -> object:
    return None if _is_expression(collection) else getattr(collection, "__dask_optimize__", None)
