"""No task starts after its executor's lease has run out, wherever the executor was at the time.

Between taking a run and calling its function, an executor does several things that can take any
length of time. Each is held up in turn while the lease runs out, on a fresh executor and on one
that has just run another task of the batch.
"""

import asyncio
import sys
import time
import zipfile
from io import BytesIO
from pathlib import Path

import cloudpickle
import pytest

from tests.support.loops import on_loop, until
from tests.worker.rig import Bench
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.runtime.executor.journal import clock
from tidegraph.usercode.environment import Environment

_LARGE = 300_000  # travels as a blob, or in a segment
_GRACE = 0.15  # in which a task that was going to start does


@pytest.fixture(autouse=True)
def _by_value():
    cloudpickle.register_pickle_by_value(sys.modules[__name__])
    yield
    cloudpickle.unregister_pickle_by_value(sys.modules[__name__])


def wait_at(gate):
    while Path(gate, "shut").exists():
        with unrecorded():
            Path(gate, "reached").touch()
        time.sleep(0.002)


def start(folder, *_):
    with unrecorded():  # or the recorder would hold it, and hide that the task has started
        Path(folder, "started").touch()


def unpickle(gate, _padding):
    wait_at(gate)
    return start


class Slow:
    """Unpickling it waits at the gate, as a first import from a busy file server would."""

    def __init__(self, gate, size=0):
        self._arguments = gate, bytes(size)

    def __reduce__(self):
        return unpickle, self._arguments

    def __call__(self, *_):
        raise AssertionError("only what it is unpickled as is called")


def _archive():
    with zipfile.ZipFile(data := BytesIO(), "w") as archive:
        archive.writestr("shipped.py", "")
    return data.getvalue()


def _closure(folder):
    ballast = bytes(_LARGE)
    return lambda: start(folder, ballast)


# Each gives a graph whose last task is the one that must not start.
HOLD_UPS = {
    "an earlier task": lambda f: {"before": (wait_at, f), "write": (start, f, "before")},
    "decoding an input": lambda f: {"in": (Slow, f), "write": (start, f, "in")},
    "decoding a large input": lambda f: {"in": (Slow, f, _LARGE), "write": (start, f, "in")},
    "decoding one of two inputs": lambda f: {
        "in": (Slow, f, _LARGE),
        "other": (int,),
        "write": (start, f, "other", "in"),
    },
    "decoding its function": lambda f: {"write": (Slow(f), f)},
    "decoding a literal": lambda f: {"write": (start, f, Slow(f))},
    "decoding a large literal": lambda f: {"write": (start, f, Slow(f, _LARGE))},
    "pulling its function": lambda f: {"write": (_closure(f),)},
    "pulling a literal": lambda f: {"write": (start, f, bytes(_LARGE))},
    "pulling a literal of several pieces": lambda f: {"write": (start, f, bytes(3_000_000))},
    "pulling modules": lambda f: {"write": (start, f)},
}


@pytest.mark.parametrize("warm", [False, pytest.param(True, marks=pytest.mark.slow)])
@pytest.mark.parametrize("hold_up", HOLD_UPS)
@on_loop
async def test_a_lease_that_runs_out_during_any_wait_stops_the_task(hold_up, warm, tmp_path):
    async with Bench() as bench:
        dsk = HOLD_UPS[hold_up](str(tmp_path))
        options = {}
        if hold_up == "pulling modules":
            options = {"environment": Environment(modules="digest"), "archive": _archive()}
        graph = bench.load({"first": (int,), **dsk}, **options)
        held = []
        if hold_up.startswith("pulling"):
            deliver, bench._blobs.received = bench._blobs.received, held.append
        if warm and not options:
            await bench.run(graph, ["first"])
        if inputs := [key for key in dsk if key in ("in", "other")]:
            await bench.run(graph, inputs)
        keys = [key for key in dsk if key not in inputs]

        (tmp_path / "shut").touch()
        bench.start(graph, keys)
        await until(lambda: held or (tmp_path / "reached").exists())
        bench.slot.extend_lease(clock())
        (tmp_path / "shut").unlink()
        if held:
            bench._blobs.received = deliver
            deliver(held.pop())
        await asyncio.sleep(_GRACE)
        assert not (tmp_path / "started").exists()

        bench.slot.extend_lease(clock() + 3600)
        await bench.settled(len(keys))
        if graph.names["write"] in bench.reported("skipped"):
            await bench.run(graph, ["write"])
        assert (tmp_path / "started").exists() and not bench.raised()
