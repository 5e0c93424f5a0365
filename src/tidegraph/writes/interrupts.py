"""Finish the tidying that Ctrl-C has cut short.

It can come between any two steps, such as just as a ``with`` block is entered or left, and then no
``finally`` of that block runs. So what must be undone is noted first, with a call further out.
"""

import contextlib
import functools
from collections.abc import Callable, Generator, Iterator
from contextvars import ContextVar, copy_context
from typing import Any, Final, ParamSpec, TypeVar, cast

_P = ParamSpec("_P")
_T = TypeVar("_T")

_steps: Final = ContextVar[list[Callable[[], object]] | None]("steps", default=None)


def guarded(function: Callable[_P, _T]) -> Callable[_P, _T]:
    """If it raises, what it noted is done, newest first. It leaves no context variable set."""

    @functools.wraps(function)
    def call(*args: _P.args, **named: _P.kwargs) -> _T:
        steps: list[Callable[[], object]] = []
        (context := copy_context()).run(_steps.set, steps)
        try:
            return context.run(function, *args, **named)
        except BaseException:
            context.run(_undo, steps)
            raise
        finally:
            steps.clear()  # whatever it has posted to an event loop has a copy of its context

    return call


def on_failure(step: Callable[[], object]) -> None:
    """It must do no harm if it has been done already."""
    if (steps := _steps.get()) is not None:
        steps.append(step)


def contextmanager(
    function: Callable[_P, Iterator[_T]],
) -> Callable[_P, contextlib.AbstractContextManager[_T]]:
    """As ``contextlib``'s, but a guarded call that fails is sure to have left the block."""

    @functools.wraps(function)
    def noted(*args: _P.args, **named: _P.kwargs) -> Iterator[_T]:
        steps = cast(Generator[_T, Any, Any], function(*args, **named))
        on_failure(steps.close)
        return steps

    return contextlib.contextmanager(noted)


def _undo(steps: list[Callable[[], object]]) -> None:
    while steps:
        with contextlib.suppress(Exception):  # the first error is the one to report
            try:
                steps[-1]()
            except KeyboardInterrupt:
                steps[-1]()
        steps.pop()
