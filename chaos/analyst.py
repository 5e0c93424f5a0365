"""One client process. Its threads submit graph after graph, and record what comes back.

It submits nothing while the run's folder has a ``hold`` file, and exits when its input closes.
"""

import importlib
import itertools
import os
import sys
import threading
import time
import traceback
from pathlib import Path
from random import Random
from types import ModuleType

from chaos import heavy, history, large, scripts, tasks, workloads
from chaos.history import Accepted, Answered, Raised, Submitted
from tidegraph import Client, SchedulerUnavailable

HOLD = "hold"
_BUSY_THREADS = 6
# Busy threads are all waiting for answers when an outage begins. These submit in the midst of it.
_OCCASIONAL_THREADS = 4


def connect(cluster_file: Path, default: bool = False) -> Client:
    return Client(cluster_file, modules=[Path(__file__).parent], progress=False, default=default)


def _source(name: str) -> ModuleType:
    """The module with this client's workloads. Only some clients need pandas and xarray."""
    if name.startswith(history.ANALYSIS_CLIENT):
        return importlib.import_module("chaos.analyses")
    own = {history.LARGE_CLIENT: large, history.SCRIPT_CLIENT: scripts, history.HEAVY_CLIENT: heavy}
    return own.get(name.rpartition("-")[0], workloads)


def attempt(client: Client, name: str, job: str, kind: str, seed: int, path: Path) -> bool:
    """Run one workload. False if it was refused."""
    build = workloads.build if kind in workloads.KINDS else _source(name).build
    workload = build(kind, seed, workloads.Effects(str(path), job))
    history.append(path, Submitted(time.time(), job, name, kind, seed, **workload.claims))
    try:
        answer = workload.run(
            client, lambda id: history.append(path, Accepted(time.time(), job, id))
        )
    except Exception as error:
        types = [base.__name__ for base in type(error).__mro__]
        key = repr(getattr(error, "key", None))
        history.append(path, Raised(time.time(), job, types, key, str(error)[:1000]))
        return not isinstance(error, SchedulerUnavailable)
    if "draws" in workload.claims:
        seen = tasks.union(*filter(None, answer))
        event = Answered(time.time(), job, seen={key: sorted(seen[key]) for key in seen})
    else:
        event = Answered(time.time(), job, tasks.digest(answer).hex())
    history.append(path, event)
    return True


def _keep_submitting(
    client: Client, name: str, lane: str, folder: Path, kinds: list[str], pause: float
) -> None:
    rng = Random(lane)
    weights = [(workloads.KINDS | _source(name).KINDS)[kind][0] for kind in kinds]
    try:
        for number in itertools.count():
            time.sleep(pause * rng.random())
            while (folder / HOLD).exists():
                time.sleep(0.1)
            (kind,), seed = rng.choices(kinds, weights), rng.getrandbits(48)
            if not attempt(client, name, f"{lane}.{number}", kind, seed, folder / history.FILE):
                time.sleep(0.5)
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def main(cluster_file: str, folder: str, name: str, seed: str, writers: str) -> None:
    source = _source(name)
    kinds = [kind for kind in source.KINDS if int(writers) or kind not in source.WRITERS]
    builds_exchanges = name.startswith((history.ANALYSIS_CLIENT, history.HEAVY_CLIENT))
    client = connect(Path(cluster_file), default=builds_exchanges)
    scripts.CLUSTER_FILE = Path(cluster_file)
    lanes = [(kinds, 0.0)] * _BUSY_THREADS + [(["tiny"], 16.0)] * _OCCASIONAL_THREADS
    if source not in (workloads, scripts):
        lanes = [(kinds, 0.0)]  # building one keeps the process busy, and netCDF allows no threads
    for number, lane in enumerate(lanes):
        arguments = client, name, f"{seed}.{name}.{number}", Path(folder), *lane
        threading.Thread(target=_keep_submitting, args=arguments, daemon=True).start()
    sys.stdin.read()
    client.close()
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
