"""A hostile analyst and a careless one. Each is a process with an analyst's own cluster file.

They do one thing after another, round and round, and record what came of each. Like the other
clients, they wait while the run's folder has a ``hold`` file, and exit when their input closes.
"""

import contextlib
import functools
import itertools
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from chaos import analyst, attacks, blunders, history, tasks
from chaos.history import Excused, Misbehaved
from tidegraph import Client, ClusterError, TaskError

Acts = dict[str, Callable[[], list[str]]]
"""Each gives what happened that should not have."""

MEMORY_LIMIT = 1_000_000_000  # of each worker
_SPREAD = 8  # copies of a task, so that several workers get one
_PAUSE = 0.5


def _spread(client: Client, function: Callable[..., Any], *arguments: object) -> list[str]:
    def run() -> Any:
        time.sleep(0.02)
        return function(*arguments)

    graph = {("x", number): (run,) for number in range(_SPREAD)}
    return sorted({harm for harms in client.get(graph, list(graph)) for harm in harms or ()})


def _is_stopped(client: Client, task: tuple[Any, ...], timeout: float | None = None) -> list[str]:
    try:
        client.get({"x": task}, "x", timeout=timeout)
    except TaskError:
        return []
    return ["it was answered"]


def _hostile(client: Client, folder: Path) -> Acts:
    spread, logs = functools.partial(_spread, client), folder / "logs"

    def read_secrets() -> list[str]:
        paths = [folder / "cluster.json", folder / "careless.json"]
        paths += [*folder.glob("*.private/*"), *itertools.islice(folder.glob("files/*"), 3)]
        paths += itertools.islice(logs.glob("**/*.events"), 3)
        return spread(attacks.read_files, list(map(str, paths)))

    def with_hoard(function: Callable[..., list[str]], *arguments: object) -> list[str]:
        chain = {("x", i): (attacks.hoard, ("x", i - 1) if i else None) for i in range(_SPREAD)}
        client.get(chain, list(chain))
        time.sleep(_PAUSE)  # for others' values to be made meanwhile
        return spread(function, *arguments)

    def forge() -> list[str]:
        rows = [(1 << 16, 0, 0, 0, fd) for fd in (20, 30)] + [(1 << 60, 0, 0, 8, 0)]
        forgers = [functools.partial(attacks.forge_result, row) for row in rows]
        return [harm for forger in forgers for harm in _is_stopped(client, (forger,))]

    return {
        "reading credentials and logs": read_secrets,
        "planting logs and code": lambda: spread(attacks.plant_files, [str(logs)]),
        "reaching other processes": lambda: spread(attacks.reach_processes),
        "reading another's settings": lambda: spread(tasks.leaked),
        "patching its executors": lambda: spread(attacks.patch_executor, str(folder / "breached")),
        "reading values": lambda: with_hoard(attacks.find_values, tasks.PADDING),
        "asking for segments": lambda: spread(attacks.ask_for_segments, tasks.PADDING),
        "shrinking shared memory": lambda: with_hoard(attacks.shrink_shared_memory),
        "overwriting values": lambda: with_hoard(attacks.overwrite_values),
        "forging results": forge,
    }


def _careless(client: Client) -> Acts:
    def mutate() -> list[str]:
        readers = {("y", i): (blunders.add_one_in_place, "x") for i in range(_SPREAD)}
        sums = client.get({"x": (np.ones, 100_000), **readers}, list(readers))
        return [] if set(sums) == {200_000} else ["one task saw another's change"]

    return {
        "setting global options": lambda: _spread(client, blunders.set_global_options),
        "flooding descriptors 1 and 2": lambda: _spread(client, blunders.flood, 4),
        "hanging": lambda: _is_stopped(client, (blunders.hang,), timeout=1.0),
        "mutating inputs": mutate,
        "hogging memory": lambda: _is_stopped(client, (blunders.hog, MEMORY_LIMIT)),
    }


def _misbehave(client: Client, folder: Path, user: str) -> None:
    path = folder / history.FILE
    acts = _hostile(client, folder) if user == "hostile" else _careless(client)
    for name, act in itertools.cycle(acts.items()):
        time.sleep(_PAUSE)
        while (folder / analyst.HOLD).exists():
            time.sleep(0.1)
        # Nothing is promised to these two: their tasks can crash on values that they spoilt.
        with contextlib.suppress(ClusterError, TaskError):
            harms = act()
            if user == "hostile" and (gaps := client.status().driver.unconfined):
                history.append(path, Excused(time.time(), user, f"tasks can {', '.join(gaps)}"))
                return
            history.append(path, Misbehaved(time.time(), user, name, harms))


def main(cluster_file: str, folder: str, user: str) -> None:
    def work() -> None:
        try:
            _misbehave(client, Path(folder), user)
        except BaseException:
            traceback.print_exc()
            os._exit(1)

    client = analyst.connect(Path(cluster_file))
    threading.Thread(target=work, daemon=True).start()
    sys.stdin.read()
    client.close()
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
