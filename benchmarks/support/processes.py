"""Fresh processes for engines, clients and samplers, and signals to whole process trees."""

import multiprocessing
import os
import signal
import tempfile
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from multiprocessing.connection import Connection
from multiprocessing.synchronize import Event
from typing import Any, Generic, Self, TypeVar

import psutil

from benchmarks.support.trials import WrongAnswerError

T = TypeVar("T")
SPAWN = multiprocessing.get_context("spawn")
_SECONDS_TO_CLEAN_UP = 30


class ChildError(Exception):
    """A child process raised, or died."""


def process_tree(pid: int) -> list[psutil.Process]:
    try:
        root = psutil.Process(pid)
        return [root, *root.children(recursive=True)]
    except psutil.NoSuchProcess:
        return []


def signal_tree(pid: int, number: signal.Signals) -> None:
    """Signal a process and its descendants, as a fault of their machine would."""
    for process in process_tree(pid):
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def signal_trees(pids: list[int], number: signal.Signals) -> None:
    """The same for many at one moment. The machine's processes are listed once, beforehand."""
    children = defaultdict(list)
    for process in psutil.process_iter(["ppid"]):
        children[process.info["ppid"]].append(process.pid)
    victims = list(pids)
    for pid in victims:
        victims += children[pid]
    for pid in victims:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


class Child(Generic[T]):
    """A generator running in a fresh process, whose temporary files and children end with it."""

    def __init__(self, generator: Callable[..., Iterator[T]], *args: object) -> None:
        self._scratch = tempfile.TemporaryDirectory(prefix="bench-", ignore_cleanup_errors=True)
        self._pipe, theirs = SPAWN.Pipe(duplex=False)
        self._process = SPAWN.Process(
            target=_stream, args=(theirs, self._scratch.name, generator, args)
        )
        self._process.start()
        self.pid = self._process.pid
        theirs.close()

    def receive(self, timeout: float | None = None) -> T:
        """The next thing that the generator yields."""
        if not self._pipe.poll(timeout):
            raise TimeoutError(f"unfinished after {timeout:g} s")
        try:
            item: T | Exception = self._pipe.recv()
        except EOFError:
            raise ChildError("the process died") from None
        if isinstance(item, Exception):
            raise item
        return item

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        self._process.join(0 if error else _SECONDS_TO_CLEAN_UP)
        if self._process.is_alive() and self._process.pid:
            signal_tree(self._process.pid, signal.SIGKILL)
            self._process.join()
        self._pipe.close()
        self._scratch.cleanup()


def _stream(
    pipe: Connection, scratch: str, generator: Callable[..., Iterator[Any]], args: tuple[Any, ...]
) -> None:
    os.environ["TMPDIR"] = tempfile.tempdir = scratch
    try:
        for item in generator(*args):
            pipe.send(item)
    except WrongAnswerError as error:
        pipe.send(error)
    except Exception as error:
        traceback.print_exc()
        pipe.send(ChildError(type(error).__name__))


class Sampler(Child[list[float]]):
    """Record a series of measurements from another process, clear of the client's GIL."""

    def __init__(self, series: Callable[..., Iterator[float]], pause: float, *args: object) -> None:
        self._stop = SPAWN.Event()
        super().__init__(_sample, self._stop, pause, series, args)
        self.receive()  # it has begun

    def stop(self) -> list[float]:
        self._stop.set()
        return self.receive()


def _sample(
    stop: Event, pause: float, series: Callable[..., Iterator[float]], args: tuple[Any, ...]
) -> Iterator[list[float]]:
    samples = []
    for sample in series(*args):
        samples.append(sample)
        if len(samples) == 1:
            yield samples
        if stop.is_set():
            break
        time.sleep(pause)
    yield samples
