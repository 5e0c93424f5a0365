"""Try out the environment that a client's tasks are to run in, before any of them is submitted.

Only a task can tell: this machine may not see it, and confinement may hide it from the workers.
"""

import contextvars
import os
import sysconfig
import threading
from collections import deque
from collections.abc import Callable

from tidegraph.client import notices
from tidegraph.errors import TaskError, UnusableEnvironment
from tidegraph.protocol.wire import LONGEST_PREFIX
from tidegraph.usercode.environment import Own
from tidegraph.usercode.sources import Version, version_of


class OwnEnvironment:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.prefix = os.path.abspath(os.path.expanduser(path))
        if not (os.fspath(path) and self.prefix.isprintable()) or len(self.prefix) > LONGEST_PREFIX:
            raise ValueError(f"an environment is given by its folder, and not by {path!r:.200}")
        self._libraries = sysconfig.get_path("purelib", "venv", {"base": self.prefix})
        self._tried: tuple[Version, Own] | None = None
        self._lock = threading.RLock()

    def checked(self, survey: Callable[[Own], dict[str, str]]) -> Own:
        """It is tried again whenever this machine sees that something has been installed."""
        with self._lock:
            stamp = version_of(self._libraries)
            if self._tried is None or self._tried[0] != stamp:
                try:  # without the caller's annotations, which could have it wait for a GPU
                    versions = contextvars.Context().run(survey, Own(self.prefix, {}))
                except TaskError as error:
                    raise self._refusal(error) from None
                self._tried = stamp, Own(self.prefix, versions)
                notices.check_versions(deque([versions]))
            return self._tried[1]

    def _refusal(self, error: TaskError) -> UnusableEnvironment:
        if isinstance(error.cause, UnusableEnvironment):
            return UnusableEnvironment(str(error.cause))
        return UnusableEnvironment(f"tasks cannot run in {self.prefix}: {error.cause or error}")
