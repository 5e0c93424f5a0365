"""Commands that run a cluster's processes: ``scheduler``, ``worker`` and ``up``."""

import os
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final

import click

from tidegraph.cli.paths import FOLDER, STORAGE, bucket, several
from tidegraph.cli.settings import (
    Command,
    Several,
    address,
    cluster_file,
    flag_name,
    from_file,
    host_and_ports,
    in_file_for,
    mind_ignored,
    positive_seconds,
    require_on,
    resources,
    seconds,
    setting,
    settings,
    size,
    variable_names,
)
from tidegraph.net import shape
from tidegraph.net.sockets import address_of, is_wildcard

if TYPE_CHECKING:
    from tidegraph.eventlog import LogSettings
    from tidegraph.runtime.scheduler import SchedulerConfig
    from tidegraph.runtime.scheduler.driver import Service
    from tidegraph.runtime.worker.config import WorkerConfig

_AUTO: Final = "auto"
_LEAST_SLOT_BYTES: Final = 500_000_000  # a container may have many cores and little memory


def _slots(text: str) -> int | str:
    if text != _AUTO and not (str(text).isdecimal() and int(text)):
        raise ValueError(f"{text!r} is neither a positive number nor {_AUTO}")
    return text if text == _AUTO else int(text)


_advertise = setting(
    "--advertise", metavar="HOST", help="The host that others dial, if not the one listened on."
)

_event_log = settings(
    setting(
        "--log-dir",
        type=FOLDER,
        help="Where event logs go. By default the scheduler's go beside the cluster file, and a "
        "worker's join them if it can write there, and otherwise go under --spill-dir or /var/tmp.",
    ),
    setting(
        "--log-limit",
        type=size,
        help="How much one process's event log may fill.  [default: 4GiB; 256MiB for a worker]",
    ),
    setting("--log-ship-dir", type=FOLDER, help="A folder on shared storage to mirror the log to."),
)

_scheduler = settings(
    setting(
        "--listen",
        type=address,
        metavar="HOST:PORT",
        default="127.0.0.1:0",
        help="Port 0 keeps the port in an existing cluster file, or else takes any.",
    ),
    setting(
        "--http",
        type=address,
        metavar="HOST:PORT",
        help="Where to serve the dashboard, /metrics and /healthz.",
    ),
    setting(
        "--tls/--no-tls", default=None, help="Encrypt links.  [default: off loopback, or as before]"
    ),
    setting(
        "--lease",
        type=positive_seconds,
        metavar="SECONDS",
        default="15",
        help="How long a worker may be silent before it is given up.",
    ),
    setting(
        "--client-wait",
        type=seconds,
        default="3600",
        help="How long the jobs and data of a client that is cut off or asleep are kept.",
    ),
    setting(
        "--memory-budget",
        type=size,
        default="12GiB",
        help="The scheduler's memory for graphs. Past it, large graphs queue.",
    ),
    setting(
        "--checkpoint-seconds",
        type=seconds,
        default="0.5",
        help="The least time between a graph's checkpoints, which bound what a loss can undo. "
        "They are further apart when they cost more; 0 for none.",
    ),
    # With it, losing all 800 workers reran 2.3% of a graph, and a calm run was no slower. Off,
    # since only the operator knows of such a folder. Give one if most workers can go at once. See
    # journal/runs-of-the-rebuilt-scheduler.md.
    setting(
        "--checkpoint-dir",
        type=STORAGE,
        help="A folder that every worker sees at this path. Checkpoints go there, where they "
        "outlive all workers, instead of into other workers' memory.",
    ),
    setting(
        "--checkpoint-bucket",
        type=bucket,
        metavar="URL",
        help="For workers that share no folder, such as s3://bucket/prefix. Checkpoints go there, "
        "encrypted. The scheduler and each worker use their own credentials, as fsspec finds them.",
    ),
    setting(
        "--drain-space",
        type=size,
        default="4GiB",
        help="How much of the state's disk may hold the data of draining workers, where "
        "neither other workers nor storage take it.",
    ),
    setting(
        "--shared",
        cls=Several,
        type=several,
        metavar="PATH[:PATH...]",
        help="Folders that every worker must have. One that lacks any takes no task. Mark each "
        "with `tidegraph share`, unless it is itself a network's mount.",
    ),
    setting(
        "--compare-mounts/--no-compare-mounts",
        default=True,
        help="Without --shared, run nothing on a worker that lacks a mount which the client or "
        "another worker has. Turn it off if tasks need no shared folder.",
    ),
    setting("--state/--no-state", default=True, help="Keep what a restart needs to resume graphs."),
    setting(
        "--state-dir",
        type=FOLDER,
        help="Where to keep it.  [default: state, in the private folder beside the cluster file]",
    ),
    setting(
        "--state-mirror",
        type=FOLDER,
        help="For a second copy on other storage, from which a lost or old state catches up.",
    ),
    setting(
        "--direct-connections",
        type=click.IntRange(0),
        default=64,
        help="With more workers than this, a second process serves new connections' sockets.",
    ),
    setting("--spool-dir", type=FOLDER, help="Where recipes wait.  [default: $TMPDIR]"),
    setting(
        "--spool-memory",
        type=size,
        default="1GiB",
        help="Memory for recipes while their disk is full. Past it, graphs that bring more fail.",
    ),
)

