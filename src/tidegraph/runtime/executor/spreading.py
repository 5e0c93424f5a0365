"""Send the rest of a task's own ``compute()`` to the cluster, with that task's surroundings.

``large_computes`` says which, and when.
"""

import os
import pkgutil
import random
import socket
import threading
from collections.abc import Callable
from typing import Any, Final

from msgspec.structs import replace

from tidegraph.errors import GraphError
from tidegraph.integrations.in_executor.large_computes import Graph, LargeComputes
from tidegraph.runtime.executor import current, libraries
from tidegraph.runtime.executor.channel import Channel
from tidegraph.runtime.executor.files import recording
from tidegraph.runtime.executor.journal import RUNNING, WROTE
from tidegraph.runtime.executor.messages import WantTunnel
from tidegraph.runtime.executor.own_modules import module_generators
from tidegraph.usercode import imports, library_patches, settings
from tidegraph.usercode.environment import Environment, Image
from tidegraph.values import streams

_COMPARING: Final = "tidegraph-compare-libraries"


class Spreading:
    def __init__(
        self,
        channel: Channel,
        run: memoryview,
        memory_limit: int,
        surroundings: Callable[[], tuple[Environment, bytes]],
    ) -> None:
        self._channel, self._run, self._memory_limit = channel, run, memory_limit
        self._surroundings = surroundings
        self._lock = threading.Lock()  # a slot has one tunnel, which its threads take in turn

    def install(self) -> None:
        if recording.is_on:  # or else nobody could tell what has acted
            streams.mark(vars(random)["_inst"])
            LargeComputes(self, self._memory_limit).install()

    def is_in_task(self) -> bool:
        """And not in a process that one has forked."""
        return current.describe is not None

    def has_written(self) -> bool:
        """Or is a rerun with an earlier run's files. Other tasks would not see what it sees."""
        return self._run[WROTE] == self._run[RUNNING]

    def spread(self, graph: Graph, keys: Any, *, only_known: bool) -> Any:
        environment, archive = self._surroundings()
        image = environment.image or Image(b"", "")
        if image.set_up:
            raise GraphError(f"its tasks would lack the set-up of {image.set_up}")
        is_modules = any(stream.name == streams.SHARED for stream in streams.watched)
        if is_modules or any(map(streams.was_seeded, module_generators.shared_sources())):
            raise GraphError("its tasks would lack the seed of random or numpy.random")
        # The task may have changed own modules. With only their names, a use of one is refused.
        own = {*image.names.split(), *imports.own_modules(libraries.uninherited())}
        environment = replace(
            environment,
            cwd=os.getcwd(),
            settings=settings.as_changed(environment.settings),
            fences=None,
            freezes_arrays=only_known,
            image=Image(b"", " ".join(sorted(own))) if own else None,
        )
        task = current.current_task()
        name = f"inside task {task and task.key!r}"
        compute = pkgutil.resolve_name("tidegraph.client.inner:compute")
        # If this fails, what the other tasks have made meanwhile is dropped.
        graph = {**graph, _COMPARING: (library_patches.require_same, library_patches.describe(own))}
        with self._lock:
            about = environment, archive, name, only_known
            return compute(graph, [keys, _COMPARING], self._tunnel, *about)[0]

    def _tunnel(self) -> socket.socket:
        if not (attached := self._channel.ask(WantTunnel())[1]):
            raise GraphError("its worker has no connection to spare")
        return socket.socket(fileno=attached[0])
