"""A worker's state machine. ``state`` explains it; ``machine`` is the way in."""

from tidegraph.core.worker.machine import WorkerCore

__all__ = ["WorkerCore"]