_worker = settings(
    setting(
        "--slots",
        type=_slots,
        metavar="N|auto",
        help="Tasks that a worker runs at once; auto divides the cores among the workers.  "
        "[default: auto, or 1 if the workers' number, memory limit or resources are given]",
    ),
    setting(
        "--memory-limit",
        type=size,
        help="For each worker.  [default: an equal share of what the machine allows]",
    ),
    setting(
        "--resources",
        cls=Several,
        type=resources,
        metavar="NAME=N[,NAME=N...]",
        help="What each worker has for the tasks that ask for it, such as GPU=1.",
    ),
    setting(
        "--machine-variables",
        cls=Several,
        type=variable_names,
        metavar="NAME[,NAME...]",
        help="Environment variables that tasks' own code takes from the worker, such as "
        "SCRATCH or AWS_*.",
    ),
    setting("--spill-dir", type=FOLDER, help="Where values overflow to.  [default: $TMPDIR]"),
    setting(
        "--share-memory/--no-share-memory",
        default=True,
        help="Share values between workers on one machine, rather than send them.",
    ),
    setting(
        "--drain-grace",
        type=seconds,
        default="30",
        help="From SIGTERM, how long a worker may take to hand over its data.",
    ),
    setting(
        "--confine/--no-confine",
        default=True,
        help="Keep tasks from other processes, and from all files but software and their data.",
    ),
    setting(
        "--allow-untraced/--no-allow-untraced",
        default=False,
        help="Run analysts' code where ptrace is refused, without the promises about its files.",
    ),
    setting(
        "--data",
        cls=Several,
        type=several,
        metavar="PATH[:PATH...]",
        help="Folders that tasks may read and write, besides the temporary ones.  "
        "[default: the working folder, and usual mounts such as /data and /scratch]",
    ),
    setting(
        "--read-only",
        cls=Several,
        type=several,
        metavar="PATH[:PATH...]",
        help="More that tasks may read, such as inputs, or software outside the usual places.",
    ),
    setting(
        "--hide",
        cls=Several,
        type=several,
        metavar="PATH[:PATH...]",
        help="Files and folders inside those that tasks are not to see.",
    ),
)


@click.command(cls=Command)
@settings(cluster_file, _scheduler, _advertise, _event_log)
# With it, a successor takes over a second after a crash. Off, so that a scheduler started twice by
# mistake says so. Turn it on for a spare on another machine. See journal/restart.md.
@setting(
    "--standby/--no-standby",
    default=False,
    help="If another scheduler has the state folder, wait, and take over when it ends or freezes.",
)
def scheduler(**options: Any) -> None:
    """Run a scheduler, and write the cluster file once it is ready."""
    from tidegraph.runtime.scheduler import run_scheduler

    if options["standby"] and not options["state"]:
        raise click.UsageError("--standby needs a state folder to take over")
    run_scheduler(_scheduler_config(options), _services(options))


