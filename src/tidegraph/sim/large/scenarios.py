"""Named scenarios at full size. ``dataclasses.replace`` makes smaller ones."""

from dataclasses import replace
from typing import Final

from tidegraph.sim.large.world import Scenario

_MB: Final = 1_000_000
_STENCIL: Final = Scenario(workers=800, tasks=1_440_000)
_WAVES: Final = replace(_STENCIL, fault="silence", waves=((0.5, 0.1), (0.7, 0.1)))
# All the values together are ten times the cluster's memory.
_HEAVY: Final = replace(_STENCIL, size=_MB, memory=180 * _MB)
_HEAVY_WAVES: Final = replace(_HEAVY, fault=_WAVES.fault, waves=_WAVES.waves)
_LOSSES: Final = replace(_HEAVY, waves=((0.4, 0.5), (0.7, 1.0)), replace_after=5.0)
_OUTPUTS: Final = Scenario("outputs", 200, seconds=0.2, size=40_000, workers=2)
_RANDOM: Final = Scenario("random", 200_000, width=833, seconds=1e-3, workers=6, memory=700 * _MB)
_NIGHT: Final = Scenario("tree8+stencil+shuffle+irregular", 1_200_000, users=60, workers=800)
_TREE: Final = Scenario("tree4", 6400, size=32 * _MB, partial_size=8 * _MB, workers=48)
# 50 GB, which is a third of the cluster's memory.
_RECHUNK: Final = Scenario(
    "rechunk", 6000, size=33 * _MB, workers=48, memory=3000 * _MB, link_rate=2e8
)
_RECHUNKS: Final = replace(_RECHUNK, shape="rechunks", tasks=18_000, give_up=30.0)
# 40 GB of daily maps, divided as 1/rank. A partial result is one map, and so is a chunk that Dask
# has fused with its sum. Real clients that start together have all submitted in 0.1 to 1 s.
_SIXTY: Final = replace(
    _RECHUNK, users=60, skew=1.0, arrivals=0.5, seconds=0.05, partial_size=2 * _MB, link_rate=1e8
)
# Slow links, and a tenth of the machines that reach only the scheduler, as is not yet known.
_WALLED: Final = Scenario(
    workers=200,
    memory=3000 * _MB,
    link_rate=6e7,
    badly_linked=0.1,
    size=50 * _MB,
    seconds=0.2,
    give_up=100.0,
)
_THOUSAND: Final = replace(_WALLED, workers=1000, start=20.0)
# The mixture of a real night, on machines of eight slots.
_MACHINES: Final = replace(
    _SIXTY,
    shape="anomaly+rechunk+tree4+overlap",
    tasks=150_000,
    workers=100,
    slots=8,
    memory=24_000 * _MB,
    size=16 * _MB,
    seconds=0.2,
    link_rate=4e8,
    give_up=30.0,
)

SCENARIOS: Final[dict[str, Scenario]] = {
    "stencil": _STENCIL,
    "waves": _WAVES,
    "waves-killed": replace(_WAVES, fault="kill"),
    "waves-drained": replace(_WAVES, fault="drain"),
    "heavy": _HEAVY,
    "heavy-waves": _HEAVY_WAVES,
    "heavy-random-waves": replace(_HEAVY_WAVES, shape="random"),
    "storage-calm": replace(_HEAVY, storage_rate=1e10),
    "storage-losses": replace(_LOSSES, storage_rate=1e10),
    "losses": _LOSSES,
    "outputs-calm": _OUTPUTS,
    "outputs-deaths": replace(_OUTPUTS, gap=4.0, replace_after=0.5),
    "random-calm": _RANDOM,
    "random-deaths": replace(_RANDOM, gap=5.0, replace_after=0.5),
    "night-calm": _NIGHT,
    "night": replace(_NIGHT, gap=5.0, replace_after=1.0),
    "tree4": _TREE,
    "tree8": replace(_TREE, shape="tree8"),
    # Each worker holds some 130 values that others are reading when half of them go.
    "storm": Scenario("random", 240_000, width=133, workers=300, waves=((0.5, 0.5),)),
    "bad-links": Scenario(tasks=400_000, badly_linked=0.1, start=20.0),
    "walled-rechunk": replace(_WALLED, shape="rechunk", tasks=4000),
    "walled-anomaly": replace(_WALLED, shape="anomaly", tasks=4600, partial_size=8 * _MB),
    "periodic": Scenario("periodic", 400_000),
    "irregular": Scenario("irregular", 400_000),
    "shuffle": Scenario("shuffle", 250_000, seconds=0.01, size=100_000, workers=100),
    "rechunk": _RECHUNK,
    "rechunk-wave": replace(_RECHUNK, waves=((0.9, 0.1),), replace_after=5.0),
    "rechunks": _RECHUNKS,
    "rechunks-deaths": replace(_RECHUNKS, gap=10.0, replace_after=5.0),
    # Remaking a dead worker's share of every exchange takes longer than the gap between deaths.
    "rechunks-storm": replace(_RECHUNKS, seconds=2.0, gap=10.0, replace_after=5.0, give_up=4.0),
    # Like 48 small machines that were measured, whose replacements took 5 s over their imports.
    "rechunks-imports": replace(
        _RECHUNKS,
        tasks=6000,
        size=50 * _MB,
        seconds=0.2,
        link_rate=6e7,
        gap=10.0,
        replace_after=2.0,
        imports=5.0,
    ),
    "anomaly": Scenario("anomaly", 40_000, size=32 * _MB, partial_size=8 * _MB, workers=48),
    "sixty-reductions": replace(_SIXTY, shape="tree4", tasks=1600, size=2 * _MB),
    "sixty-overlaps": replace(_SIXTY, shape="overlap", tasks=5200),
    "sixty-anomalies": replace(_SIXTY, shape="monthly", tasks=22_400, seconds=0.02),
    "machines": _MACHINES,
    "machines-sick": replace(_MACHINES, slow_links=1, pausing=1, gap=5.0, replace_after=2.0),
    "chain": Scenario("chain", 100_000, workers=200),
    # The three runs for a thousand real machines.
    "thousand-stencil": replace(
        _THOUSAND,
        tasks=2_000_000,
        size=1000,
        seconds=0.1,
        fault="silence",
        waves=((0.3, 0.1), (0.45, 0.1)),
    ),
    "thousand-anomaly": replace(_THOUSAND, shape="anomaly", tasks=23_000, partial_size=8 * _MB),
    "thousand-rechunk": replace(_THOUSAND, shape="rechunk", tasks=20_000),
}
