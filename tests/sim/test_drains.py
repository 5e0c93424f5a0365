"""Pools drain again and again. No irreplaceable value is lost that some place could have taken.

A value that is lost is made again, and comes out differently. So it is enough to count the runs.
"""

import os
from random import Random

import pytest
from msgspec.structs import replace

from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan

MB = 1 << 20
REFUGE, GRACE = 100 * MB, 30.0
SEEDS = range(*map(int, os.environ.get("DRAIN_SEEDS", "0:40").split(":")))


class Lab:
    def __init__(self, seed=0, **settings):
        settings = io.SchedulerSettings(**{"refuge": REFUGE, "durable": True} | settings)
        self.world = World(Conditions(scheduler=settings, audit_stride=20), seed)
        self.client, self.jobs, self.machines = self.world.add_client(), [], 0
        self.storage = self.world.scheduler.storage
        self.storage.spares_refuge = True

    @property
    def core(self):
        return self.world.scheduler.core

    def add(self, count, **machine):
        names = [f"w{self.machines + n}" for n in range(count)]
        self.machines += count
        workers = [self.world.add_worker(Machine(name, name, **machine)) for name in names]
        self.world.run_for(3.0)
        return workers

    def keep(self, count, size, random=True):
        shape = [[]] * count, [0.01] * count, [size] * count, [0] * count
        plan = Plan(f"kept{len(self.world.jobs)}", *shape, persist=True)
        plan.random = set(range(count)) if random else set()
        self.jobs.append(job := self.client.submit(plan))
        self.world.run_for(3.0)
        assert self.core.graphs[job.graph].reported
        return job

    def publish(self, job):
        plan = Plan("dataset", [[]], [0.001], [8], [0], keep_seconds=1e6)
        plan.publishes = {job.plan: sorted(job.plan.outputs)}
        self.client.submit(plan)
        self.world.run_for(3.0)

    def drain(self, workers, gap=0.0):
        for worker in workers:
            worker.drain(GRACE)
            self.world.run_for(gap)

    def replace_pool(self, count=2):
        self.drain(self.world.living_workers())
        self.world.run_for(GRACE + 3)
        self.add(count)

    def change_storage(self, **settings):
        """A restart with another folder."""
        for packs in self.storage.graphs.values():
            for pack in packs.keys() - getattr(self.storage, "sheltered", set()):
                del packs[pack]
        self.core.settings = replace(self.core.settings, **settings)
        self.world.scheduler.restart()
        self.world.scheduler.thaw()
        self.world.run_for(40.0)

    def assert_all_is_kept(self):
        self.world.run_for(60.0)
        for job in self.jobs:
            g = self.core.graphs[job.graph]
            assert set(job.starts) == {1} and not (g.tally.outputs_left or g.lending.dropped)


@pytest.mark.parametrize("seed", SEEDS)
def test_nothing_that_fits_somewhere_is_lost(seed):
    rng = Random(seed)
    lab = Lab(seed, storage=rng.random() < 0.5, checkpoint_seconds=rng.choice((0.5, 0.5, 0.0)))
    pool, room = lab.add(rng.randint(1, 3)), REFUGE
    for _ in range(rng.randint(2, 4)):
        if lab.jobs and rng.random() < 0.3:
            lab.client.close(job := lab.jobs.pop(rng.randrange(len(lab.jobs))))
            room += sum(job.plan.sizes)
        for _ in range(rng.randint(1, 3)):
            count = rng.choice((1, 3, 10))
            size = int(room * rng.uniform(0.2, 0.7)) // count
            lab.keep(count, size)
            room -= count * size
        if rng.random() < 0.2:
            lab.change_storage(storage=rng.random() < 0.7)
        machine = rng.choice(({}, {"memory_limit": MB}, {"memory_limit": 8 * MB, "disk": 0}))
        staying = lab.add(rng.choice((0, 0, 1, 2)), **machine)
        trouble = rng.choice(("", "failing", "hung")) if lab.core.settings.storage else ""
        lab.storage.failing, lab.storage.slowness = trouble == "failing", 99.0 * (trouble == "hung")
        lab.drain(pool, gap=rng.choice((0.0, 0.01, 1.0)))
        lab.world.run_for(GRACE + 3)
        lab.storage.failing, lab.storage.slowness = False, 0.0
        pool = lab.add(rng.randint(1, 3))
        lab.drain(staying)
        lab.assert_all_is_kept()


