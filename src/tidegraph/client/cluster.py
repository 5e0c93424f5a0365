"""What all cluster objects have in common, under the names that Dask's have."""

import abc
import contextlib
import importlib
import math
import weakref
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Self

from dask.utils import parse_bytes, parse_timedelta

from tidegraph import unsupported
from tidegraph.client import current
from tidegraph.client.connection import Connection
from tidegraph.client.display import ShownCluster
from tidegraph.client.fleet import Fleet
from tidegraph.client.supervisor import Supervisor, close_unasked


class JobSize(NamedTuple):
    """What one job brings. A ``LocalCluster``'s jobs are single workers."""

    workers: int
    cores: int
    memory: int


class Cluster(ShownCluster, abc.ABC):
    """A scheduler, and workers whose number can be set or left to follow the queue."""

    cluster_file: Path
    _size: JobSize
    _most_jobs: int  # unless ``adapt`` is told

    def __init__(self) -> None:
        self._client: Any = None
        self._supervisor = Supervisor()
        self._close = weakref.finalize(self, close_unasked, self._supervisor)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            raise unsupported.missing(self, name)

    @property
    def dashboard_link(self) -> str:
        """See ``Client.dashboard_link``."""
        with contextlib.closing(Connection(self.cluster_file)) as connection:
            return connection.dashboard_link()

    def get_client(self) -> Any:
        """The newest open client if it is this cluster's, or else one that closes with it."""
        with contextlib.suppress(ValueError):
            if (client := current.get_client()).cluster is self:
                return client
        if self._client is None or self._client._connection.closed:
            # By name and only now, since that module imports this: a client can make a cluster.
            self._client = importlib.import_module("tidegraph.client.client").Client(self)
        return self._client

    def scale(
        self,
        n: int | None = None,
        jobs: int | None = None,
        memory: int | str | None = None,
        cores: int | None = None,
    ) -> None:
        """Have enough jobs for ``n`` workers, or for so much else, and stop adapting.

        Workers that are no longer wanted are drained, so they hand over what they hold.
        """
        if not (counts := self._jobs_for("", n, jobs, cores, memory)):
            raise TypeError("scale needs a number of workers, jobs or cores, or some memory")
        self._scale(math.ceil(max(counts)))

    def adapt(
        self,
        minimum: int | None = None,
        maximum: float | None = None,
        *,
        minimum_jobs: int | None = None,
        maximum_jobs: int | None = None,
        minimum_cores: int | None = None,
        maximum_cores: int | None = None,
        minimum_memory: int | str | None = None,
        maximum_memory: int | str | None = None,
        target_duration: float | str | None = None,
        interval: float | str | None = None,
        wait_count: int | None = None,
    ) -> None:
        """From now on, have as many workers as could be used, within these limits.

        Args:
            minimum: workers to keep with nothing to do; by default none.
            maximum: the most workers; by default those of ten jobs, or this machine's cores.
            target_duration: ask for enough to finish the known work in about this long.
            interval: how often to look, in seconds or like ``"10s"``.
            wait_count: for how many intervals, or else seconds, a worker must have been surplus.
        """
        lows = self._jobs_for("minimum", minimum, minimum_jobs, minimum_cores, minimum_memory)
        highs = self._jobs_for("maximum", maximum, maximum_jobs, maximum_cores, maximum_memory)
        least = math.ceil(max(lows, default=0))
        if (high := min(highs, default=max(least, self._most_jobs))) < max(lows, default=0):
            raise ValueError("adapt's minimum is more than its maximum")
        most = max(least, high > 0, int(min(high, 1 << 30)))  # a part of a job takes all of one
        target, poll = _seconds("target_duration", target_duration), _seconds("interval", interval)
        if wait_count is not None and wait_count < 0:
            raise ValueError("wait_count must not be negative")
        fleet = self._fleet_to_adapt()
        fleet.demand.gauge.target_seconds = target or fleet.demand.gauge.target_seconds
        fleet.poll_seconds = poll or fleet.poll_seconds
        if wait_count is not None:
            fleet.demand.idle_seconds = wait_count * (poll or 1.0)
        fleet.resize(least, most, at_once=True)

    @abc.abstractmethod
    def wait_for_workers(self, n_workers: int, timeout: float | str | None = None) -> None:
        """Return once so many have joined, or raise ``TimeoutError``."""

    def close(self, timeout: float | None = None, *, force: bool = False) -> None:
        """First cancel the jobs of this process's clients, and wait as ``Client.close`` does."""
        try:
            if self._client is not None:
                self._client.close(timeout, force=force)
        finally:
            if self._close.detach():
                self._supervisor.close(force, math.inf if timeout is None else timeout)

    @abc.abstractmethod
    def _scale(self, jobs: int) -> None: ...

    @abc.abstractmethod
    def _fleet_to_adapt(self) -> Fleet: ...

    def _jobs_for(
        self,
        bound: str,
        workers: float | None,
        jobs: int | None,
        cores: int | None,
        memory: int | str | None,
    ) -> list[float]:
        size, counts = self._size, []
        for name, amount, each in [
            ("", workers, size.workers),
            ("jobs", jobs, 1),
            ("cores", cores, size.cores),
            ("memory", parse_bytes(memory) if isinstance(memory, str) else memory, size.memory),
        ]:
            if amount is not None:
                if isinstance(amount, str) or not amount >= 0:
                    named = f"{bound}_{name}".strip("_") or "n"
                    raise ValueError(f"{named} must be 0 or more, and not {amount!r}")
                counts.append(amount / each)
        return counts


def _seconds(name: str, given: float | str | None) -> float | None:
    try:
        if given is None or (seconds := parse_timedelta(given)) > 0:
            return None if given is None else float(seconds)
    except (KeyError, IndexError, ValueError):
        pass
    raise ValueError(f"{name} must be a time such as 5 or '30s', and not {given!r}")
