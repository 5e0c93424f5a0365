"""The ways through Tidegraph that programs are sent. To test another, add an entry to ``PATHS``."""

import contextlib
import importlib
from collections.abc import Iterable
from typing import Any, NamedTuple

from tests.fuzz.templates import FAMILIES
from tidegraph import Client, LocalCluster


class Path(NamedTuple):
    cluster: dict[str, Any]  # options of ``LocalCluster``
    constants: dict[str, Any]  # in the client: thresholds that small programs would never reach
    families: Iterable[str] = FAMILIES.keys()  # those that it makes a difference to


EVERY_CONE = {
    "integrations.dask.layers.selection._FEWEST_TASKS": 0,
    "client.compile.cones._TURNS": 0,
    "client.compile.cones._NARROW_SHARE": 1 << 30,
}
PATHS = {
    "shared-memory": Path({}, {}),
    "sockets": Path({"share_memory": False}, {}),
    "small-exchanges": Path(
        {"share_memory": False},
        {
            "graph.rewrites.layer.PIECES_PER_TASK": 0,
            "graph.rewrites.rechunk._FEWEST_POOLS": 4,
            "graph.rewrites.spans._FEWEST_SPLITS": 3,
            "client.compile.exchanges._WORTH_SORTING": 2,
        },
        ["array", "xarray"],
    ),
    "layers": Path(
        {},
        {
            "integrations.dask.layers.selection._FEWEST_TASKS": 0,
            "integrations.dask.layers.tabulating._FEWEST_CHUNKS": 2,
            "integrations.in_client.building._FEWEST_COHORTS": 1,
            "graph.order.streaming._LONG_WALK": 0,
            "graph.order.streaming._HANDFUL": 2,
            "integrations.dask.layers.tables._FEWEST_ALIKE": 0,
            "integrations.dask.layers.tabulating._FEWEST_REPEATS": 2,
            "client.compile.recipe_writer._FIRST_CHUNK": 1,
            "client.compile.recipe_writer.FEWEST_ALIKE": 2,
            "client.compile.chain_writer.FEWEST_ALIKE": 2,
        },
        ["array", "xarray", "mixed"],
    ),
}
PATHS["cones"] = Path({}, PATHS["layers"].constants | EVERY_CONE, ["array", "xarray"])

_open = contextlib.ExitStack()


def enter(name: str) -> None:
    """Make this path Dask's scheduler, in a process that is used for nothing else."""
    path = PATHS[name]
    for constant, value in path.constants.items():
        module, _, attribute = f"tidegraph.{constant}".rpartition(".")
        variables = vars(importlib.import_module(module))
        assert attribute in variables, f"there is no {constant}"
        variables[attribute] = value
    cluster = _open.enter_context(LocalCluster(2, **path.cluster))
    _open.enter_context(Client(cluster, progress=False))


def leave() -> None:
    _open.close()
