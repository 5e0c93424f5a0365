"""How far a graph has got, and a bar that shows it on a terminal or in a notebook."""

import html
import math
import sys
import threading
from dataclasses import dataclass
from datetime import timedelta
from typing import Any, Protocol

from tidegraph.client.naming import ipython


@dataclass(frozen=True)
class Progress:
    done: int
    total: int
    state: str  # queued, arriving, running, rolling back, done, failed or cancelled
    running: int = 0  # tasks that are on workers, started or not
    recomputed: int = 0
    work_done: float | None = None  # the share of its slot time, once that can be estimated
    seconds_left: float | None = None  # for the kinds of task that have been timed
    untimed: int = 0  # the other kinds, each of which may take any time

    @property
    def fraction(self) -> float:
        """By time if possible, since tasks can differ in length a thousandfold."""
        if self.work_done is not None:
            return self.work_done
        return self.done / self.total if self.total else 1.0

    def __str__(self) -> str:
        state = "" if self.state == "running" else f", {self.state}"
        again = f", {self.recomputed:,} recomputed" if self.recomputed else ""
        left = timedelta(seconds=math.ceil(min(self.seconds_left or 0, 1e9)))
        ending = f", {'at least' if self.untimed else 'about'} {left} left" if left else ""
        return f"{self.done:,} of {self.total:,} tasks{again}{state}{ending}"

    def _repr_html_(self) -> str:
        return f'<progress value="{self.fraction:.4f}"></progress> {html.escape(str(self))}'


class Bar(Protocol):
    def show(self, progress: Progress) -> None: ...

    def close(self, progress: Progress) -> None: ...


def open_bar(wanted: bool | None) -> Bar | None:
    """A bar if one is wanted or, by default, if somebody is there to see it."""
    # Bars drawn by several threads would overwrite each other.
    if wanted is False or threading.current_thread() is not threading.main_thread():
        return None
    if hasattr(ipython(), "kernel"):
        return _NotebookBar()
    if wanted or (sys.stderr is not None and sys.stderr.isatty()):
        return _TerminalBar()
    return None


class _TerminalBar:
    def __init__(self) -> None:
        from rich import console, progress

        self._display = progress.Progress(
            progress.BarColumn(),
            progress.TaskProgressColumn(),
            progress.TextColumn("{task.description}"),
            progress.TimeElapsedColumn(),
            console=console.Console(stderr=True),
            auto_refresh=False,
            redirect_stdout=sys.stdout is not None and sys.stdout.isatty(),
        )
        self._task = self._display.add_task("")
        self._display.start()

    def show(self, progress: Progress) -> None:
        self._display.update(
            self._task,
            description=str(progress),
            completed=progress.fraction,
            total=1.0,
            refresh=True,
        )

    def close(self, progress: Progress) -> None:
        self.show(progress)
        self._display.stop()


class _NotebookBar:
    def __init__(self) -> None:
        self._output: Any = None

    def show(self, progress: Progress) -> None:
        if self._output is None:
            self._output = sys.modules["IPython"].display.display(progress, display_id=True)
        else:
            self._output.update(progress)

    close = show
