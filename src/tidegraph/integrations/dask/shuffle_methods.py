"""Make Dask shuffle by tasks, whichever method is asked for, in a script and in a task alike.

Its shuffle on disk uses one machine's files, and appends to them in whatever order its threads
finish. Its peer-to-peer shuffle needs its own cluster's plugins. A sort is given the serial
divisions in both too: see ``frames.serial_names``.
"""

import inspect
from typing import Any, Final

from tidegraph.integrations.dask.frames.unknowns import unjudged
from tidegraph.integrations.dask.previews import previewing
from tidegraph.library_hooks import Hooks


def _default_method(original: Any) -> Any:
    method = original()
    return "tasks" if method in ("p2p", "disk") else method


def _specified_method(original: Any, method: Any) -> Any:
    return original(method) or "tasks"


def _shuffle_frame(original: Any, *arguments: Any, **keywords: Any) -> Any:
    """For "p2p", Dask would import its own cluster to check the columns."""
    call = inspect.signature(original).bind(*arguments, **keywords)
    if call.arguments.get("shuffle_method") == "p2p":
        call.arguments["shuffle_method"] = "tasks"
    return original(*call.args, **call.kwargs)


def _lower_merge(original: Any, merge: Any) -> Any:
    if merge.shuffle_method in ("p2p", "disk"):
        merge = merge.substitute_parameters({"shuffle_method": "tasks"})
    return original(merge)


def _lower_shuffle(original: Any, shuffle: Any) -> Any:
    if shuffle.method == "disk":  # which always keeps the index
        shuffle = shuffle.substitute_parameters({"method": "tasks", "ignore_index": False})
    elif shuffle.method == "p2p":
        shuffle = shuffle.substitute_parameters({"method": "tasks"})
    return original(shuffle)


def _calculate_divisions(original: Any, frame: Any, column: Any, *others: Any, **named: Any) -> Any:
    from tidegraph.integrations.dask.frames.serial_names import as_named_serially

    with unjudged(), previewing("choose divisions"):
        return original(frame, as_named_serially(column), *others, **named)


def _group_bag(original: Any, *arguments: Any, **keywords: Any) -> Any:
    """A bag's two methods give different groups, so the default is that of a serial run."""
    import dask.config  # which an executor may never need

    call = inspect.signature(original).bind(*arguments, **keywords)
    configured = dask.config.get("dataframe.shuffle.method", None)
    if call.arguments.get("shuffle") is None and configured in (None, "disk"):
        call.arguments["shuffle"] = "disk"
    return original(*call.args, **call.kwargs)


def _group_on_disk(
    original: Any, bag: Any, grouper: Any, npartitions: Any = None, blocksize: int = 2**20
) -> Any:
    from tidegraph.graph.rewrites import bags

    return bags.group_as_on_disk(original, bag, grouper, npartitions, blocksize)


hooks: Final = Hooks(
    {
        "dask.utils": {"get_default_shuffle_method": _default_method},
        "dask.dataframe.dask_expr._util": {"get_specified_shuffle": _specified_method},
        "dask.dataframe.dask_expr._collection": {"FrameBase.shuffle": _shuffle_frame},
        "dask.dataframe.dask_expr._merge": {"Merge._lower": _lower_merge},
        "dask.dataframe.dask_expr._shuffle": {
            "Shuffle._lower": _lower_shuffle,
            "_calculate_divisions": _calculate_divisions,
        },
        "dask.bag.core": {"Bag.groupby": _group_bag, "groupby_disk": _group_on_disk},
    }
)
