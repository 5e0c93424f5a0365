"""dask-jobqueue's options, turned into a job and into a scheduler's settings."""

import difflib
import math
import os
import shlex
from collections.abc import Collection, Mapping
from dataclasses import fields
from pathlib import Path
from typing import Any, Final

import dask
from dask.utils import parse_bytes

from tidegraph.deploy.batch import LAUNCHER_BYTES, BatchJob
from tidegraph.net.sockets import address_of, join_address

_FORMER_NAMES: Final = {
    "project": "account",
    "extra": "worker_extra_args",
    "env_extra": "job_script_prologue",
    "job_extra": "job_extra_directives",
    "header_skip": "job_directives_skip",
}
_AS_THEY_ARE: Final = ("walltime", "account", "python", "shebang", "drain_grace", "commands")
_LISTS: Final = (
    "job_script_prologue",
    "job_extra_directives",
    "job_directives_skip",
    "worker_extra_args",
)
_OTHERS: Final = (
    *("cores", "memory", "processes", "queue", "interface", "local_directory", "job_name"),
    *("log_directory", "shared_temp_directory", "scheduler_options"),
)
# Here they would change nothing that a script could rely on.
_HARMLESS: Final = ("name", "nanny", "death_timeout", "silence_logs", "security", "protocol")
_FOR_SCHEDULER: Final = (
    *("host", "interface", "port", "dashboard_address"),
    *("checkpoint_dir", "shared", "compare_mounts"),
)


def gathered(job_cls: type[BatchJob], given: Mapping[str, Any]) -> dict[str, Any]:
    """These options over those of ``jobqueue.yaml``, under their present names, and checked."""
    given = _renamed(given)
    section = f"jobqueue.{given.pop('config_name', job_cls.system)}"
    filed = _renamed({k.replace("-", "_"): v for k, v in dask.config.get(section, {}).items()})
    if "name" in filed:
        filed["job_name"] = filed.pop("name")
    if filed.get("worker_command") == "distributed.cli.dask_worker":  # that library's default
        del filed["worker_command"]
    known = {*_AS_THEY_ARE, *_LISTS, *_OTHERS, *_HARMLESS, *_own_fields(job_cls)}
    _require_known(filed, known, f"option in Dask's configuration {section}")
    _require_known(given, known, "option")
    options = filed | given
    _require_known(options.get("scheduler_options", {}), _FOR_SCHEDULER, "scheduler option")
    for name in _LISTS:
        if isinstance(options.get(name), str):
            raise TypeError(f"{name} is a list, and not one string")
    return options


def job_for(job_cls: type[BatchJob], options: Mapping[str, Any], confine: bool) -> BatchJob:
    if not options.keys() >= {"cores", "memory"}:
        raise ValueError("give each job's cores and memory, as in cores=8, memory='24GB'")
    cores = _count("cores", options["cores"])
    count = _count("processes", options.get("processes", _usual_processes(cores)))
    if count > cores:
        raise ValueError(f"processes={count} is more than cores={cores}")
    try:
        memory = parse_bytes(options["memory"]) - LAUNCHER_BYTES
    except (AttributeError, TypeError, ValueError):
        memory = 0
    if memory < count:
        raise ValueError(f"memory must be a size such as '24GB', and not {options['memory']!r}")
    flags = {"interface": "--interface", "local_directory": "--spill-dir"}
    worker = [f"{flag}={options[name]}" for name, flag in flags.items() if name in options]
    extra = shlex.split(" ".join(map(str, options.get("worker_extra_args", ()))))
    same = {x: options[x] for x in (*_AS_THEY_ARE, *_own_fields(job_cls)) if x in options}
    same["walltime"] = str(same.get("walltime", "00:30:00"))
    return job_cls(
        count,
        cores // count,
        memory // count,
        partition=options.get("queue"),
        worker_options=[*worker, *([] if confine else ["--no-confine"]), *extra],
        setup="\n".join(options.get("job_script_prologue", ())),
        extra_directives=options.get("job_extra_directives", ()),
        skip_directives=options.get("job_directives_skip", ()),
        **same,
    )


def scheduler_settings(options: Mapping[str, Any]) -> dict[str, Any]:
    """Fields of a ``SchedulerConfig``."""
    own = options.get("scheduler_options", {})
    host, _, port = own.get("host", "").partition(":")
    if not host and (interface := own.get("interface", options.get("interface"))):
        host = address_of(interface)
    if isinstance(shared := own.get("shared", ()), str | os.PathLike):
        shared = [shared]
    return {
        "listen": join_address(host or "0.0.0.0", int(port or own.get("port", 0))),
        "shared": [str(absolute(folder)) for folder in shared],
        "compares_mounts": own.get("compare_mounts", True) and not shared,
    }


def absolute(path: str | os.PathLike[str]) -> Path:
    return Path(os.path.expandvars(path)).expanduser().absolute()


def _own_fields(job_cls: type[BatchJob]) -> set[str]:
    return {x.name for x in fields(job_cls)} - {x.name for x in fields(BatchJob)}


def _renamed(options: Mapping[str, Any]) -> dict[str, Any]:
    present = {name: value for name, value in options.items() if value is not None}
    former = {new: present.pop(old) for old, new in _FORMER_NAMES.items() if old in present}
    return former | {name: x for name, x in present.items() if x or name not in former}


def _require_known(names: Collection[str], known: Collection[str], what: str) -> None:
    for name in names:
        if name not in known:
            hint = "".join(
                f"; did you mean {x}?" for x in difflib.get_close_matches(name, known, 1)
            )
            raise TypeError(f"there is no {what} named {name}{hint}")


def _count(name: str, given: Any) -> int:
    if not str(given).isdecimal() or not int(given):
        raise ValueError(f"{name} must be a whole number above 0, and not {given!r}")
    return int(given)


def _usual_processes(cores: int) -> int:
    """As many as in Dask, so that ``scale(n)`` asks for the same number of jobs."""
    if cores <= 4:
        return cores
    return next(n for n in range(math.isqrt(cores - 1) + 1, cores + 1) if not cores % n)
