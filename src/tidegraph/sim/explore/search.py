"""Visit every state, depth first.

Faults are limited, so a search that ends with no cycle shows that every run does. A run can end
only once the client has its result and nothing is left behind.
"""

import gc
import time
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Final

from tidegraph.sim.explore import choices, processes
from tidegraph.sim.explore.models import Model
from tidegraph.sim.explore.processes import Frame
from tidegraph.sim.explore.system import Event, RedundantError, System
from tidegraph.sim.model.timeline import check

_LONGEST_RUN: Final = 500  # events; a longer one is taken to go on for ever, with growing numbers


@dataclass
class Result:
    states: int = 0
    transitions: int = 0
    longest: int = 0  # events on the search's longest path
    answered: int = 0  # final states
    failed: int = 0  # likewise, after an error that a fault justifies
    seconds: float = 0.0  # of processor time
    complaint: str = ""
    trace: list[str] = field(default_factory=list)  # of the run that broke a promise


def explore(model: Model) -> Result:
    started, result, system = time.process_time(), Result(), System(model)
    path: list[Event] = []
    gc.freeze()
    gc.disable()  # states hold no cycles, and the cores' are collected now and then
    try:
        _search(system, path, result)
    except Exception as error:  # a core's own assertions count too
        result.complaint = f"{type(error).__name__}: {error}"
        result.trace = _narrate(system, path)
    finally:
        gc.unfreeze()
        gc.enable()
    processes.clear_caches()
    result.seconds = time.process_time() - started
    return result


def _search(system: System, path: list[Event], result: Result) -> None:
    """If this raises, ``path`` has the events that lead to it."""
    seen, on_path = {system.initial}, {system.initial}
    stack = [(system.initial, choices.events(system, system.initial))]
    while stack:
        state, untried = stack[-1]
        del path[len(stack) - 1 :]
        if not untried:
            on_path.remove(stack.pop()[0])
            continue
        path.append(untried.pop())
        try:
            successor = system.after(state, path[-1])
        except RedundantError:
            continue
        result.transitions += 1
        if not result.transitions % 20_000:
            gc.collect(0)
        if successor in seen:
            check(successor not in on_path, "stuck: these events can go round for ever")
            continue
        seen.add(successor)
        on_path.add(successor)
        result.states, result.longest = len(seen), max(result.longest, len(path))
        check(len(path) < _LONGEST_RUN, "stuck: this run does not end")
        stack.append((successor, events := choices.events(system, successor)))
        if not events:
            result.failed += successor.client.failed
            result.answered += not successor.client.failed


def _narrate(system: System, path: list[Event]) -> list[str]:
    lines: list[str] = []

    def narrate(who: str, given: Frame) -> None:
        items = [x for x in given.items if type(x).__name__ not in ("Ping", "Pong")]
        lines.extend(f"        {who} {item}" for item in items)

    state, system.narrate = system.initial, narrate
    with suppress(Exception):
        for method, *arguments in path:
            words = [method.__name__.replace("_", " "), *(f"w{n}" for n in arguments[:1])]
            lines.append(f"{state.now:4.0f} s  {' '.join(words)}")
            state = system.after(state, (method, *arguments))
    return lines
