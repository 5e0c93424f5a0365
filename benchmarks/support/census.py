"""What the workers' machines say of themselves, so that no engine is taken on trust.

Each sends its running totals twice a second, as a datagram. So one that is lost costs nothing, and
a machine that is destroyed takes with it only its last half second.
"""

import json
import select
import socket
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from multiprocessing.synchronize import Event
from typing import Any, NamedTuple

import numpy as np

from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row

PERIOD = 0.5
_SILENCE = 10.0  # a machine that is unheard for longer was destroyed or cut off


class Sample(NamedTuple):
    time: float
    sent: int  # bytes
    memory: int
    runs: int  # that tasks have added to their trace
    live: int  # whether the worker's process exists
    # Processor seconds so far:
    worker: float = 0  # in the worker's own process
    executors: float = 0  # in its descendants
    elsewhere: float = 0  # in other processes, such as a tunnel's, and in interrupts
    stolen: float = 0  # by the machine's host
    idle: float = 0


_USES = Sample._fields[5:]


@contextmanager
def census(port: int | None, row: Row) -> Iterator[None]:
    """Add to ``row`` what the machines did from its ``began`` to the end of the block."""
    if port is None:
        yield
        return
    stop = SPAWN.Event()
    with Child(_listen, port, stop) as child:
        child.receive()
        time.sleep(3 * PERIOD)
        try:
            yield
        finally:
            ended = time.time()
            time.sleep(3 * PERIOD)
            stop.set()
            if (heard := child.receive(60)) and "began" in row:
                row |= summarise(heard, row["began"], row.get("ended", ended))


def _listen(port: int, stop: Event) -> Iterator[dict[str, list[Sample]]]:
    heard = defaultdict(list)
    with socket.socket(type=socket.SOCK_DGRAM) as inlet:
        inlet.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        inlet.bind(("", port))
        yield {}
        while not stop.is_set():
            if select.select([inlet], [], [], PERIOD)[0]:
                data, (host, their_port) = inlet.recvfrom(256)
                heard[f"{host}:{their_port}"].append(Sample(time.time(), *json.loads(data)))
    yield heard


def summarise(heard: dict[str, list[Sample]], began: float, ended: float) -> Row:
    moments = np.arange(began, ended, PERIOD)
    live, runs, memory = np.zeros((3, len(moments)))
    spent = np.zeros(len(_USES))
    silences: dict[str, list[list[float]]] = defaultdict(list)
    for machine, samples in heard.items():
        at, _, held, ran, alive, *uses = np.array(samples).T
        spent += [np.diff(np.interp([began, ended], at, use))[0] for use in uses]
        there: Any = np.interp(moments, at, alive)
        for last, following in pairwise([began, *at, ended]):
            if following - last > _SILENCE:
                silences[machine.rpartition(":")[0]].append([round(last, 1), round(following, 1)])
                there[(moments > last) & (moments < following)] = 0
        live += there
        runs += np.interp(moments, at, ran - ran[0])
        memory += np.interp(moments, at, held) * there
    each = heard.values()
    return {
        "machines_heard": len(heard),
        "sent_bytes": sum(samples[-1].sent - samples[0].sent for samples in each),
        "peak_bytes": round(memory.max()),
        "peak_bytes_of_one_machine": max(s.memory for samples in each for s in samples),
        "runs": sum(samples[-1].runs - samples[0].runs for samples in each),
        "live_machines": float(live.mean()),
        "machine_seconds": dict(zip(_USES, (spent / len(heard)).round(2).tolist(), strict=True)),
        "silences": dict(silences),
        "census": {"live": live[::2].round().tolist(), "runs": runs[::2].round().tolist()},
    }