def test_a_second_drain_saves_only_what_is_new():
    lab = Lab()
    lab.add(2)
    lab.keep(6, 10 * MB)
    lab.replace_pool()
    before = set(lab.core.graphs[lab.jobs[0].graph].copies.packs)
    lab.keep(3, 10 * MB)
    lab.replace_pool()
    lab.assert_all_is_kept()
    assert lab.core.graphs[lab.jobs[0].graph].copies.packs == before


def test_a_damaged_pack_in_the_refuge_is_written_again():
    lab = Lab()
    lab.add(2)
    job = lab.keep(6, 10 * MB)
    lab.replace_pool()
    lab.storage.graphs[job.graph].clear()
    lab.replace_pool()
    lab.assert_all_is_kept()
    assert lab.core.sheltered_bytes == 60 * MB


def test_work_that_could_be_redone_gives_up_its_room():
    lab = Lab()
    lab.add(2)
    shape = [[]] * 4 + [[0, 1, 2, 3]], [0.01] * 4 + [1e4], [12 * MB] * 4 + [8], [0] * 4 + [1]
    lab.client.submit(Plan("running", *shape))
    lab.world.run_for(3.0)
    lab.replace_pool()
    assert lab.core.sheltered_bytes == 48 * MB
    lab.keep(9, 10 * MB)
    lab.replace_pool()
    lab.assert_all_is_kept()


def test_a_pack_does_not_keep_its_room_for_a_few_values():
    lab = Lab()
    lab.add(1)
    job = lab.keep(60, MB)
    lab.replace_pool(1)
    plan = Plan("dataset", [[]], [0.001], [8], [0], publishes={job.plan: [0, 1]}, keep_seconds=1e6)
    lab.client.submit(plan)
    lab.world.run_for(3.0)
    lab.client.retire(job)
    lab.keep(9, 10 * MB)
    lab.replace_pool(1)
    lab.assert_all_is_kept()


@pytest.mark.parametrize("storage", [False, True])
@pytest.mark.parametrize("gap", [0.0, 0.05])
@pytest.mark.parametrize("first_to_die", [0, 1])
def test_both_holders_drain_and_one_dies_before_it_has_saved(storage, gap, first_to_die):
    lab = Lab(storage=storage, refuge=1000 * MB)
    pool = lab.add(2)
    lab.keep(8, 100 * MB)
    lab.world.run_for(3.0)
    lab.drain(pool, gap)
    lab.world.run_for(0.01)
    pool[first_to_die].kill()
    lab.world.run_for(GRACE + 3)
    lab.add(1)
    lab.assert_all_is_kept()


@pytest.mark.parametrize("had_storage", [False, True])
def test_a_dataset_reaches_new_storage(had_storage):
    lab = Lab(storage=had_storage)
    lab.add(2)
    lab.publish(lab.keep(4, MB))
    lab.replace_pool()
    lab.change_storage(storage=True)
    for worker in lab.world.living_workers():
        worker.kill()
    lab.add(1)
    lab.assert_all_is_kept()
    assert not lab.core.sheltered_bytes


def test_values_are_restored_where_there_is_room():
    lab = Lab(storage=True, checkpoint_seconds=0.0)
    (holder,) = lab.add(1)
    lab.publish(lab.keep(40, 2 * MB))
    small = lab.add(2, memory_limit=20 * MB, disk=0)
    lab.add(1)
    holder.kill()
    lab.assert_all_is_kept()
    assert not any(w.core.counters["became full"] for w in small)


def test_what_stands_beside_an_at_most_once_task_gives_way_to_kept_data():
    lab, fields = Lab(), 45
    lab.add(2, slots=2)
    inputs = [[]] * (fields + 2) + [list(range(fields + 2))]
    seconds, sizes = [0.01] * (fields + 1) + [1e5, 0.01], [8] + [2 * MB] * fields + [8, 8]
    plan = Plan("job", inputs, seconds, sizes, [0] * len(inputs), at_most_once={0})
    lab.client.submit(plan)
    lab.world.run_for(5.0)
    lab.replace_pool()
    assert lab.core.sheltered_bytes > 0.8 * REFUGE
    lab.keep(10, 3 * MB)
    lab.replace_pool()
    lab.assert_all_is_kept()
