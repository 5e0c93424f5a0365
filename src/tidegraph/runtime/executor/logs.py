"""Forward the log records that a graph's client has asked for."""

import json
import logging
from collections.abc import Callable
from typing import Final

from tidegraph.usercode.environment import Logs
from tidegraph.values.imaging import image_logs

_FIELDS: Final = "name levelno levelname pathname filename module lineno funcName created msecs"


class Forwarder(logging.Handler):
    def __init__(self, say: Callable[[str, str, str], object]) -> None:
        super().__init__()
        self._say = say
        self._logs = Logs()
        self._former: dict[str, int] = {}  # levels
        image_logs.is_forwarded = self._is_wanted

    def switch(self, logs: Logs) -> None:
        if logs == self._logs:
            return
        for name, _ in self._logs.forwarded:
            logging.getLogger(name).removeHandler(self)
        for name, level in self._former.items():
            logging.getLogger(name).setLevel(level)
        self._logs, self._former = logs, {x: logging.getLogger(x).level for x, _ in logs.levels}
        for name, level in logs.levels:
            logging.getLogger(name).setLevel(level)
        for name, _ in logs.forwarded:
            logging.getLogger(name).addHandler(self)

    def emit(self, record: logging.LogRecord) -> None:
        """It comes here once for each forwarded logger above its own."""
        if getattr(record, "_is_forwarded", False) or not self._is_wanted(record):
            return
        record._is_forwarded = True
        try:
            fields = {name: getattr(record, name) for name in _FIELDS.split()}
            self._say("log", self.format(record), json.dumps(fields))
        except Exception:
            self.handleError(record)

    def _is_wanted(self, record: logging.LogRecord) -> bool:
        above = self._logs.forwarded
        return any(
            record.levelno >= level and logging.Filter(x).filter(record) for x, level in above
        )
