"""Publish part of a persisted graph, let go of the graph, and have another user read it."""

from functools import partial
from random import Random

from tidegraph.sim.cluster.client import Client
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.plans import READER, Plan


def publish(world: World, rng: Random, client: Client, source: Plan, needed_until: float) -> None:
    if source not in client.persisted():
        return
    outputs = sorted(rng.sample(sorted(source.outputs), rng.randint(1, len(source.outputs))))
    plan = Plan(f"dataset of {source.name}", [[]], [0.001], [8], [0], publishes={source: outputs})
    plan.keep_seconds, plan.versions = rng.choice((2.0, 20.0)), source.versions
    client.submit(plan)
    let_go = rng.choice((client.close, client.retire))
    client.after(max(0.0, needed_until - world.now), let_go, world.jobs[source.name])
    client.sequels[plan] = partial(_read, world, plan)


def _read(world: World, dataset: Plan) -> None:
    ((source, outputs),) = dataset.publishes.items()
    sizes = [source.sizes[outputs[0]], 8]
    plan = Plan(f"reader of {source.name}", [[], [0]], [0.001, 0.1], sizes, [0, 0], lender=dataset)
    plan.imports[0], plan.versions = (source, outputs[0]), source.versions
    world.add_client(READER).submit(plan)
