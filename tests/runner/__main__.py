"""Run stages from one queue, on the cores that this process may use.

Other arguments go to pytest, and choose among the stages' tests.
"""

import argparse
import compileall
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from tests.runner import costs
from tests.runner.machine import Machine
from tests.runner.plan import Job, command_jobs, pytest_jobs, record_lines, rounds
from tests.runner.run import PYTEST, Run
from tests.runner.stages import STAGES, Tests
from tests.runner.summary import print_summary, tally

CODE = "src", "tests", "benchmarks", "chaos"
FAILURES = Path("build/failures.json")
TICK_SECONDS = 0.25
PROGRESS_SECONDS = 60
MEMORY_SHARE = 0.75  # of what is available at the start


def collect(options: list[str], any_stage: str) -> list[tuple[str, str, int]]:
    """Each test that these options choose, with its stage and the cores that it needs."""
    variables = os.environ | {"PYTHONDONTWRITEBYTECODE": ""}  # so that no job rewrites asserts
    with tempfile.TemporaryDirectory() as folder:
        listing = Path(folder, "tests.json")
        command = [*PYTEST, "--collect-only", "-qq", f"--list-to={listing}", *options]
        ran = subprocess.run(command, env=variables, stdout=subprocess.PIPE, text=True)
        listed = json.loads(listing.read_text()) if listing.exists() else []
    if ran.returncode:
        print(ran.stdout, flush=True)
        if all(stage for _, stage, _ in listed):
            sys.exit("pytest found no tests, or could not collect them.")
    return [(test, stage or any_stage, cores) for test, stage, cores in listed]


def plan(stages: list[str], options: list[str], only_failures: bool) -> list[Job]:
    record = costs.read()
    of_tests = [name for name in stages if isinstance(STAGES[name], Tests)]
    listed = collect(options, of_tests[0]) if of_tests else []
    if only_failures:
        failed = json.loads(FAILURES.read_text()) if FAILURES.exists() else []
        stages = [name for name in STAGES if name in failed]
        listed = [each for each in listed if each[0] in failed]
    else:
        listed = [each for each in listed if each[1] in stages]
    return [*command_jobs(stages, record), *pytest_jobs(listed, record)]


def work_through(
    jobs: list[Job], runs: list[Run], folder: Path, options: list[str], weigh: bool
) -> None:
    megabytes = MEMORY_SHARE * psutil.virtual_memory().available / 1e6
    machine = Machine(sorted(os.sched_getaffinity(0)), megabytes, jobs)
    waiting = machine.waiting
    running: list[Run] = []
    weighed = shown = time.monotonic()
    with ThreadPoolExecutor(1) as tidier:
        while waiting or running:
            busy = watch_cores()
            for run in list(running):
                run.poll()
                if run.spent:
                    running.remove(run)
                    tidier.submit(run.tidy)
            while chosen := machine.take([run.placed for run in running], busy):
                runs.append(Run(chosen.job, chosen.cores, folder / str(len(runs)), options))
                running.append(runs[-1])
            if weigh and time.monotonic() > weighed + 2:
                note_memory(running)
                weighed = time.monotonic()
            if time.monotonic() > shown + PROGRESS_SECONDS:
                print(f"{len(running)} jobs run and {len(waiting)} wait; {tally(runs)}", flush=True)
                shown = time.monotonic()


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
        run.megabytes = max(run.megabytes, sum(sizes.get(pid, 0) for pid in family) / 1e6)


def record(runs: list[Run], is_everything: bool) -> None:
    new: dict[str, costs.Cost] = {}
    for run in runs:
        for name, cost in record_lines(run.job, run.spent, run.seconds):
            new[name] = new[name].plus(cost) if name in new else cost
    costs.write(new if is_everything else costs.read() | new)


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
    runs: list[Run] = []
    for some in rounds(jobs):
        work_through(some, runs, folder, options, arguments.record)

    failures = [name for run in runs for name in run.failures]
    FAILURES.parent.mkdir(exist_ok=True)
    FAILURES.write_text(json.dumps(failures))
    if arguments.record:
        record(runs, arguments.stages == "all" and not (options or arguments.failed))
    if not failures:
        shutil.rmtree(folder, ignore_errors=True)
    print_summary(runs, began, time.monotonic())
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
