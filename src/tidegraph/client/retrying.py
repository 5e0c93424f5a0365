"""Let the error of a call that waited for its job stand for that call, in ``Client.retry``."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from tidegraph.client.job import Job
from tidegraph.client.writing import WritingJob
from tidegraph.errors import CannotRetry, TidegraphError

_T = TypeVar("_T")


@dataclass
class Attempt:
    job: Job
    go_on: Callable[[], Any]  # gives what the call would have

    def __reduce__(self) -> tuple[Any, ...]:
        return bool, ()  # an error may be pickled, and the job stays here


def waiting(job: Job, finish: Callable[[], _T]) -> _T:
    """``finish`` is the rest of a call, from where it waits for the job."""

    def go_on() -> _T:
        job.retry()
        return waiting(job, finish)

    try:
        return finish()
    except TidegraphError as error:
        vars(error)["_attempt"] = Attempt(job, go_on)
        raise


def attempt_of(error: BaseException) -> Attempt:
    if not isinstance(attempt := getattr(error, "_attempt", None), Attempt):
        raise CannotRetry(f"no call that waited for a job has raised {error!r}")
    return attempt


def note_saver(again: Callable[[], Any], error: BaseException, is_append: bool) -> None:
    """A library has tidied its target after the job failed, and still has the turn.

    An append is begun again, since it has been undone, and so is all that its job wrote.
    """
    attempt = getattr(error, "_attempt", None)
    if not (isinstance(attempt, Attempt) and isinstance(job := attempt.job, WritingJob)):
        return
    job.mark_now()

    def redo() -> Any:
        return job.replace_by(again)

    if is_append:
        attempt.go_on = redo
