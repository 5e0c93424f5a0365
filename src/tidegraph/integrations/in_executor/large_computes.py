"""Offer the rest of a task's own ``compute()`` to the cluster, once it has proved to be large.

There its tasks may not act outside their processes. So whatever goes wrong, nothing has happened,
and the task goes on by itself, on Dask's threads. See journal/inner-graphs.md.

They also work on copies. Unless the user allows that, a graph moves only if it cannot matter:
delayed calls that reach nothing which could be changed, and arrays that have only known code.
The copies of those are read-only, so a task that would change one fails.
"""

import functools
import math
import os
import sys
import time
from collections.abc import Mapping
from typing import Any, Final, Protocol

from tidegraph.library_hooks import Hooks

_ALLOWING: Final = "tidegraph.spread"  # in Dask's configuration
_FEWEST_TASKS: Final = 16
_TRIAL_SECONDS: Final = 0.1
_LARGE_SECONDS: Final = 2.0  # of work that is left, since new executors can take one to start
_UPLOAD_RATE: Final = 100e6  # bytes a second, for the values that would go with it
_LONGEST_REASON: Final = 500

Graph = Mapping[Any, Any]


class _Interrupted(Exception):
    """Ends a local run, with the rest of its graph."""


class _Watch:
    """Interrupts a local run once it looks large. A trial ends at the first look in any case."""

    def __init__(self, memory_limit: int, *, is_trial: bool) -> None:
        self.is_large = self.has_effects = False
        self._memory_limit, self._is_trial = memory_limit or math.inf, is_trial
        self._began = self._look_at = 0.0
        self._unstarted: list[Any] = []

    def begin(self, *_: Any) -> None:
        self._began = time.monotonic()
        self._look_at = self._began + _TRIAL_SECONDS

    def after(self, _key: Any, value: Any, dsk: Graph, state: dict[str, Any], _: Any) -> None:
        self.has_effects |= value is None  # it is there to change something, perhaps in memory
        is_due = (now := time.monotonic()) >= self._look_at
        if is_due and not self.is_large:
            self.is_large = self._looks_large(now - self._began, state)
            self._look_at = time.monotonic() + max(_TRIAL_SECONDS, 20 * (time.monotonic() - now))
        if not (self.is_large or self.has_effects or (is_due and self._is_trial)):
            return
        self._unstarted += state["ready"]
        state["ready"].clear()
        if self._unstarted and not state["running"]:
            from dask._task_spec import DataNode

            rest = {key: dsk[key] for key in (*self._unstarted, *state["waiting"])}
            raise _Interrupted(rest | {k: DataNode(k, x) for k, x in state["cache"].items()})

    def _looks_large(self, seconds: float, state: dict[str, Any]) -> bool:
        from dask.sizeof import sizeof

        sizes, done = {key: sizeof(x) for key, x in state["cache"].items()}, state["finished"]
        scale = (len(state["ready"]) + len(state["waiting"])) / len(done)
        made = sum(sizes[key] for key in done & sizes.keys())
        is_long = seconds * scale > _LARGE_SECONDS + sum(sizes.values()) / _UPLOAD_RATE
        return is_long or 2 * made * scale > self._memory_limit


class Outlet(Protocol):
    """The executor's part."""

    def is_in_task(self) -> bool: ...

    def has_written(self) -> bool: ...

    def spread(self, graph: Graph, keys: Any, *, only_known: bool) -> Any: ...


class LargeComputes:
    def __init__(self, outlet: Outlet, memory_limit: int) -> None:
        self._outlet, self._memory_limit = outlet, memory_limit

    def install(self) -> None:
        Hooks({"dask.base": {"get_scheduler": self._choose}}, everywhere=False).activate(True)

    def _choose(self, original: Any, *arguments: Any, **named: Any) -> Any:
        """Only for Dask's own use, since other callers ask which of its schedulers they have."""
        chosen, dask = original(*arguments, **named), sys.modules["dask"]
        is_named = arguments or named.get("scheduler") or dask.config.get("scheduler", None)
        is_dasks = sys._getframe(2).f_globals is vars(dask.base)
        if is_named or not (is_dasks and self._outlet.is_in_task()):
            return chosen
        is_usual = chosen is dask.base.named_schedulers.get("threads")
        kinds = {type(x).__module__ for x in named.get("collections") or ()}
        return functools.partial(self._get, "dask.delayed" in kinds) if is_usual else chosen

    def _get(self, has_calls: bool, dsk: Any, keys: Any, /, **named: Any) -> Any:
        import dask.callbacks
        import dask.local
        import dask.threaded

        get: Any = dask.threaded.get
        graph = dsk if isinstance(dsk, Mapping) else dsk.__dask_graph__()
        is_tuned = named or dask.callbacks.Callback.active or dask.config.get("pool", None)
        if is_tuned or len(graph) < _FEWEST_TASKS or self._outlet.has_written():
            return get(graph, keys, **named)
        from tidegraph.integrations.dask import self_contained

        is_allowed = dask.config.get(_ALLOWING, None) is True
        may_move = (
            self_contained.reaches_nothing_changeable
            if has_calls
            else self_contained.changes_only_arrays
        )
        if not (is_allowed or may_move(graph)):  # its tasks may even wait for each other
            return get(graph, keys)
        # At first a task at a time, which takes least memory, and is quickest for tiny ones.
        for local in (dask.local.get_sync, get):
            watch = _Watch(self._memory_limit, is_trial=local is not get)
            try:
                callbacks = [(None, watch.begin, None, watch.after, None)]
                return local(graph, keys, chunksize=1, callbacks=callbacks)
            except _Interrupted as interrupted:
                (graph,) = interrupted.args
            if watch.is_large or watch.has_effects:
                break
        if not (watch.has_effects or self._outlet.has_written()):
            try:
                if is_allowed or not has_calls:
                    return self._outlet.spread(graph, keys, only_known=not is_allowed)
                if self_contained.shares_nothing_changeable(graph, keys):
                    return self._outlet.spread(graph, keys, only_known=False)
            except Exception as error:
                why = str(error).partition("\n")[0][:_LONGEST_REASON]
                said = f"A task's own compute() goes on in its one slot: {why}\n"
                os.write(2, said.encode(errors="replace"))
        return get(graph, keys)
