"""What a simulation reached, what it never did, and the story of a failure."""

import re
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from tidegraph import core
from tidegraph.sim.cluster.forgery import STALE_TYPES
from tidegraph.sim.model import moves
from tidegraph.sim.run import IDLE_SLOT_RUNS, Failure, Results, run_seed
from tidegraph.sim.trace import Trace

TRACE_LINES: Final = 80

_COUNTER: Final = re.compile(r"counters\[([^\]]*)\] \+=")


def all_moves() -> list[str]:
    return [moves.describe(table, *move) for table in moves.TABLES for move in table.moves]


def all_paths() -> list[str]:
    """The counters that the cores name in their source, so that a new one cannot be overlooked.

    Those whose names are computed are reported only once they have been reached.
    """
    paths: set[str] = set()
    for kind in ("scheduler", "worker"):
        for module in (Path(core.__file__).parent / kind).rglob("*.py"):
            for index in _COUNTER.findall(module.read_text()):
                paths.update(f"{kind}: {name}" for name in re.findall(r'(?<!f)"(\w[^"]*)"', index))
    return sorted(paths)


def never_reached(results: Results) -> list[str]:
    stale = results.natural + results.injected
    return [
        *[move for move in all_moves() if not results.moves[move]],
        *[path for path in all_paths() if not results.paths[path]],
        *[f"stale {kind}" for kind in STALE_TYPES if not stale[kind]],
    ]


def describe(results: Results, trace_lines: int | None = TRACE_LINES) -> str:
    """The whole report. A failed seed is run again, to tell the last lines of its story."""
    if results.failures:
        return describe_failure(results.failures[0], trace_lines)
    tally = results.tally
    lines = ["Transitions", *_rows(results.moves, all_moves())]
    lines += ["", "Rare paths", *_rows(results.paths, sorted({*all_paths(), *results.paths}))]
    lines += ["", "Stale messages that changed nothing (natural, injected)"]
    lines += [f"{results.natural[k]:>14,}{results.injected[k]:>12,}  {k}" for k in STALE_TYPES]
    lines += ["", "Runs", *_rows(tally, sorted(tally))]
    lines += ["", "Never reached", *[f"  {name}" for name in never_reached(results) or ["nothing"]]]
    lines += [
        "",
        f"Passed: {results.transitions:,} transitions in {tally['runs']:,} runs.",
        f"Every transition was checked against its table. {tally['runs audited at every step']:,} "
        "runs were audited after every step, and the larger ones on a stride: "
        f"{tally['audits']:,} audits in {tally['steps']:,} steps.",
        f"In {tally[IDLE_SLOT_RUNS]:,} runs ({tally[IDLE_SLOT_RUNS] / tally['runs']:.0%}), a slot "
        "idled beside an unfinished graph for so long that a waiting task would have failed it.",
    ]
    return "\n".join(lines)


def describe_failure(failure: Failure, trace_lines: int | None = TRACE_LINES) -> str:
    trace = Trace(trace_lines)
    run_seed(failure.seed, trace)
    return "\n".join(
        [
            *trace.lines,
            failure.stack,
            f"Seed {failure.seed} failed at {failure.time:.6f} s: {failure.complaint}",
            f"To repeat it: tidegraph simulate --seed {failure.seed} --transitions 0",
        ]
    )


def _rows(counts: Counter[str], names: Iterable[str]) -> list[str]:
    return [f"{counts[name]:>14,}  {name}" for name in names]
