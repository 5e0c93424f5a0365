"""Loggers go by their names, so an image has what the script and its modules did to them."""

import contextlib
import logging
import sys
import warnings
from collections.abc import Callable, Collection, Iterator
from typing import Any, Final, NamedTuple

from tidegraph.values.imaging.image_loading import is_refused

_NEVER_SENT: Final = "tidegraph", "_pytest"
_KERNELS: Final = "IPKernelApp"  # Jupyter's own logger, which is not named after its package
_LOG_WARNING: Final = vars(logging)["_showwarning"]


class Configured(NamedTuple):
    logger: logging.Logger
    level: int
    propagate: bool
    disabled: bool
    handlers: tuple[Any, ...]
    filters: tuple[Any, ...]
    has_warnings: bool = False  # after ``logging.captureWarnings``


noted: list[Any] = []
"""In an executor: what ``read`` gave, once an image has loaded it."""


is_forwarded: Callable[[logging.LogRecord], bool] = lambda _: False  # noqa: E731
"""Set by an executor. The script's own handlers get such a record, so their copies must not."""


def note(found: list[Any]) -> None:
    noted[:] = found


def read(own: Collection[str]) -> list[Any]:
    """The level of ``logging.disable``, and each logger that is not as it was made."""
    found: list[Any] = [logging.root.manager.disable]
    for x in (logging.root, *list(logging.root.manager.loggerDict.values())):
        if isinstance(x, logging.Logger) and (
            x.handlers or x.level or x.filters or x.disabled or not x.propagate
        ):
            top = "ipykernel" if x.name == _KERNELS else x.name.partition(".")[0]
            is_librarys = top in sys.modules and top not in own
            handlers = tuple(each for each in x.handlers if _is_sent(each, own, is_librarys))
            filters = () if is_librarys else tuple(x.filters)
            if handlers or x.level or not is_librarys:
                found.append(Configured(x, x.level, x.propagate, x.disabled, handlers, filters))
    if warnings.showwarning is _LOG_WARNING:
        x = logging.getLogger("py.warnings")
        found.append(Configured(x, x.level, x.propagate, x.disabled, (), (), has_warnings=True))
    return found


def _is_sent(handler: Any, own: Collection[str], is_librarys: bool) -> bool:
    """A library's import gives its loggers their usual handlers again."""
    module = type(handler).__module__
    if is_librarys:
        return module in own or isinstance(handler, logging.FileHandler)
    return module.partition(".")[0] not in _NEVER_SENT


@contextlib.contextmanager
def applied(found: list[Any]) -> Iterator[None]:
    """Handlers that tasks add to the analyst's loggers are put in ``found`` afterwards."""
    with contextlib.ExitStack() as undo:
        undo.callback(logging.disable, logging.root.manager.disable)
        logging.disable(found[0])
        for logger, level, propagate, disabled, handlers, filters, has_warnings in found[1:]:
            if has_warnings:
                undo.callback(setattr, warnings, "showwarning", warnings.showwarning)
                warnings.showwarning = _LOG_WARNING
            undo.callback(logger.setLevel, logger.level)
            undo.callback(vars(logger).update, propagate=logger.propagate, disabled=logger.disabled)
            logger.setLevel(level)
            logger.propagate, logger.disabled = propagate, disabled
            for handler in filter(_can_write, handlers):
                handler.addFilter(_stays_here)
                logger.addHandler(handler)
                undo.callback(logger.removeHandler, handler)
            for each in filters:
                logger.addFilter(each)
                undo.callback(logger.removeFilter, each)
        try:
            yield
        finally:
            _take_back(found)


def _stays_here(record: logging.LogRecord) -> bool:
    return not is_forwarded(record)


def _can_write(handler: Any) -> bool:
    """A log that this worker cannot open must not fail tasks."""
    for part in (handler, *(() if is_refused(handler) else vars(handler).values())):
        if is_refused(part):
            print(f"tidegraph: a log's handler is left out: {part._reason}", file=sys.stderr)
            return False
    return True


def _take_back(found: list[Any]) -> None:
    """Or the next image's tasks, whose flags are as the script has them, would add them again."""
    known = {(id(x.logger), x.has_warnings): x for x in found[1:]}
    for name, x in list(logging.root.manager.loggerDict.items()):
        is_own = isinstance(x, logging.Logger) and name.partition(".")[0] not in sys.modules
        if is_own and isinstance(x, logging.Logger) and (x.handlers or x.level):
            own = tuple(each for each in x.handlers if _is_sent(each, (), is_librarys=False))
            now = Configured(x, x.level, x.propagate, x.disabled, own, tuple(x.filters))
            known[id(x), False] = now
            x.handlers = [each for each in x.handlers if each not in own]
    found[1:] = known.values()
