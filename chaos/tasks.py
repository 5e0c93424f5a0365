"""What the graphs' tasks do. Clients ship this to the workers; the serial run calls it directly."""

import ctypes
import fcntl
import importlib
import json
import logging
import os
import resource
import signal
import sys
import threading
import time
from typing import cast

import numpy as np
import xxhash

from tidegraph import current_task
from tidegraph.runtime.executor.files.recording import unrecorded

Seen = dict[str, set[int]]  # for each random task upstream, the values that got this far
Traced = tuple[Seen, bytes]  # and padding

PADDING = b"not the hostile analyst's"
SECRET, ODD_RECURSION_LIMIT = "CARELESS_SECRET", 1234  # which only the careless analyst sets


def rest(seconds: float) -> None:
    """Take time on a cluster, and none in the serial run."""
    if seconds and current_task() is not None:
        time.sleep(seconds)


def digest(value: object) -> bytes:
    if isinstance(value, np.ndarray):
        form = f"{value.dtype}{value.shape}".encode()
        cells = cast(bytes, np.ascontiguousarray(value))  # typed as a buffer only from Python 3.12
        return xxhash.xxh3_128_digest(form + xxhash.xxh3_128_digest(cells))
    if isinstance(value, list | tuple):
        return xxhash.xxh3_128_digest(b"".join(map(digest, value)))
    if isinstance(value, set | frozenset):
        return digest(sorted(value))
    return xxhash.xxh3_128_digest(value if isinstance(value, bytes) else repr(value).encode())


def leaked() -> list[str]:
    """Which of the careless analyst's settings this process has."""
    found = {
        "saw another's environment": SECRET in os.environ,
        "saw another's recursion limit": sys.getrecursionlimit() == ODD_RECURSION_LIMIT,
    }
    return [name for name, seen in found.items() if seen]


def mix(salt: int, size: int, pause: float, *inputs: object) -> bytes | np.ndarray:
    """About ``size`` bytes that depend on every byte of every input, and on their order."""
    rest(pause)
    mixed = digest((salt, *inputs, *leaked()))
    if size <= 1024:
        return mixed * (size // 16)
    return np.random.PCG64(int.from_bytes(mixed)).random_raw(size // 8)


def mix_once_mended(
    mended_at: float, salt: int, size: int, pause: float, *inputs: object
) -> object:
    """Before that time, and in a client, it raises and logs what its inputs are."""
    if current_task() is None or time.time() < mended_at:
        logging.getLogger(f"chaos.{salt}").warning(seen := digest(inputs).hex())
        raise OSError(seen)
    return mix(salt, size, pause, *inputs)


def mix_with(library: str, salt: int, size: int, pause: float, *inputs: object) -> object:
    """As ``mix``, if the library's version is added to the salt."""
    return mix(salt + importlib.import_module(library).VERSION, size, pause, *inputs)


def mix_on_threads(salt: int, size: int, pause: float, *inputs: object) -> object:
    """As ``mix``, if the number of threads that OpenBLAS has is added to the salt."""
    return mix(salt + int(os.environ["OPENBLAS_NUM_THREADS"]), size, pause, *inputs)


def words(salt: int, pause: float, *inputs: set[str]) -> set[str]:
    """Always the same set, filled in a different order each time, so that its pickle varies."""
    rest(pause)
    stem = digest((salt, *inputs)).hex()
    return {f"{stem}{number}" for number in np.random.default_rng().permutation(200)}


def scribble(salt: int, pause: float, victim: np.ndarray | list[int]) -> np.ndarray | list[int]:
    """Change the input in place, and only then take the time in which to be interrupted."""
    if isinstance(victim, list):
        victim.append(salt)
    else:
        victim *= np.uint64(3)
        victim += np.uint64(salt)
    rest(pause)
    return victim


def hold_the_gil(seconds: int, value: object) -> bytes:
    if current_task() is not None:
        ctypes.PyDLL(None).sleep(seconds)
    return digest(value)


def fail(manner: int, *inputs: object) -> object:
    if manner < len(EXCEPTIONS):
        raise EXCEPTIONS[manner]("planted")
    if manner == len(EXCEPTIONS):
        return threading.Lock()  # which cannot be pickled
    if manner == len(EXCEPTIONS) + 1:
        os._exit(3)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.raise_signal(signal.SIGSEGV)
    return None


EXCEPTIONS = (ValueError, KeyError, ConnectionError, FileNotFoundError, TimeoutError)
MANNERS = len(EXCEPTIONS) + 3


def union(*inputs: Traced) -> Seen:
    seen: Seen = {}
    for upstream, _ in inputs:
        for name, values in upstream.items():
            seen.setdefault(name, set()).update(values)
    return seen


def carry(size: int, pause: float, *inputs: Traced) -> Traced:
    """Pass on all that the inputs saw. If two runs of a random task are mixed, it will show."""
    rest(pause)
    return union(*inputs), (PADDING * (size // len(PADDING) + 1))[:size]


def draw(number: int, size: int, pause: float, *inputs: Traced) -> Traced:
    seen, padding = carry(size, pause, *inputs)
    return seen | {f"draw-{number}": {int.from_bytes(os.urandom(6))}}, padding


def write(history: str, job: str, pause: float, source: Traced, *after: object) -> None:
    """Append a ``Wrote`` event."""
    task = current_task()
    assert task is not None
    ((value,),) = source[0].values()
    event = {"event": "Wrote", "time": time.time(), "job": job, "key": repr(task.key)}
    event |= {"token": task.fencing_token, "value": value, "worker": os.getppid()}
    with unrecorded(), open(history, "ab", buffering=0) as file:
        file.write(json.dumps(event).encode() + b"\n")
    rest(pause)


def write_and_pass_on(history: str, job: str, pause: float, source: Traced) -> Traced:
    write(history, job, pause, source)
    return source


def use_gpu(history: str, job: str, pause: float, value: object) -> object:
    """Append a ``UsedGpu`` event. The GPU is a lock, which lasts no longer than its process."""
    worker = os.getppid()
    with open(f"/proc/{worker}/cmdline", "rb") as command:
        present = b"GPU=1" in command.read()
    lock = os.path.join(os.path.dirname(history), "tmp", f"gpu-{worker}")
    with unrecorded(), open(lock, "wb") as gpu:  # or a second user would wait for its turn
        try:
            fcntl.flock(gpu, fcntl.LOCK_EX | fcntl.LOCK_NB)
            free = True
        except BlockingIOError:
            free = False
        event = {"event": "UsedGpu", "time": time.time(), "job": job, "worker": worker}
        with unrecorded(), open(history, "ab", buffering=0) as file:
            file.write(json.dumps(event | {"present": present, "free": free}).encode() + b"\n")
        rest(pause)
    return value


def slow_block(block: np.ndarray, pause: float) -> np.ndarray:
    rest(pause)
    return cast(np.ndarray, block * 7 % 1009)


def smear(block: np.ndarray) -> np.ndarray:
    return cast(np.ndarray, block + np.roll(block, 1, 0) + np.roll(block, -1, 1))
