"""Where Dask would lose ``at_most_once``: see ``kept_marks``.

A graph may be built before any client is open, so these act once ``tidegraph`` is imported,
which ``tidegraph_dask_plugin`` does at the first mark. That must not import Dask.
"""

from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hook, Hooks


def _optimizing(*arguments: Any, **keywords: Any) -> Any:
    from tidegraph.client.kept_marks import optimizing

    return optimizing(*arguments, **keywords)


def _applying(*arguments: Any, **keywords: Any) -> Any:
    from tidegraph.client.kept_marks import applying

    return applying(*arguments, **keywords)


_APPLIERS: Final = (
    *("map_partitions", "map_overlap", "from_map", "FrameBase.reduction"),
    *("DataFrame.apply", "DataFrame.map", "Series.apply", "Series.map", "Index.map"),
)
_BY_MODULE: Final[dict[str, dict[str, Hook]]] = {
    "dask.base": {"optimize": _optimizing},
    "dask.array.core": {"Array.to_delayed": _optimizing},
    "dask.bag.core": dict.fromkeys(
        ("Bag.to_delayed", "Bag.to_dataframe", "Item.to_delayed"), _optimizing
    ),
    "dask.dataframe.io.io": {"from_dask_array": _optimizing},
    "dask.dataframe.dask_expr._collection": dict.fromkeys(_APPLIERS, _applying),
    "dask.dataframe.dask_expr._groupby": dict.fromkeys(
        ("GroupBy.apply", "GroupBy.transform"), _applying
    ),
    "dask.dataframe.dask_expr._rolling": {"Rolling.apply": _applying},
}
hooks: Final = Hooks(_BY_MODULE, diverts=True)
