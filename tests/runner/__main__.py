"""Run stages from one queue, on the cores that this process may use.

Other arguments go to pytest, and choose among the stages' tests.
"""

import argparse
import compileall
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path

import psutil

from tests.runner import costs
from tests.runner.machine import Machine
from tests.runner.plan import Job, command_jobs, pytest_jobs, record_lines
from tests.runner.run import PYTEST, Run
from tests.runner.stages import STAGES, Tests
from tests.runner.summary import print_summary, tally

CODE = "src", "tests", "benchmarks", "chaos"
FAILURES = Path("build/failures.json")
TICK_SECONDS = 0.25
SMOOTHING = 0.2  # the weight of the last tick, in how busy a core has lately been
WEIGHING_SECONDS = 4
PROGRESS_SECONDS = 60
MEMORY_SHARE = 0.75  # of what is available at the start
CORES_PER_COLLECTOR = 4
NO_TESTS = 5  # pytest's status


def collect(options: list[str], any_stage: str) -> list[tuple[str, str, int]]:
    """Each test that these options choose, with its stage and the cores that it needs."""
    variables = os.environ | {"PYTHONDONTWRITEBYTECODE": ""}  # so that no job rewrites asserts
    parts = len(os.sched_getaffinity(0)) // CORES_PER_COLLECTOR or 1

    def collect_part(part: int) -> list[tuple[str, str, int]]:
        with tempfile.TemporaryDirectory() as folder:
            listing = Path(folder, "tests.json")
            command = [*PYTEST, "--collect-only", "-qq", f"--list-to={listing}"]
            command += [f"--part={part}/{parts}", *options]
            ran = subprocess.run(command, env=variables, stdout=subprocess.PIPE, text=True)
            listed = json.loads(listing.read_text()) if listing.exists() else []
        if ran.returncode not in (0, NO_TESTS):
            print(ran.stdout, flush=True)
            if all(stage for _, stage, _ in listed):
                sys.exit("pytest could not collect the tests.")
        return [(test, stage or any_stage, cores) for test, stage, cores in listed]

    with ThreadPoolExecutor(parts) as pool:  # a file that is named in the options is in each part
        found = dict.fromkeys(chain.from_iterable(pool.map(collect_part, range(parts))))
    return list(found) or sys.exit("pytest found no tests.")


def plan(stages: list[str], options: list[str], only_failures: bool) -> list[Job]:
    record, cores = costs.read(), len(os.sched_getaffinity(0))
    of_tests = [name for name in stages if isinstance(STAGES[name], Tests)]
    listed = collect(options, of_tests[0]) if of_tests else []
    if only_failures:
        failed = json.loads(FAILURES.read_text()) if FAILURES.exists() else []
        stages = [name for name in STAGES if name in failed]
        listed = [each for each in listed if each[0] in failed]
    else:
        listed = [each for each in listed if each[1] in stages]
    return [*command_jobs(stages, record), *pytest_jobs(listed, record, cores)]


def work_through(jobs: list[Job], folder: Path, options: list[str]) -> list[Run]:
    available, cores = psutil.virtual_memory().available, sorted(os.sched_getaffinity(0))
    machine = Machine(cores, MEMORY_SHARE * available / 1e6, jobs)
    waiting = machine.waiting
    runs: list[Run] = []
    running: list[Run] = []
    busy = watch_cores()
    weighed = shown = time.monotonic()
    with ThreadPoolExecutor(1) as tidier:
        while waiting or running:
            busy = [a + SMOOTHING * (b - a) for a, b in zip(busy, watch_cores(), strict=True)]
            for run in list(running):
                run.poll()
                if run.spent:
                    running.remove(run)
                    tidier.submit(run.tidy)
            has_room = psutil.virtual_memory().available > (1 - MEMORY_SHARE) * available
            while (has_room or not running) and (
                chosen := machine.take([run.placed for run in running], busy)
            ):
                runs.append(Run(chosen.job, chosen.cores, folder / str(len(runs)), options))
                running.append(runs[-1])
            if time.monotonic() > weighed + WEIGHING_SECONDS:
                note_memory(running)
                weighed = time.monotonic()
            if time.monotonic() > shown + PROGRESS_SECONDS:
                used = f"{sum(busy[core] for core in cores):.0f} busy cores"
                print(f"{len(running)} jobs run on {used} and {len(waiting)} wait;", end=" ")
                print(tally(runs), flush=True)
                shown = time.monotonic()
    return runs


def watch_cores() -> list[float]:
    """Wait a tick, and give the part of each core that went to anything but filling slack."""
    before = psutil.cpu_times(percpu=True)
    time.sleep(TICK_SECONDS)
    return [
        1 - (b.idle + b.iowait + b.nice - a.idle - a.iowait - a.nice) / (sum(b) - sum(a) or 1)
        for a, b in zip(before, psutil.cpu_times(percpu=True), strict=True)
    ]


def note_memory(running: list[Run]) -> None:
    children, sizes = defaultdict(list), {}
    for process in psutil.process_iter(["ppid", "memory_info"]):
        children[process.info["ppid"]].append(process.pid)
        if memory := process.info["memory_info"]:
            sizes[process.pid] = memory.rss - memory.shared
    for run in running:
        family = [run.keeper.pid]
        for pid in family:
            family += children[pid]
        run.megabytes.append(sum(sizes.get(pid, 0) for pid in family) / 1e6)


def costs_of(runs: list[Run]) -> dict[str, costs.Cost]:
    new: dict[str, costs.Cost] = {}
    for run in runs:
        megabytes = statistics.fmean(run.megabytes or [0])
        for name, cost in record_lines(run.job, run.spent, run.seconds, megabytes):
            new[name] = new[name].plus(cost) if name in new else cost
    return new


def main() -> int:
    parser = argparse.ArgumentParser("tests.runner", description=__doc__, allow_abbrev=False)
    parser.add_argument("--stages", default="quick,slow,bugs", help=f"all, or {','.join(STAGES)}")
    parser.add_argument("--failed", action="store_true", help="the last run's, of whatever stage")
    parser.add_argument("--record", action="store_true", help=f"update {costs.RECORD}")
    arguments, options = parser.parse_known_args()
    stages = list(STAGES) if arguments.stages == "all" else arguments.stages.split(",")
    if unknown := set(stages) - set(STAGES):
        parser.error(f"no such stages: {sorted(unknown)}")

    began = time.monotonic()
    for code in CODE:  # once, and not in each of thousands of processes
        compileall.compile_dir(code, quiet=2, workers=len(os.sched_getaffinity(0)))
    if not (jobs := plan(stages, options, arguments.failed)):
        sys.exit("There is nothing to run.")
    folder = Path(tempfile.mkdtemp(prefix="tests-"))  # a short name, since sockets go under it
    print(f"{len(jobs)} jobs on {len(os.sched_getaffinity(0))} cores, in {folder}", flush=True)
    runs = work_through(jobs, folder, options)

    failures = [name for run in runs for name in run.failures]
    FAILURES.parent.mkdir(exist_ok=True)
    FAILURES.write_text(json.dumps(failures))
    is_everything = arguments.stages == "all" and not (options or arguments.failed)
    if arguments.record:
        costs.write(costs_of(runs) if is_everything else costs.read() | costs_of(runs))
    if is_everything:  # outside the checkout, which may be about to go
        costs.write(costs_of(runs), kept := folder.with_suffix(".tsv"))
        print(f"To refresh the record from this run: cp {kept} {costs.RECORD}")
    if not failures:
        shutil.rmtree(folder, ignore_errors=True)
    print_summary(runs, began, time.monotonic())
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
