"""Event logs: everything that went into a core, so that its decisions can be made again.

A driver steps its core through :class:`LoggedCore` and needs nothing else from here. The other
modules read logs, and are imported only by those who do:

* ``reader`` finds and decodes them, and ``replay`` checks them against the cores.
* ``story`` tells what happened to one task, and ``timeline`` draws a whole graph.
"""

from tidegraph.eventlog.layout import LogSettings
from tidegraph.eventlog.writer import LoggedCore

__all__ = ["LogSettings", "LoggedCore"]
