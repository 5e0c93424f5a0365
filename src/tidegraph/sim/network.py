"""Transfers of values, to a worker or a client, and the ways in which they go wrong."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Final

from tidegraph.sim.plans import Datum

if TYPE_CHECKING:
    from tidegraph.sim.client import Client
    from tidegraph.sim.worker import Worker
    from tidegraph.sim.world import World

_RATE: Final = 2e9

Outcome = Callable[[dict[int, Datum] | None, bool], None]
"""Called with the values that arrived, or with None and whether the transfer timed out."""


class Network:
    def __init__(self, world: "World") -> None:
        self.cuts: list[tuple[str, str]] = []  # (fetcher, holder): no direct path, and no error
        self.corruption = 0.0  # the chance that a transfer fails its checksum
        self._world = world

    def fetch(
        self,
        fetcher: "Worker | Client",
        holder: "Worker",
        names: list[int],
        relay: bool,
        patience: float,
        outcome: Outcome,
    ) -> None:
        delay = self._world.latency()
        if relay:
            delay += sum(s.lag for s in (fetcher.up, fetcher.down, holder.up, holder.down))
        if delay >= patience:
            fetcher.after(patience, outcome, None, True)
        else:
            fetcher.after(
                delay, self._ask, fetcher, holder, names, relay, patience - delay, outcome
            )

    def _ask(
        self,
        fetcher: "Worker | Client",
        holder: "Worker",
        names: list[int],
        relay: bool,
        patience: float,
        outcome: Outcome,
    ) -> None:
        world = self._world
        if relay:
            streams = fetcher.up, fetcher.down, holder.up, holder.down
            silent = holder.scheduler.frozen or any(stream.holds for stream in streams)
            refused = holder.dismissed or not holder.scheduler.alive
        else:
            silent, refused = (fetcher.name, holder.name) in self.cuts, False
        if silent or holder.frozen or holder.stonewalling:
            fetcher.after(patience, outcome, None, True)
        elif refused or holder.refusing or not holder.alive:
            fetcher.after(world.latency(), outcome, None, False)
        else:
            values = holder.store.serve(names)
            seconds = world.latency() + sum([value.size for value in values.values()]) / _RATE
            corrupt = self.corruption and world.rng.random() < self.corruption
            fetcher.after(seconds, outcome, None if corrupt else values, False)
