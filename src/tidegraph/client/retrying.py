"""Let the error of a call that waited for its job stand for that call, in ``Client.retry``."""

import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from types import FrameType
from typing import Any, TypeVar

from tidegraph.client import callers
from tidegraph.client.job import Job
from tidegraph.client.writing import WritingJob
from tidegraph.errors import CannotRetry, TaskError, TidegraphError, task_error
from tidegraph.net.spawn import working_folder

_T = TypeVar("_T")


@dataclass
class Attempt:
    job: Job
    finish: Callable[[], Any]
    method: FrameType  # the client's own, which waited
    redo: Callable[[], Any] | None = None  # instead of going on

    def __reduce__(self) -> tuple[Any, ...]:
        return bool, ()  # an error may be pickled, and the job stays here


def waiting(job: Job, finish: Callable[[], _T]) -> _T:
    """``finish`` is the rest of a call, from where it waits for the job."""
    try:
        return finish()
    except TidegraphError as error:
        attempt = Attempt(job, finish, sys._getframe(1))
        if isinstance(error, TaskError) and (job._sources or job._batches):
            # Every reader of failed data is given the same error, which stands for only one call.
            own = task_error(error.key, error.reason, error.cause)
            vars(own).update(vars(error), _attempt=attempt)
            raise own from error.__cause__
        vars(error)["_attempt"] = attempt
        raise


def go_on(error: BaseException, mix_libraries: bool) -> Any:
    """Gives what the call that raised this would have, but nothing for a writer."""
    attempt = attempt_of(error)
    job, finish = attempt.job, attempt.finish
    rest = callers.rest_of_call(attempt.method, error, writes=isinstance(job, WritingJob))
    if attempt.redo is not None:
        return attempt.redo()
    job.retry(mix_libraries=mix_libraries)
    return waiting(job, lambda: rest(finish()))


def attempt_of(error: BaseException) -> Attempt:
    if not isinstance(attempt := getattr(error, "_attempt", None), Attempt):
        raise CannotRetry(
            f"no call that waited for a job has raised {error!r}. If it is a job's or a future's, "
            "give that instead"
        )
    return attempt


def note_saver(
    same_call: Callable[[], Callable[[], Any]], error: BaseException, is_append: bool
) -> None:
    """A library has tidied its target after the job failed, and still has the turn.

    An append is begun again, since it has been undone, and so is all that its job wrote.
    """
    attempt = getattr(error, "_attempt", None)
    if not (isinstance(attempt, Attempt) and isinstance(job := attempt.job, WritingJob)):
        return
    job.mark_now()
    if is_append:
        attempt.redo = partial(_redo, job, same_call(), working_folder())


def _redo(job: WritingJob, again: Callable[[], Any], folder: str) -> Any:
    if working_folder() != folder:
        raise CannotRetry(f"an append must be made again, so go back to {folder} to retry it")
    return job.replace_by(again)
