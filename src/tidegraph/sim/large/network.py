"""Machines, and fetches between them."""

import math
from collections.abc import Callable
from functools import partial

from tidegraph.sim.large.world import Pipe, SlowPipe, Trickle, Values, World, size_of

Outcome = Callable[[Values | None, bool], None]  # what arrived, and whether it timed out

# A real worker also asks the relay for small values, if it cannot connect at once.
_HEDGED_BYTES, _HEDGE_SECONDS = 32 << 10, 0.05


class Machine:
    def __init__(self, world: World, number: int = 0, badly_linked: bool = False) -> None:
        self.id = number
        self.slow: tuple[SlowPipe, SlowPipe] | None = None  # inward and outward
        self.trickles: dict[Outcome, Trickle] = {}
        self.sent = self.received = 0
        self.frozen_until = 0.0
        self.world = world
        self.badly_linked = badly_linked
        self.alive = True
        self.silent = False  # gone without closing its connections
        self.values: Values = {}  # in memory or on disk
        self.evicted: set[int] = set()
        self.peers: set[Machine] = set()  # that it has fetched from
        self.inward = Pipe(world.scenario.link_rate)
        self.outward = self.inward if world.scenario.one_core else Pipe(world.scenario.link_rate)
        most = world.scenario.first_disk_rate if number == 1 else math.inf
        self.disk = Pipe(min(most, world.scenario.disk_rate))

    def read(self, names: list[int]) -> tuple[Values, float]:
        """Those of the values that it has, and when they are ready to send."""
        found = {name: self.values[name] for name in names if name in self.values}
        if self.evicted and (spilled := self.evicted.intersection(found)):
            return found, self.disk.carry(self.world.now, sum(found[x][1] for x in spilled))
        return found, self.world.now

    def fetch(
        self,
        holder: "Machine",
        names: list[int],
        relay: bool,
        patience: float,
        then: Outcome,
        bundle: tuple[Values, float] | None = None,
    ) -> None:
        """A ``bundle`` has been read already, and is sent instead of values."""
        world, scenario, now = self.world, self.world.scenario, self.world.now
        values, ready = bundle or holder.read(names)
        size, delay = size_of(values), 2 * scenario.latency
        if not relay and (self.badly_linked or holder.badly_linked):
            if size <= _HEDGED_BYTES and not bundle:
                world.at(now + _HEDGE_SECONDS, self.fetch, holder, names, True, patience, then)
            else:
                world.at(now + patience, then, None, True)
            return
        if holder.frozen_until > now:
            if holder.frozen_until > now + patience:
                world.at(now + patience, then, None, True)
            else:
                again = holder, names, relay, patience, then, bundle
                world.at(holder.frozen_until, self.fetch, *again)
            return
        if size > _HEDGED_BYTES and (pipes := holder.slow or self.slow):
            arrive = partial(self._arrive, holder, values, relay, patience, then)
            self.trickles[then] = Trickle(holder.id, size, arrive)
            pipes[pipes is holder.slow].carry(self.trickles[then])
            return
        if not relay:
            holder.sent, self.received = holder.sent + size, self.received + size
            if scenario.meeting and holder not in self.peers:
                size += int(scenario.meeting * scenario.link_rate)
        end = max(ready, holder.outward.carry(now, size), self.inward.carry(now, size))
        end = max(end, now + size / scenario.connection_rate)
        if relay:
            end, delay = max(end, world.relay.carry(now, size)), 2 * delay
        elif holder not in self.peers:
            delay += scenario.handshake
        self.peers.add(holder)
        world.at(end + delay, self._arrive, holder, values, relay, patience, then)

    def _arrive(
        self, holder: "Machine", values: Values, relay: bool, patience: float, then: Outcome
    ) -> None:
        self.trickles.pop(then, None)
        if holder.alive:
            then(values, False)
            self.world.totals["fetches"] += 1
            self.world.totals["relayed"] += relay
        else:
            self.world.at(self.world.now + patience * holder.silent, then, None, holder.silent)
