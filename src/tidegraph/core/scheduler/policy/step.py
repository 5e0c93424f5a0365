"""Policy's main ways in: learning from workers' reports, and its turn at the end of a step."""

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.policy import chores
from tidegraph.core.scheduler.policy.assigning import balance, blocks, crews, interrupting, seats
from tidegraph.core.scheduler.policy.capacity import limits, load_control, room
from tidegraph.core.scheduler.policy.copies import (
    cuts,
    draining,
    early_copies,
    generations,
    replication,
    summaries,
)
from tidegraph.core.scheduler.policy.health import isolating, lateness, links, speeds
from tidegraph.core.scheduler.policy.placement import (
    affinity,
    environments,
    moving,
    profile,
    retention,
    windows,
)
from tidegraph.core.scheduler.policy.sharing import cores, fairness, lines, reserving
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import LOOKS_PER_STEP, SIZING_SECONDS
from tidegraph.protocol.control import Pong


def observe(s: Cluster, g: Graph, results: Results) -> None:
    profile.learn(s, g, results)
    if not g.profile.quick:
        blocks.note_followers(s, g, results.tasks)
    if g.needs:
        cores.bill(g, results)
    cuts.observe(s, g, results)
    early_copies.observe(s, g, results)


def observe_worker(s: Cluster, w: Worker, pong: Pong) -> None:
    windows.observe(s, w)
    if pong.links_tried or pong.unreached:
        links.observe(s, w, pong)
    if pong.fetched:
        moving.observe(s, w, pong)


def choose(s: Cluster, ticking: bool) -> None:
    if ticking:
        links.tick(s)
        speeds.tick(s)
        speeds.note_disks(s)
        lateness.note_pauses(s)
        isolating.reconsider(s)
        links.begin_rounds(s)
        environments.pace_drains(s)
    if s.pool.flows and s.now >= s.pool.flows_at and speeds.look(s):
        isolating.reconsider(s)
    if s.pool.emptying:
        isolating.remake_values(s)
    if s.pool.roster != s.roster:
        s.pool.roster = s.roster
        affinity.make_rings(s)
        windows.size(s)
    elif s.now >= s.pool.sized_at + SIZING_SECONDS:
        windows.size(s)
    if ticking:
        _tick(s)
    elif s.pool.chores:
        chores.go_on(s)
    if commands.take_filled(s):
        limits.relieve_at_once(s)
    if s.now >= s.pool.room_at:
        room.reconsider(s)
    while s.unblocked:
        balance.offer(s, s.unblocked.popitem()[1])
    for g in list(s.stirred.values()):
        del s.stirred[g.id]
        s.rouse(g)
        if g.running and g.failure is None:
            _take_news(s, g)
    if s.pool.exposed or s.pool.handing:
        draining.go_on(s)
    for _ in range(min(len(s.cutting), LOOKS_PER_STEP if s.pool.pace else 1)):
        cuts.look(s, s.cutting.pop(next(iter(s.cutting))))
    for g in lines.reconsider(s):
        balance.offer(s, g)
    last_assignment = s.last_assignment
    balance.dispatch(s)
    lines.after_dispatch(s, s.last_assignment > last_assignment)
    balance.even_out(s)
    if s.silent:
        interrupting.speculate(s)


def _take_news(s: Cluster, g: Graph) -> None:
    chores.note_news(s, g)
    fairness.settle(s, g)
    if g.fresh:
        affinity.queue_fresh(s, g)
    if g.copies.exposed:
        replication.place_exposed(s, g)
    if g.cuts.summaries:
        summaries.trim(s, g)
    if g.submit.persist:
        early_copies.on_news(s, g)
        generations.reconsider(s, g)
    if g.queues.retained and not g.tally.outputs_left:
        retention.trim(s, g)


def _tick(s: Cluster) -> None:
    lines.tick(s)
    moving.tick(s)
    lateness.reconsider(s)
    crews.tick(s)
    seats.tick(s)
    fairness.bill_running(s)
    fairness.find_starved(s)
    fairness.count_newcomers(s)
    load_control.reconsider(s)
    reserving.tick(s)
    cores.tick(s)
    interrupting.preempt(s)
    limits.enforce(s)
    generations.end_rounds(s)
    draining.begin_round(s)
    chores.begin_round(s)
