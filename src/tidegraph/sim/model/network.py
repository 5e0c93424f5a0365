"""Transfers of values, to a worker or a client, and the ways in which they go wrong."""

from collections.abc import Callable
from typing import Final

from tidegraph.sim.model.environment import Environment
from tidegraph.sim.model.nodes import ClientNode, WorkerNode
from tidegraph.sim.model.plans import Datum
from tidegraph.sim.model.timeline import NEVER

_RATE: Final = 2e9

Outcome = Callable[[dict[int, Datum] | None, bool], None]
"""Called with the values that arrived, or with None and whether the transfer timed out."""


class Network:
    def __init__(self, world: Environment) -> None:
        self.cuts: list[tuple[str, str]] = []  # (fetcher, holder): no direct path, and no error
        self.corruption = 0.0  # the chance that a transfer fails its checksum
        self.timing_out_until = -NEVER  # a fetch that will never be answered lasts until then
        self._world = world

    def fetch(
        self,
        fetcher: WorkerNode | ClientNode,
        holder: WorkerNode,
        names: list[int],
        relay: bool,
        patience: float,
        outcome: Outcome,
        serve: Callable[[], dict[int, Datum]] | None = None,
    ) -> None:
        """``serve`` gives the holder's answer, if that is not just the values from its store."""
        world, streams = self._world, (fetcher.up, fetcher.down, holder.up, holder.down)

        def time_out(seconds: float) -> None:
            self.timing_out_until = max(self.timing_out_until, world.now + seconds)
            fetcher.after(seconds, outcome, None, True)

        def ask(patience: float) -> None:
            if relay:
                silent = holder.scheduler.frozen or any(stream.holds for stream in streams)
                refused = holder.dismissed or not holder.scheduler.alive
            else:
                silent, refused = (fetcher.name, holder.name) in self.cuts, False
            if silent or holder.frozen or holder.stonewalling:
                time_out(patience)
            elif refused or holder.refusing or not holder.alive:
                fetcher.after(world.latency(), outcome, None, False)
            else:
                values = serve() if serve else holder.store.serve(names)
                seconds = world.latency() + sum([value.size for value in values.values()]) / _RATE
                corrupt = self.corruption and world.rng.random() < self.corruption
                fetcher.after(seconds, outcome, None if corrupt else values, False)

        delay = world.latency() + (sum(stream.lag for stream in streams) if relay else 0)
        if delay >= patience:
            time_out(patience)
        else:
            fetcher.after(delay, ask, patience - delay)
