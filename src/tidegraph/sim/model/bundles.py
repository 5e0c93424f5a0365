"""An exchange's data: cutting bundles from splits, and putting a merge's part together."""

from tidegraph.protocol.control import Slice
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.model.plans import Bundle, Datum, Plan
from tidegraph.sim.model.store import Store
from tidegraph.sim.model.timeline import check


def cut(store: Store, plan: Plan, barrier: int, wanted: Slice) -> Bundle | None:
    """None if the store lacks one of the splits."""
    names = memoryview(wanted.splits).cast("q").tolist()
    if len(splits := store.serve(names)) < len(names):
        return None
    places, parts = memoryview(wanted.places).cast("i").tolist(), range(wanted.first, wanted.stop)
    tasks = [plan.inputs[barrier][place] for place in places]
    size = sum([plan.piece_size(barrier, split, part) for split in tasks for part in parts])
    bundle = Bundle(plan, barrier, 0, list(splits.values()), 0, size)
    bundle.parts, bundle.places = parts, places
    return bundle


def gather(merge: int, bundles: list[Datum]) -> Datum:
    """What the barrier would have returned, had it run on the splits that these came from."""
    plan, barrier = bundles[0].plan, bundles[0].task
    found: list[tuple[int, Datum]] = []
    for bundle in bundles:
        assert isinstance(bundle, Bundle)
        check(plan.exchanges[barrier][merge] in bundle.parts, "a bundle lacks the part of", merge)
        found += zip(bundle.places, bundle.inputs, strict=False)
    found.sort(key=lambda pair: pair[0])
    expected = [
        pair for pair in enumerate(plan.inputs[barrier]) if plan.sizes[pair[1]] != NONE_SIZE
    ]
    check([(place, x.task) for place, x in found] == expected, "the wrong splits for task", merge)
    splits = [split for _, split in found]
    content = plan.content(barrier, 0, [split.content for split in splits])
    return Datum(plan, barrier, 0, splits, content, plan.sizes[barrier])
