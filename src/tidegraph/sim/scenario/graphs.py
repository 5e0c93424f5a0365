"""The notation for a scenario's graphs: one line for a task, or for a numbered row of tasks.

::

    x = random()            size=4MB
    part[40] = split(x)     seconds=0.01
    mean[40] = f(part[i])
    total = sum(mean[*])    output

A function's name is only for the reader, except that ``random`` gives another value each time,
``strings`` the same value with another fingerprint, ``write`` has a side effect and returns None,
``exchange`` is a barrier between its inputs and its readers, which take parts 0, 1, 2 and so on,
and ``use(other.x)`` imports x from a persisted graph. A task with no ``seconds`` runs until the
script says ``finish``. Tasks are numbered in the order written.
"""

import re
from typing import Any, Final

from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.model.plans import Plan
from tidegraph.sim.model.timeline import NEVER

_LINE: Final = re.compile(r"(\w+)(?:\[(\d+)\])? = (\w+)\((.*)\)(.*)")
_UNITS: Final = {"kB": 10**3, "MB": 10**6, "GB": 10**9}
_USUAL_SIZE: Final = "8kB"  # too large to go through the scheduler, too small to steer placement


def amount(text: str) -> int:
    return int(text[:-2]) * _UNITS[text[-2:]] if text[-2:] in _UNITS else int(text)


def options(words: list[str]) -> dict[str, str]:
    return {key: value for key, _, value in (word.partition("=") for word in words)}


class Sketch:
    """A plan, with a name for each of its tasks."""

    def __init__(self, name: str, lines: list[str], earlier: "dict[str, Sketch]") -> None:
        self.plan = Plan(name, [], [], [], [])
        self.keys: list[str] = []
        self._earlier = earlier
        for group, line in enumerate(lines):
            if not (match := _LINE.fullmatch(line)):
                raise ValueError(f"not a task: {line}")
            key, count, function, arguments, traits = match.groups()
            for index in [str(i) for i in range(int(count))] if count else [""]:
                inputs = arguments.replace("[i]", index).replace(",", " ").split()
                self._add(key + index, group, function, inputs, options(traits.split()))
        self.plan.__post_init__()

    def tasks(self, pattern: str) -> list[int]:
        if pattern.endswith("[*]"):
            row = re.compile(pattern[:-3] + r"\d+")
            return [task for task, key in enumerate(self.keys) if row.fullmatch(key)]
        return [self.keys.index(pattern)] if pattern in self.keys else []

    def _add(
        self, key: str, group: int, function: str, inputs: list[str], traits: dict[str, str]
    ) -> None:
        plan, task = self.plan, len(self.keys)
        size = amount(traits.pop("size", _USUAL_SIZE))
        if function == "use":
            graph, output = inputs.pop().split(".")
            source = self._earlier[graph]
            plan.imports[task] = source.plan, source.keys.index(output)
            size = source.plan.sizes[source.keys.index(output)]
        if unknown := [pattern for pattern in inputs if not self.tasks(pattern)]:
            raise ValueError(f"{key} reads {unknown}, which must be written before it")
        plan.inputs.append([x for pattern in inputs for x in self.tasks(pattern)])
        plan.seconds.append(float(traits.pop("seconds", NEVER)))
        for x in plan.exchanges.keys() & plan.inputs[task]:
            plan.exchanges[x][task] = len(plan.exchanges[x])
        if function == "exchange":
            plan.exchanges[task], plan.skew = {}, int(traits.pop("skew", 1))
        plan.sizes.append(NONE_SIZE if function == "write" else size)
        plan.groups.append(group)
        self.keys.append(key)

        sets = {
            "random": plan.random,
            "strings": plan.unstable,
            "write": plan.writes,
            "at_most_once": plan.at_most_once,
            "output": plan.outputs,
        }
        amounts: dict[str, dict[int, Any]] = {
            "timeout": plan.timeouts,
            "raises": plan.raises,
            "crashes": plan.crashes,
            "retries": plan.task_retries,
            "appetite": plan.appetite,
            "leaks": plan.leaks,
        }
        if function in sets:
            sets[function].add(task)
        for trait, value in traits.items():
            if value:
                amounts[trait][task] = amount(value)
            else:
                sets[trait].add(task)
