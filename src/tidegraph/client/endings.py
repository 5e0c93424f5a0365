"""Put the ways in which a graph can fail into words."""

import os
import signal
from collections import Counter
from collections.abc import Hashable, Sequence

from dask.utils import format_bytes

from tidegraph.errors import (
    ClusterError,
    GraphLost,
    JobCancelled,
    PythonMismatch,
    TaskError,
    task_error,
)
from tidegraph.integrations.dask.fusion import Fusion
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import MOST_INPUTS
from tidegraph.values import decode_failure
from tidegraph.version import PYTHON

_MOST_LINES, _LONGEST_LINE = 100, 300
_MOST_FILES = 20


def note_loads(error: Exception, failed: GraphFailed, keys: Sequence[Hashable]) -> None:
    """Only an exception says which member of a cone it came from."""
    if keys and failed.ending is not Ending.RAISED:
        error.add_note(f"That task also ran these, fused into it: {', '.join(map(repr, keys))}")


def explain(
    failed: GraphFailed,
    job: str,
    key: Hashable,
    input_keys: Sequence[Hashable],
    exception: bytes | None,
    fusion: Fusion,
    at_most_once: bool,
) -> Exception:
    """The error to raise. ``key`` names ``failed.task``, and ``exception`` is what it uploaded."""
    size = format_bytes(abs(failed.amount))
    match failed.ending:
        case Ending.RAISED if exception is not None:
            return decode_failure(exception, key, input_keys, fusion.blame)
        case Ending.RAISED:
            return TaskError(key, "raised an exception, which could not be kept")
        case Ending.CRASHED if at_most_once and failed.amount == -signal.SIGKILL:
            # Anyone may have sent that, and there was no second run to show that the task did.
            return TaskError(key, "is marked at_most_once, but something killed its process")
        case Ending.CRASHED:
            return TaskError(key, f"crashed its process, which {_exit(failed.amount)}")
        case Ending.OUT_OF_MEMORY:
            return TaskError(key, f"ran out of memory: it was stopped while using {size}")
        case Ending.TIMED_OUT:
            return TaskError(key, f"timed out: it was stopped after {failed.amount / 1000:g} s")
        case Ending.TOO_BIG:
            return TaskError(key, f"does not fit in any worker's memory: its inputs take {size}")
        case Ending.TOO_WIDE:
            reason = f"reads {failed.amount:,} values, and no task may read over {MOST_INPUTS:,}"
            return TaskError(key, f"{reason}; combine them in stages")
        case Ending.NOT_REPEATABLE:
            reason = "is marked at_most_once, but a fault means it must run again"
            return TaskError(key, f"{reason}; whatever it writes may be incomplete")
        case Ending.UNSTABLE:
            reason = "gave a different value when recomputed, too late to replace its old one"
            advice = (
                "make it and the tasks behind it deterministic, for example with a seed, "
                "and do not change the files that they read"
            )
            return TaskError(key, f"{reason}; {advice}")
        case Ending.NO_SPACE if failed.amount:
            limits = "the workers' memory and spill disks, or the scheduler's memory budget"
            return ClusterError(f"there is no room for the {size} of job {job} in {limits}")
        case Ending.NO_SPACE:
            return ClusterError(
                f"the scheduler could not write job {job} to its spool disk or its state"
            )
        case Ending.OVER_CAP:
            return ClusterError(f"job {job} was ended: its user may hold no more than {size}")
        case Ending.WRONG_PYTHON:
            theirs = f"Python {str(failed.amount)[:1]}.{str(failed.amount)[1:]}"
            return PythonMismatch(f"job {job} needs {PYTHON}, and the workers run {theirs}")
        case Ending.SPLIT_RESOURCES:
            reason = "needs resources that only workers with other libraries have"
            advice = "give those workers the same libraries, or submit the steps separately"
            return TaskError(key, f"{reason} than those for the rest of its graph; {advice}")
        case Ending.TOO_MANY_CORES:
            return TaskError(key, f"asks for more cores than your cap of {failed.amount} slots")
        case Ending.OTHER_LIBRARIES if failed.suspension:
            return ClusterError(
                f"job {job} was not retried: its workers have gained libraries since {key!r} ran, "
                "and that task may have had an effect or been read, so it is not run again. Its "
                "result could differ with them. Submit the job again, or keep what it has "
                "finished with retry(mix_libraries=True)"
            )
        case Ending.OTHER_LIBRARIES:
            return ClusterError(
                f"job {job} cannot go on: the workers that are left have other libraries than "
                f"those that began it. It is not begun again, since {key!r} has run, and may have "
                "had an effect or been read. Submit it again"
            )
        case Ending.UNFETCHABLE:
            reason = f"worker {failed.amount} cannot take in the inputs of {key!r}"
            return ClusterError(f"{reason}, and no other could run it; see that worker's limits")
        case Ending.RESULTS_DAMAGED:
            why = "an earlier release ran it, so it must be submitted again"
            return GraphLost(f"the saved results of job {job} are damaged or missing, and {why}")
        case Ending.CANCELLED:
            return JobCancelled(f"job {job} was cancelled from elsewhere")
        case Ending.SOURCE_LOST:
            return GraphLost(f"the persisted data behind {key!r} has failed or been freed")
        case Ending.UNREADABLE if at_most_once:
            reason = "is marked at_most_once, and no worker can read its saved result. That is kept"
            advice = (
                "start a worker that sees --checkpoint-dir or the bucket and has the memory, "
                "and retry"
            )
            return TaskError(key, f"{reason}: {advice}")
        case Ending.UNREADABLE:
            return GraphLost(
                f"the persisted data behind {key!r} could not be made again as it was, and no "
                "worker can read its checkpoint. That is kept: start a worker that sees "
                "--checkpoint-dir or the bucket, and has the memory for it"
            )
        case Ending.NAME_TAKEN:
            return KeyError("another dataset has taken that name meanwhile")
        case Ending.UNKNOWN:
            return GraphLost(f"there is no job {job}")


