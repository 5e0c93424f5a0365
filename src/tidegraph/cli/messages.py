"""How a process writes to standard error: lines for people, or JSON for a collector."""

import json
import logging
from datetime import UTC, datetime
from typing import Final

LEVELS: Final = ("debug", "info", "warning", "error")
FORMATS: Final = ("text", "json")

_BUILT_IN_FIELDS: Final = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


def printable(text: str) -> str:
    """For whatever a user may have written. A terminal would obey its control characters."""
    if text.isprintable():
        return text
    return "".join(each if each.isprintable() else repr(each)[1:-1] for each in text)


class _Lines(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        return "\n".join(map(printable, super().format(record).split("\n")))


class _JsonLines(logging.Formatter):
    """Whatever a caller passes as ``extra`` becomes a field of its own."""

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "pid": record.process,
            "message": record.getMessage(),
        }
        fields |= {key: value for key, value in vars(record).items() if key not in _BUILT_IN_FIELDS}
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=repr)


def configure(level: str, format: str) -> None:
    text = _Lines("%(asctime)s %(levelname)-7s [%(process)d] %(message)s")
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines() if format == "json" else text)
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("tidegraph").setLevel(level.upper())
    logging.captureWarnings(True)
