"""The real night on many machines. ``fleet-machine`` preempts the workers of either engine."""

import statistics
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from benchmarks.commands.real_night import analyse, mix
from benchmarks.support import options
from benchmarks.support.census import census
from benchmarks.support.fleets import census_port, dask_options, fleet_command, join, recording
from benchmarks.support.monitor import monitor
from benchmarks.support.processes import SPAWN, Child, ChildError
from benchmarks.support.references import Case, prepare
from benchmarks.support.report import Row
from benchmarks.support.trials import WrongAnswerError, deadline, require_right, warm_up
from benchmarks.workloads.analyses import ANALYSES
from benchmarks.workloads.climate import Tables
from benchmarks.workloads.inputs import Inputs


class _Join(Case):
    """A serial join of thousands of partitions takes hours, so plain NumPy gives the answer."""

    def check(self, answer: Any) -> None:
        tables = Tables.sized(0, self.inputs.total_bytes // 4, self.inputs.chunk_bytes)
        parts = map(tables.readings, range(tables.partitions[0]))
        sums = ((part["value"] * tables.weight(part["station"])).sum() for part in parts)
        require_right(answer == sum(sums))


def generated_mix(users: int, total: int, chunks: list[int], seed: int) -> list[Case]:
    """The same deal as on one machine, passing over the analysis that needs files."""
    dealt = mix(2 * users, list(ANALYSES), [Inputs.sized(total, size) for size in chunks], seed)
    kept = [case for case in dealt if case.name != "netcdf-files"][:users]
    return [_Join(case.analysis, case.inputs) if case.name == "join" else case for case in kept]


@fleet_command
@options.one("--users", int, "60", "Client processes, with one analysis each.")
@options.one("--total", options.size, "25GB", "Size of the record. Most users read a part.")
@options.chunks
@options.one("--begin-at", float, "0", "The Unix time given to fleet-machine as --preempt-from.")
@census_port
@dask_options
def fleet_night(
    record: Path,
    notes: tuple[str, ...],
    workers: int,
    cluster_file: str,
    timeout: float,
    seed: int,
    users: int,
    total: int,
    chunks: list[int],
    begin_at: float,
    port: int | None,
    dask: str | None,
    tls: str | None,
) -> None:
    """Many users' analyses at once, on data that the workers generate. Give it new workers.

    The record's ``tasks`` and ``floor`` leave out the joins.
    """
    cases = generated_mix(users, total, chunks, seed)
    arrays = [case for case in cases if case.name != "join"]
    prepare(arrays)
    known = {
        "workers": workers,
        "clients": users,
        "tasks": sum(case.reference().tasks for case in arrays),
        "bytes": sum(case.inputs.total_bytes for case in cases),
        "floor": sum(case.reference().work for case in arrays) / workers,
    }
    with recording(record, notes, **known) as row, ExitStack() as stack:
        with deadline(timeout):
            warm_up(stack.enter_context(join(cluster_file, dask, tls, workers, row)), workers)
            start = SPAWN.Event()
            where = (row["engine"], dask or cluster_file)
            analysts = [stack.enter_context(Child(analyse, *where, c, start, tls)) for c in cases]
            for analyst in analysts:
                analyst.receive()
        stack.enter_context(census(port, row))
        if not dask:
            stack.enter_context(monitor(cluster_file, row))
        if begin_at:
            row["seconds_late"] = max(0, time.time() - begin_at)
            time.sleep(max(0, begin_at - time.time()))
        row["began"], began = time.time(), time.monotonic()
        start.set()
        outcomes = [_outcome(analyst, began, timeout) for analyst in analysts]
        _judge(row, [case.path().stem for case in cases], outcomes, timeout)


def _outcome(analyst: Child[float], began: float, timeout: float) -> float | str:
    try:
        return round(analyst.receive(max(0.0, began + timeout - time.monotonic())) - began, 1)
    except TimeoutError:
        return "unfinished"
    except (ChildError, WrongAnswerError) as error:
        return f"{type(error).__name__}: {error}"[:1000]


def _judge(row: Row, names: list[str], outcomes: list[float | str], timeout: float) -> None:
    """An analysis that gave no right answer counts as waiting until the timeout."""
    waits = [timeout if isinstance(outcome, str) else outcome for outcome in outcomes]
    row["analyses"] = list(zip(names, outcomes, strict=True))
    row["median_wait"] = statistics.median(waits)
    if failures := [outcome for outcome in outcomes if isinstance(outcome, str)]:
        kinds = ", ".join(sorted({failure.partition(":")[0] for failure in failures}))
        raise ChildError(f"{len(failures)} analyses had no right answer in {timeout:g} s: {kinds}")
    row["seconds"] = max(waits)
    row["ended"] = row["began"] + row["seconds"]
