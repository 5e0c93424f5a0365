"""Tasks that tests can watch and hold up through files, and a graph of any size."""

import operator
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tests.support.waiting import eventually
from tidegraph.runtime.executor.files.recording import unrecorded


class Gate:
    """A task that says where it is running, and then waits until it is opened."""

    def __init__(self, folder: Path) -> None:
        self._entered, self._opened = folder / "entered", folder / "opened"

    def __call__(self, value: Any = None) -> Any:
        with unrecorded(), self._entered.open("a") as file:
            print(os.getpid(), file=file)
        eventually(self._opened.exists, 170)
        return value

    def executor(self) -> int:
        """Wait for the task to start, and give the process that it started in."""
        entered = self._entered
        return int(eventually(lambda: entered.exists() and entered.read_text().split(), 170)[0])

    def open(self) -> None:
        self._opened.touch()


def waits_for(gate: Path, started: Path | None = None) -> Callable[..., int]:
    """A task that runs until ``gate`` exists. It is a closure so that it travels by value."""

    def wait(*inputs: object) -> int:
        if started is not None:
            with unrecorded():
                started.touch()
        while not gate.exists():
            time.sleep(0.01)
        return 1

    return wait


def count_run(tally: Path, value: Any = None) -> Any:
    with unrecorded(), tally.open("a") as file:
        file.write("x")
    return value


def runs(tally: Path) -> int:
    return tally.stat().st_size if tally.exists() else 0


def fail_once(tally: Path, value: Any = None) -> Any:
    count_run(tally)
    if runs(tally) == 1:
        raise OSError("flaky")
    return value


def tree_sum(leaves: int) -> tuple[dict[Any, Any], Any, int]:
    """A graph, its last key, and that key's value."""
    layer = [("leaf", i) for i in range(leaves)]
    graph: dict[Any, Any] = {key: (operator.mul, key[1], 3) for key in layer}
    while len(layer) > 1:
        groups = [layer[i : i + 8] for i in range(0, len(layer), 8)]
        layer = [(f"sum{len(groups)}", i) for i in range(len(groups))]
        graph.update({key: (sum, group) for key, group in zip(layer, groups, strict=True)})
    return graph, layer[0], 3 * sum(range(leaves))
