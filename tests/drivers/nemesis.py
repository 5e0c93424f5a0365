"""Faults for the virtual cluster. Each ends when its coroutine does."""

import asyncio
import os
import signal

from tests.support.virtual_network import DAMAGE
from tidegraph.protocol.jobs import Locate

_HANDSHAKE_WRITES = 3


async def damage(cluster, victim):
    for sock in cluster.net.connections(victim.host):
        for end in (sock, sock.peer):
            if end.writes >= _HANDSHAKE_WRITES and cluster.rng.random() < 0.6:
                end.doom = cluster.rng.choice(DAMAGE)


async def cut(cluster, victim):
    for sock in cluster.net.connections(victim.host):
        sock.cut()


async def silence(cluster, victim):
    for sock in cluster.net.connections(victim.host):
        sock.silence()


async def partition(cluster, victim, longest=5.0):
    routes = [(victim.host, "scheduler"), ("scheduler", victim.host)]
    routes = cluster.rng.sample(routes, cluster.rng.randint(1, 2))
    await _holding(cluster, cluster.net.blocked, routes, longest)


async def lag(cluster, victim):
    others = [process.host for process in [cluster.scheduler, *cluster.workers, *cluster.clients]]
    delays = {(victim.host, other): cluster.rng.choice([0.05, 0.6]) for other in others}
    cluster.net.distant.update(delays)
    await asyncio.sleep(cluster.rng.uniform(0, 10))
    cluster.net.distant.subtract(delays)


async def hide(cluster, victim):
    """Only the scheduler can reach it, so its values must be relayed."""
    others = [p.host for p in cluster.workers + cluster.clients if p is not victim]
    rules = cluster.rng.choice([cluster.net.blocked, cluster.net.firewalled])
    for host in others if rules is cluster.net.firewalled else []:
        for sock in cluster.net.connections(victim.host, host):
            sock.cut()
    await _holding(cluster, rules, [(host, victim.host) for host in others], 20)


async def firewall(cluster, victim):
    """It looks as like a death as anything can that is not one."""
    members = cluster.driver.members.workers.values()
    # A refusal is believed of a worker whose port has never answered.
    if not any(w._probe._joining for w in members):
        await cut(cluster, victim)
        routes = [(victim.host, "scheduler"), ("scheduler", victim.host)]
        await _holding(cluster, cluster.net.firewalled, routes, 2.0)


async def freeze(cluster, victim, longest=5.0):
    victim.frozen = True
    await asyncio.sleep(cluster.rng.uniform(0, longest))
    victim.thaw()


async def freeze_scheduler(cluster, _):
    await freeze(cluster, cluster.scheduler, 30)


async def long_freeze(cluster, victim):
    await freeze(cluster, victim, 30)


async def long_partition(cluster, victim):
    await partition(cluster, victim, 30)


async def announce_again(cluster, _):
    """The scheduler may announce outputs at any time, even to a client that is fetching them."""
    for _ in range(300):
        for process in cluster.clients:
            session = process.connection._session
            for remote in session.graphs.values() if session else ():
                if remote._announcement is not None and cluster.rng.random() < 0.5:
                    process.call(session.send, Locate(remote.graph))
        await asyncio.sleep(0.02)


async def noise(cluster, _):
    cluster.net.damage_rate = cluster.rng.choice([0.005, 0.05])
    await asyncio.sleep(cluster.rng.uniform(0, 5))
    cluster.net.damage_rate = 0.0


async def kill(cluster, victim):
    if victim in cluster.workers:
        cluster.kill(victim)
        await asyncio.sleep(cluster.rng.choice([0, 0.01, 2]))
        cluster.add_worker(cluster.rng.choice([None, victim.host]))
    elif victim in cluster.clients:
        cluster.kill(victim)
        cluster.add_client()


async def rot(cluster, _):
    """For a while, what workers spill is changed on their disks."""
    for _ in range(20):
        for process in cluster.workers:
            holdings = process.worker.holdings
            for place in holdings._store._disk.values() if holdings else ():
                if cluster.rng.random() < 0.1:
                    at = place.start + cluster.rng.randrange(place.size)
                    os.pwrite(place.file.fd, bytes([cluster.rng.randrange(256)]), at)
        await asyncio.sleep(0.25)


async def drain(cluster, victim):
    if victim in cluster.workers and victim.signals:
        victim.call(victim.signals[signal.SIGTERM])
        cluster.drained.append(victim)
        cluster.add_worker()


async def restart_scheduler(cluster, _):
    if not cluster.scheduler.dead:
        cluster.kill_scheduler()
        await asyncio.sleep(cluster.rng.choice([0, 1, 5]))
        cluster.start_scheduler()


async def _holding(cluster, rules, routes, longest):
    rules.update(routes)
    await asyncio.sleep(cluster.rng.uniform(0, longest))
    rules.difference_update(routes)


# A fault that is listed again is drawn more often.
HARMLESS = [damage, cut, silence, partition, lag, hide, firewall, freeze, freeze_scheduler]
"""Taken one at a time, these must cost no worker, client or graph."""
HARMLESS += [damage, announce_again]
REPEATABLE = [firewall, partition, silence, freeze]

HARMFUL = [long_freeze, long_partition, noise, kill, drain, rot, restart_scheduler]
HARMFUL += [noise, kill, kill]
