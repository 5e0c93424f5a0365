"""Run a cluster under load and faults, record what its clients see, and judge the record.

    python -m tests.outside --seed 1 --seconds 120
    python -m tests.outside --faults kill_worker pause_worker --workloads publish read_dataset
    python -m tests.outside --standby --mirror --storage --disks 2000 --spill-disks 300
    python -m tests.outside --spill-disks 300 --memory-limit 700MB --workloads publish_large
    python -m tests.outside --bucket --mirror --data-disk 500
    python -m tests.outside --clients 60 --threads 1 --workloads night
    python -m tests.outside --check FOLDER      # judge a record again

It uses only the public commands and client. It needs root, ``unshare``, ``nsenter``, ``ip`` and
``nft``, and makes a network of its own. Disks need ``mkfs.ext4`` and loop devices too. It exits 1
if a promise is broken. A seed decides each operation's graph, but not the timing, so it does not
repeat a run.
"""

import argparse
import os
import re
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from tests.outside import faults, features, night, record, workloads  # noqa: F401 - adds workloads
from tests.outside.checker import PROMISE_SECONDS, check
from tests.outside.cluster import USERS, Cluster, send, until
from tests.outside.excuses import keys_to_explain
from tests.outside.timeline import Timeline


def parse() -> argparse.Namespace:
    layout = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(
        "python -m tests.outside", None, __doc__, formatter_class=layout
    )
    add = parser.add_argument
    add("--check", type=Path, metavar="FOLDER", help="only judge the record of an earlier run")
    add("--folder", type=Path, help="a new one, for the record, the data and the logs")
    add("--seed", type=int, default=0)
    add("--seconds", type=float, default=120, help="of faults")
    add("--faults", nargs="*", choices=faults.WEIGHTS, default=list(faults.WEIGHTS))
    add("--gap", type=float, default=3, help="the mean seconds between faults")
    add("--overlap", type=int, default=2, help="the most faults at once")
    add("--workloads", nargs="+", choices=workloads.WEIGHTS, default=workloads.usual())
    add("--clients", type=int, default=3, help="each is another user's")
    add("--threads", type=int, default=3, help="in each client")
    add("--workers", type=int, default=4)
    add("--slots", type=int, default=2)
    add("--memory-limit", default="2GB")
    add("--lease", type=float, default=15)
    add("--storage", action="store_true", help="give the scheduler a --checkpoint-dir")
    add("--multiplexer", action="store_true", help="give it --direct-connections 0")
    add("--standby", action="store_true", help="run a second scheduler, on another machine")
    add("--mirror", action="store_true", help="give it a --state-mirror")
    add("--disks", type=int, metavar="MB", help="give each of those folders a disk, with faults")
    add("--spill-disks", type=int, metavar="MB", help="the same for each worker's --spill-dir")
    add("--data-disk", type=int, metavar="MB", help="and for the folder that tasks write")
    add("--bucket", action="store_true", help="a mock of S3, for checkpoints and for data")
    return parser.parse_args()


def start_clients(cluster: Cluster, machines: list, threads: int) -> None:
    options = cluster.options
    for number, machine in enumerate(machines):
        words = cluster.folder, cluster.users[number], options.seed, threads
        machine.start(sys.executable, "-m", "tests.outside.analyst", *words, *options.workloads)


def await_clients(cluster: Cluster) -> None:
    """For longer than any operation is allowed. Those that are left show where they are."""

    def recorded() -> int:
        return sum(x.stat().st_size for x in (cluster.folder / "record").glob("c*.*"))

    before = -1
    while before < (before := recorded()):  # an audit of much data takes long
        until(lambda: all(x.has_ended() for x in cluster.clients), PROMISE_SECONDS + 40)
    for machine in cluster.clients:
        if not machine.has_ended():
            status = cluster.command("status", "--json").stdout
            (cluster.folder / "output" / f"status-{machine.name}").write_text(status)
            cluster.note("lingered", machine=machine.name)
            send(machine.family()[:1], signal.SIGUSR1)
            time.sleep(1)
            machine.kill()
        elif machine.process.returncode:
            cluster.note("exited", machine=machine.name, status=machine.process.returncode)


def record_story(cluster: Cluster, op: str, key: str) -> None:
    """Where a value's copies were, and when each went."""
    told = cluster.command("why", key, cluster.logs).stdout
    lines = re.findall(r"^  (\S+ \S+)  scheduler +(.*)$", told, re.MULTILINE)
    lines = [(datetime.fromisoformat(when).timestamp(), what) for when, what in lines]
    cluster.note("story", op=op, key=key, lines=lines)


def run(folder: Path, options: argparse.Namespace) -> None:
    cluster = Cluster(folder, options)
    try:
        if "night" in options.workloads:
            night.prepare()
        cluster.start()
        workloads.make_arrays(folder / "data")
        cluster.note("begin", **vars(options))
        start_clients(cluster, cluster.clients, options.threads)
        until(lambda: len(list((folder / "record").glob("c*.1"))) == options.clients, 300)
        time.sleep(3)
        nemesis = faults.Faults(cluster, options.seed)
        nemesis.run(options.faults, options.seconds, options.gap, options.overlap)
        (folder / "stop").touch()
        await_clients(cluster)
        start_clients(cluster, cluster.clients[: len(USERS)], threads=0)
        await_clients(cluster)
        status = cluster.command("status", "--json").stdout
        (folder / "output" / "status").write_text(status)
        cluster.note("end")
    finally:
        cluster.close()
    for machine in cluster.machines:
        output = machine.output.read_text(errors="replace")
        if "Traceback" in output:
            cluster.note(
                "traceback", machine=machine.name, text=output.split("Traceback")[1][:2000]
            )
    replay = cluster.command("replay", cluster.logs)
    cluster.note("replay", status=replay.returncode, text=(replay.stdout + replay.stderr)[-500:])
    keys = keys_to_explain(Timeline(record.read(folder)))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda x: record_story(cluster, *x), keys))


def main() -> int:
    options = parse()
    if not (folder := options.check):
        if os.environ.get("OUTSIDE_UNSHARED") != str(os.getpid()):
            own = {"OUTSIDE_UNSHARED": str(os.getpid()), "AWS_EC2_METADATA_DISABLED": "true"}
            os.execvpe("unshare", ["unshare", "--net", "--mount", *sys.orig_argv], os.environ | own)
        for number in signal.SIGTERM, signal.SIGINT:  # children would inherit an ignored one
            signal.signal(number, signal.default_int_handler)
        folder = Path(options.folder or tempfile.mkdtemp(prefix="outside-")).resolve()
        print(f"The record and the logs are in {folder}", flush=True)
        run(folder, options)
    print(verdict := check(record.read(folder)))
    return 1 if verdict.breaches else 0


if __name__ == "__main__":
    sys.exit(main())
