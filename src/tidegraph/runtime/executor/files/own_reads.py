"""Have the recorder see each read that may be of a run's own file, and set no access time for it.

So that time tells of others' reads alone: see ``drafts``. Only the executor can have its reads
stopped. It does so for good, once a run has changed a path or starts a process. Python's reads are
then marked, and pass the filter, in each run until that has changed a path.
"""

import os
from collections.abc import Sequence

from tidegraph.runtime.executor.files.system_calls import stop_at_reads
from tidegraph.runtime.executor.journal import CHANGING, RUNNING

may_stop = False  # the batch may have an analyst's code, and there is a recorder

_is_stopping = False
_words: Sequence[int] = [0] * (CHANGING + 1)


def watch(words: Sequence[int]) -> None:
    """Those are ``Journal.run``."""
    global _words
    _words = words
    os.register_at_fork(before=stop, after_in_child=_disown)


def stop() -> None:
    global _is_stopping
    if may_stop and not _is_stopping:
        _is_stopping = True
        stop_at_reads()


def mind() -> bool:
    """As a file is opened. Gives whether a read of it is to be marked."""
    if has_written := 0 < _words[RUNNING] == _words[CHANGING]:
        stop()
    return _is_stopping and not has_written


def _disown() -> None:
    """Only the recorder can report on a task's fork, which has no journal."""
    global may_stop, _is_stopping, _words
    may_stop, _is_stopping, _words = False, False, [0] * len(_words)