def with_files(error: Exception, failed: GraphFailed, paths: list[bytes]) -> Exception:
    """A task that has raised has named them itself."""
    if not (paths and isinstance(error, TaskError)) or failed.ending is Ending.RAISED:
        return error
    names = ", ".join(map(os.fsdecode, paths[:_MOST_FILES])) + " and others" * bool(
        paths[_MOST_FILES:]
    )
    return TaskError(error.key, f"{error.reason}. Its files are as it left them: {names}")


def with_hot_key(error: Exception, failed: GraphFailed, seen: list[tuple[str, int]]) -> Exception:
    """``seen`` has the keys that the job's splits have found hot, with their rows."""
    is_of_memory = failed.ending in (Ending.OUT_OF_MEMORY, Ending.TOO_BIG)
    if not (seen and is_of_memory and isinstance(error, TaskError)):
        return error
    totals = Counter[str]()
    for key, rows in seen:
        totals[key] += rows
    ((key, rows),) = totals.most_common(1)
    return TaskError(
        error.key,
        f"{error.reason}. The key {key} is hot in this job: a shuffle sends its rows, of which "
        f"there are about {int(float(f'{rows:.2g}')):,} or more, to one task. Select fewer columns "
        "first, treat that key's rows apart, or merge with broadcast=True if one table is small",
    )


def together(errors: list[Exception]) -> Exception:
    """The first, with a line for each of the others."""
    first, *others = errors = list({id(error): error for error in errors}.values())
    if not isinstance(first, TaskError):
        return first
    if others:
        lines = [f"  {error}".partition("\n")[0][:_LONGEST_LINE] for error in others]
        if len(lines) > _MOST_LINES:
            lines[_MOST_LINES:] = ["  ... and the rest, which are in this error's `failures`"]
        reason = "\n".join(
            [first.reason, f"{len(errors):,} tasks have failed. The others:", *lines]
        )
        first = task_error(first.key, reason, first.cause, first.remote_traceback)
    first.failures = first.failures or errors
    return first


def _exit(status: int) -> str:
    if status >= 0:
        return f"exited with status {status}"
    try:
        return f"was killed by {signal.Signals(-status).name}"
    except ValueError:
        return f"was killed by signal {-status}"
