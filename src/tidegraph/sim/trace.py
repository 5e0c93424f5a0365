"""The story of a run, for a person: what each core heard and decided, and each fault."""

from collections import deque
from typing import Any

import msgspec

from tidegraph.protocol import control, worker_io
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import split_graph_id
from tidegraph.sim.cluster.scheduler import Scheduler
from tidegraph.sim.cluster.worker import Worker
from tidegraph.sim.model.driver import Driver

_ROUTINE = (control.Ping, control.Pong, io.WakeAt, worker_io.ExtendLease)
_LONGEST_LIST = 24


class Trace:
    """An observer that keeps the last ``length`` lines. Heartbeats and timers are left out."""

    def __init__(self, length: int | None = None) -> None:
        self.lines: deque[str] = deque(maxlen=length)
        self._now = 0.0

    def heard(self, driver: Driver, stimuli: list[Any]) -> None:
        self._add(driver, "<-", stimuli)

    def decided(self, driver: Driver, instructions: list[Any]) -> None:
        self._add(driver, "->", instructions)

    def happened(self, event: str) -> None:
        self.lines.append(f"{self._now:11.6f} *** {event}")

    def _add(self, driver: Driver, arrow: str, items: list[Any]) -> None:
        self._now = driver.timeline.now
        name = f"{driver.name}#{driver.id}" if isinstance(driver, Worker) else driver.name
        for item in items:
            party = ""
            if isinstance(driver, Scheduler) and isinstance(item, io.FromWorker | io.ToWorker):
                party = f"{driver.workers[item.worker].name}#{item.worker} "
            elif isinstance(item, io.FromClient | io.ToClient):
                party = f"client{item.client} "
            for message in getattr(item, "messages", [item]):
                if not isinstance(message, _ROUTINE):
                    self.lines.append(f"{self._now:11.6f} {name} {arrow} {party}{show(message)}")


def show(item: object, field: str = "") -> str:
    if isinstance(item, msgspec.Struct):
        fields = msgspec.structs.asdict(item)
        shown = [f"{k}={show(v, k)}" for k, v in fields.items() if v != [] and k != "fingerprints"]
        return f"{type(item).__name__}({' '.join(shown)})"
    if isinstance(item, list):
        more = ",..." if len(item) > _LONGEST_LIST else ""
        return f"[{','.join(map(show, item[:_LONGEST_LIST]))}{more}]"
    if isinstance(item, bytes):
        return f"<{len(item)} bytes>"
    if isinstance(item, int) and field in ("graph", "source"):
        return "{}.{}".format(*split_graph_id(item))
    return str(getattr(item, "name", item))