@click.command(cls=Command)
@cluster_file
@setting(
    "--count",
    type=click.IntRange(1),
    help="How many workers to run, and to replace if they are killed.  "
    f"[default: 1, or with auto slots one for every {shape.MOST_SLOTS} cores]",
)
@_worker
@setting(
    "--listen",
    type=host_and_ports,
    metavar="HOST:PORT[-PORT]",
    help="For peers.  [default: any port, on the interface that reaches the scheduler]",
)
@setting(
    "--interface",
    type=address_of,
    metavar="NAME",
    help="The network interface for peers, such as ib0, in place of --listen's host.",
)
@_advertise
@setting("--machine", help="The same for workers that fail together.  [default: the host name]")
@setting("--label", help="Any text, such as a batch job's id, for status --json to show.")
@_event_log
def worker(count: int | None, listen: tuple[str, int, int] | None, **options: Any) -> int:
    """Run workers. They wait for the scheduler, and follow it across its restarts."""
    from tidegraph.runtime.worker.launcher import run_workers
    from tidegraph.runtime.worker.memory import machine_memory

    host, first, last = listen or ("", 0, 0)
    if options["interface"] and not is_wildcard(host):
        raise click.UsageError("--interface and the host in --listen say the same: give only one")
    host = options["interface"] or host
    ports = last - first + 1
    if options["slots"] == _AUTO or not (options["slots"] or count or _is_sized(options)):
        cores = min(shape.usable_cores(), max(1, machine_memory() // _LEAST_SLOT_BYTES))
        if first and not count:
            count = min(ports, shape.whole_machine(cores).workers)
        count, options["slots"] = shape.whole_machine(cores, count)
    if first and count and ports < count:
        raise click.UsageError(f"{count} workers need as many ports, and --listen has too few")
    return run_workers(_worker_config(options, host, (first, last)), count)


@click.command(cls=Command)
@cluster_file
@setting(
    "--workers",
    type=click.IntRange(1),
    help="How many to run.  [default: enough for a slot a core; with auto slots, two or more]",
)
@settings(_worker, _scheduler, _advertise, _event_log)
def up(workers: int | None, **options: Any) -> None:
    """Run a scheduler and workers on this machine, until interrupted."""
    from tidegraph.cli.local_workers import local_workers
    from tidegraph.net.auth.clusterfile import workers_file
    from tidegraph.net.sockets import split_address
    from tidegraph.runtime.scheduler import run_scheduler

    guards = guards_in_file() if options["confine"] else ()
    places = ("state-dir", "state-mirror") if options["state"] else ()
    mind_ignored("worker", vital=guards)
    mind_ignored("scheduler", vital=("checkpoint-dir", "checkpoint-bucket", "tls", *places))
    if options["slots"] == _AUTO:
        count, options["slots"] = shape.whole_machine(shape.usable_cores(), workers, alone=True)
    else:
        count, options["slots"] = shape.local_cluster(workers, options["slots"], _is_sized(options))
    host, _ = split_address(options["listen"])
    as_worker = options | {"cluster_file": workers_file(options["cluster_file"])}
    with local_workers(_worker_config(as_worker, host, (0, 0)), count) as start_workers:
        run_scheduler(_scheduler_config(options), [*_services(options), start_workers])


def guards_in_file() -> dict[str, list[str]]:
    """The settings that confine a worker's tasks, which no way of starting one may leave out."""
    given, options = in_file_for("worker"), {flag_name(option): option for option in worker.params}
    return {
        name: from_file(options[name], given[name])
        for name in ("data", "read-only", "hide")
        if name in given
    }


def _is_sized(options: dict[str, Any]) -> bool:
    return bool(options["memory_limit"] or options["resources"])


def _log(options: dict[str, Any], folder: Path | None) -> "LogSettings":
    from tidegraph.eventlog import LogSettings

    return LogSettings(folder, options["log_limit"] or 0, options["log_ship_dir"])


def _scheduler_config(options: dict[str, Any]) -> "SchedulerConfig":
    from tidegraph.net.auth.clusterfile import private_folder
    from tidegraph.protocol.scheduler_io import SchedulerSettings
    from tidegraph.runtime.scheduler import SchedulerConfig

    require_on("state", "state_dir", "state_mirror")
    if options["checkpoint_dir"] and options["checkpoint_bucket"]:
        raise click.UsageError("give --checkpoint-dir or --checkpoint-bucket, not both")
    path: Path = options["cluster_file"]
    state_dir = options["state_dir"] or private_folder(path) / "state"
    return SchedulerConfig(
        cluster_file=path,
        listen=options["listen"],
        advertise=options["advertise"] or "",
        tls=options["tls"],
        client_wait=options["client_wait"],
        shared=[os.path.abspath(x) for x in options["shared"] or ()],
        compares_mounts=options["compare_mounts"] and not options["shared"],
        settings=SchedulerSettings(
            lease=options["lease"],
            memory_budget=options["memory_budget"],
            checkpoint_seconds=options["checkpoint_seconds"],
        ),
        log=_log(options, options["log_dir"] or path.with_name(f"{path.stem}-logs")),
        spool_dir=options["spool_dir"],
        spool_memory=options["spool_memory"],
        checkpoint_dir=options["checkpoint_dir"],
        checkpoint_bucket=options["checkpoint_bucket"] or "",
        state_dir=state_dir if options["state"] else None,
        drain_space=options["drain_space"],
        state_mirror=options["state_mirror"] if options["state"] else None,
        standby=options.get("standby", False),
        direct_connections=options["direct_connections"],
    )


def _services(options: dict[str, Any]) -> list["Service"]:
    if options["http"] is None:
        return []
    from tidegraph.dashboard import serving

    return [lambda driver: serving(driver, options["http"])]


def _worker_config(options: dict[str, Any], host: str, ports: tuple[int, int]) -> "WorkerConfig":
    from tidegraph.runtime.worker.config import WorkerConfig

    require_on("confine", "hide", "read_only")
    ctx = click.get_current_context()
    if "data" in in_file_for(str(ctx.command.name)) and not options["data"]:
        raise click.UsageError(f"data in {ctx.meta['config']} must name a folder")
    spill_dir = options["spill_dir"]
    if spill_dir and options["confine"]:
        # A folder that can be hidden, since on NFS even a deleted file has a name.
        spill_dir /= f"tidegraph-spill-{os.geteuid()}"
    return WorkerConfig(
        cluster_file=options["cluster_file"],
        slots=options["slots"] or 1,
        memory_limit=options["memory_limit"] or 0,
        host=host,
        ports=ports,
        advertise=options["advertise"] or "",
        machine=options.get("machine") or "",
        label=options.get("label") or "",
        resources=dict(options["resources"]),
        machine_variables=options["machine_variables"],
        spill_dir=spill_dir,
        share_memory=options["share_memory"],
        drain_grace=options["drain_grace"],
        confine=options["confine"],
        allow_untraced=options["allow_untraced"],
        data=options["data"] or (),
        read_only=options["read_only"] or (),
        hide=options["hide"] or (),
        settings_file=ctx.meta.get("config"),
        log=_log(options, options["log_dir"]),
    )
