"""How a process writes to standard error: lines for people, or JSON for a collector."""

import json
import logging
from datetime import UTC, datetime
from typing import Final

LEVELS: Final = ("debug", "info", "warning", "error")
FORMATS: Final = ("text", "json")

_BUILT_IN_FIELDS: Final = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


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
    text = logging.Formatter("%(asctime)s %(levelname)-7s [%(process)d] %(message)s")
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines() if format == "json" else text)
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("tidegraph").setLevel(level.upper())
    logging.captureWarnings(True)
