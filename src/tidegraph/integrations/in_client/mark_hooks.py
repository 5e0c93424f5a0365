"""Keep Dask from losing ``at_most_once``: see ``travelling_marks`` and ``kept_marks``.

A graph may be built before any client is open, so these act once ``tidegraph`` is imported,
which ``tidegraph_dask_plugin`` does at the first mark. That must not import Dask.
"""

import functools
from typing import Any, Final

from tidegraph.library_hooks import Hook, Hooks


def _watching(layer: Any) -> Any:
    """Every kind of layer, now or later. Each is a mapping, which gives up its tasks in one way."""
    if "__init_subclass__" not in vars(layer):
        layer.__init_subclass__ = classmethod(_watch)
        kinds = layer.__subclasses__()
        for kind in kinds:  # which grows
            kinds += kind.__subclasses__()
            _watch(kind)
    return layer


def _watch(kind: Any) -> None:
    original = kind.__getitem__

    @functools.wraps(original)
    def get(layer: Any, key: Any) -> Any:
        annotations = getattr(layer, "annotations", None)
        if not (annotations and (says := annotations.get("at_most_once"))):
            return original(layer, key)
        from tidegraph.integrations.dask.travelling_marks import leaving

        return leaving(says, key, original(layer, key))

    kind.__getitem__ = get


def _applying(*arguments: Any, **keywords: Any) -> Any:
    from tidegraph.integrations.in_client.kept_marks import applying

    return applying(*arguments, **keywords)


_APPLIERS: Final = (
    *("map_partitions", "map_overlap", "from_map", "FrameBase.reduction"),
    *("DataFrame.apply", "DataFrame.map", "Series.apply", "Series.map", "Index.map"),
    *("DataFrame.combine", "Series.combine", "DataFrame.sort_values", "Series.rename"),
)
_BY_MODULE: Final[dict[str, dict[str, Hook]]] = {
    "dask.highlevelgraph": {"Layer": _watching},
    "dask.dataframe.dask_expr._collection": dict.fromkeys(_APPLIERS, _applying),
    "dask.dataframe.dask_expr._groupby": dict.fromkeys(
        ("GroupBy.apply", "GroupBy.transform"), _applying
    ),
    "dask.dataframe.dask_expr._rolling": dict.fromkeys(("Rolling.apply", "Rolling.agg"), _applying),
    "dask.dataframe.tseries.resample": {"Resampler.agg": _applying},
    "dask.dataframe.groupby": {"Aggregation.__init__": _applying},
}
hooks: Final = Hooks(_BY_MODULE, diverts=True)
