"""The check of a release: nine runs of ``tests.outside``, and the sums of their verdicts.

    python -m tests.outside.closing FOLDER [--first-seed N] [--seconds S] [--only NAME ...]

The night has all the cores, and then the rest have two each. On 16 that takes about nine minutes.
"""

import argparse
import os
import queue
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.outside import record
from tests.outside.checker import check

_WORKERS = "kill_worker crash_worker pause_worker cut_worker orphan_worker drain_worker"
_SCHEDULER = "kill_scheduler stop_scheduler pause_scheduler cut_scheduler"
_FILES = "own_files retry_own_files logged_files cancel_writers skip_existing"
_WRITES = "write_zarr write_frames append_zarr overwrite_netcdf read_netcdf append_to_ledger"
_KEPT = "publish read_dataset futures persist detach collect at_most_once"
_CODE = "settings read_settings edit_module persisted_in_a_task notebook"
_QUICK = "--lease 5 --gap 1.5 --threads 4"
RUNS = {
    "night": "--clients 60 --threads 1 --slots 3 --storage --gap 2 --seconds 100 --workloads night",
    "defaults": "--gap 2 --threads 4",
    "disks": "--lease 6 --gap 2 --standby --mirror --storage --disks 1500 --spill-disks 300",
    "files": f"{_QUICK} --workloads {_FILES} --faults {_WORKERS} {_SCHEDULER} kill_client",
    "code": f"{_QUICK} --workloads {_CODE} cancel retry",
    "pools": f"{_QUICK} --workloads {_KEPT} {_CODE} --faults drain_pool kill_worker pause_worker"
    " drain_worker kill_scheduler kill_client",
    "bucket": f"{_QUICK} --bucket --mirror --disks 1500 --workloads {_KEPT} write_to_bucket"
    " settings read_settings --faults pause_bucket cut_bucket drain_pool kill_pool kill_worker"
    " kill_scheduler unplug_scheduler wipe_scheduler rewind_scheduler",
    "data": f"{_QUICK} --data-disk 600 --disks 1500 --workloads {_FILES} {_WRITES} read_file"
    " --faults fill_data slow_data hang_data slow_state kill_worker crash_worker cut_worker",
    "standby": "--lease 6 --gap 2 --threads 4 --standby --storage"
    f" --faults {_SCHEDULER} kill_worker cut_worker drain_pool",
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seconds", default="200", help="of faults, in each run but the night")
    parser.add_argument("--only", nargs="+", choices=RUNS, default=list(RUNS))
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    options.folder.mkdir(parents=True)
    count, lanes = min(max(len(cores) // 2, 1), len(options.only)), queue.SimpleQueue()
    for lane in range(count):
        lanes.put(",".join(map(str, cores[lane::count])))

    def run(name: str) -> Counter:
        folder, seed = options.folder / name, options.first_seed + list(RUNS).index(name)
        lane = lanes.get()
        command = ["taskset", "-c", lane] * (name != "night")
        command += [sys.executable, "-m", "tests.outside"]
        command += ["--folder", folder, "--seed", str(seed), "--seconds", options.seconds]
        with folder.with_suffix(".txt").open("w") as output:
            subprocess.run([*command, *RUNS[name].split()], stdout=output, stderr=output)
        lanes.put(lane)
        try:
            verdict = check(record.read(folder))
        except (OSError, ValueError):
            print(f"| {name} | {seed} | It did not end: see {output.name} |", flush=True)
            return Counter({"BREACH: the harness works": 1})
        sums = [
            sum(n for what, n in verdict.counts.items() if what.startswith(kind))
            for kind in ("fault", "operation", "checked", "excused")
        ]
        row = [name, seed, *sums, len(verdict.breaches), f"{verdict.longest_wait:.0f} s"]
        print("|", " | ".join(map(str, row)), "|", flush=True)
        return verdict.counts + Counter(f"BREACH: {promise}" for promise, _ in verdict.breaches)

    print("| Run | Seed | Faults | Operations | Checks | Excuses | Breaches | Longest calm wait |")
    counts = run("night") if "night" in options.only else Counter()
    with ThreadPoolExecutor(count) as pool:
        counts = sum(pool.map(run, [x for x in options.only if x != "night"]), counts)
    print(*(f"{n:7}  {what}" for what, n in sorted(counts.items())), sep="\n")
    return any(what.startswith("BREACH") for what in counts)


if __name__ == "__main__":
    sys.exit(main())
