"""The client: Dask's scheduler contract, and more, on a Tidegraph cluster."""

import os
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Final, Self

from tidegraph.client import dask_defaults, submission
from tidegraph.client.connection import Connection, Patience
from tidegraph.client.dask_collections import Arguments
from tidegraph.client.environment import Module, archive_modules
from tidegraph.client.flight import Flight
from tidegraph.client.job import Job, Keeper, Plan
from tidegraph.client.local import LocalCluster
from tidegraph.graph.answer import flatten_keys
from tidegraph.graph.compiler import compile_graph
from tidegraph.protocol.names import SMALL_GRAPH
from tidegraph.protocol.wire import AskProgress, StatusReport

_DAY: Final = 24 * 3600.0


class Client:
    """Runs Dask graphs and collections on a cluster. Any number of threads may share one.

    ``cluster`` is a ``LocalCluster`` or the path of a cluster file. By default it is the file named
    by ``$TIDEGRAPH_CLUSTER``, or else a ``LocalCluster`` that lasts as long as the client. The
    client connects in the background, and reconnects if the scheduler is restarted.

    Inside a ``with`` block, or from the start with ``default=True``, it is Dask's scheduler.

    Args:
        retries: how many times a task that raises is run again, unless its call says otherwise.
        modules: modules or packages to ship with every graph, as objects, names or paths.
        progress: whether to show a bar; by default, on a terminal or in a notebook.
        user: whose share of the cluster to use. Only an administrator's cluster file may choose.
    """

    def __init__(
        self,
        cluster: LocalCluster | str | os.PathLike[str] | None = None,
        *,
        retries: int = 0,
        modules: Iterable[Module] = (),
        progress: bool | None = None,
        user: str | None = None,
        default: bool = False,
    ) -> None:
        self.retries = retries
        self.progress = progress
        self._modules = list(modules)
        self._archive = archive_modules(self._modules)
        own = None
        if cluster is None:
            cluster = os.environ.get("TIDEGRAPH_CLUSTER") or (own := LocalCluster())
        self.cluster = cluster if isinstance(cluster, LocalCluster) else None
        path = cluster.cluster_file if isinstance(cluster, LocalCluster) else cluster
        self._connection = Connection(os.path.expanduser(path), user)
        self._close = weakref.finalize(self, _close, self._connection, own)
        # Collections choose how to shuffle when they are built, which may be outside any block.
        dask_defaults.claim(self._connection, dask_defaults.TASK_BASED)
        if default:
            self.__enter__()

    def __enter__(self) -> Self:
        dask_defaults.claim(self._connection, {"scheduler": self.get})
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return (
            f"<Client of {self._connection.cluster_file}{'' if self._close.alive else ', closed'}>"
        )

    def close(self) -> None:
        """Cancel unfinished jobs, except detached ones, and free what was persisted."""
        self._close()

    def get(
        self,
        dsk: Any,
        keys: Any,
        *,
        retries: int | None = None,
        priority: int = 0,
        modules: Iterable[Module] = (),
        **ignored: Any,
    ) -> Any:
        """Compute ``keys`` of a mapping or a Dask expression, and return values shaped like them.

        Among one user's graphs, a higher ``priority`` goes first. Keywords that are meant for
        Dask's other schedulers are ignored.
        """
        return self._start(dsk, keys, self._options(retries, priority, modules)).result()

    def compute(
        self,
        *arguments: Any,
        retries: int | None = None,
        priority: int = 0,
        modules: Iterable[Module] = (),
        optimize_graph: bool = True,
    ) -> tuple[Any, ...]:
        """Like ``dask.compute``: a tuple of the arguments, in order, with collections computed."""
        found = Arguments(arguments, optimize_graph)
        options = self._options(retries, priority, modules)
        return found.restore(self._start(*found.graph(), options).result())

    def submit(
        self,
        *arguments: Any,
        retries: int | None = None,
        priority: int = 0,
        modules: Iterable[Module] = (),
        optimize_graph: bool = True,
        detach: bool = False,
        keep: float = _DAY,
    ) -> Job:
        """Start computing collections, or a plain graph given as ``submit(dsk, keys)``.

        The job's result is the value of the one argument, or a tuple if there are several.
        With ``detach``, the job outlives this process, and ``Client.job`` can collect it until
        ``keep`` seconds after it ends.
        """
        if detach and not keep > 0:
            raise ValueError("a detached job must be kept for some time")
        options = self._options(retries, priority, modules, keep_seconds=keep if detach else 0.0)
        if _is_plain_graph(arguments):
            return self._start(arguments[0], arguments[1], options)._lighten()
        found = Arguments(arguments, optimize_graph)
        restore = found.restore_one if len(arguments) == 1 else found.restore
        return self._start(*found.graph(), options, restore)._lighten()

    def persist(
        self,
        *arguments: Any,
        retries: int | None = None,
        priority: int = 0,
        modules: Iterable[Module] = (),
        optimize_graph: bool = True,
        wait: bool = True,
        **ignored: Any,
    ) -> Any:
        """Compute collections, and return equivalents whose chunks stay on the cluster.

        One argument gives one result, and several a tuple. Chunks that are lost are recomputed,
        and all are freed once no collection refers to them. Without ``wait`` this returns while
        the graph is still running, and its errors are raised by whatever reads it.
        """
        options = self._options(retries, priority, modules, persist=True)

        def keep(dsk: Any, keys: Any) -> Any:
            job = self._start(dsk, keys, options)._lighten()
            keeper = Keeper(job)
            if wait:
                job.wait()
            return keeper.handles()

        persisted = Arguments(arguments, optimize_graph).persist(keep)
        return persisted[0] if len(arguments) == 1 else persisted

    def job(self, job_id: str | int) -> Job:
        """The detached job with this id, which the same user submitted from any process."""
        flight, plan = submission.attach(self._connection, job_id)
        return Job(self, self._connection, flight, plan, None)

    def status(self) -> StatusReport:
        """The cluster's workers, graphs and users, and figures about its scheduler."""
        return self._connection.status()

    def _options(
        self, retries: int | None, priority: int, modules: Iterable[Module], **kind: Any
    ) -> submission.Options:
        retries = self.retries if retries is None else int(retries)
        if retries < 0:
            raise ValueError(f"retries cannot be {retries}")
        archive = archive_modules([*self._modules, *modules]) if modules else self._archive
        return submission.Options(int(priority), retries, archive, **kind)

    def _start(
        self,
        dsk: Any,
        keys: Any,
        options: submission.Options,
        restore: Callable[[Any], Any] | None = None,
    ) -> Job:
        connection = self._connection
        if not isinstance(dsk, dict) or len(dsk) > SMALL_GRAPH:
            connection.ask(AskProgress, 0)  # refuse now, rather than after a long compile
        compiled = compile_graph(dsk, keys, finalize_locally=not options.persist)
        plan = Plan.of(compiled, restore)
        if compiled.tasks:
            flight = submission.launch(connection, compiled, plan, options)
        else:
            flight = Flight.empty(connection.session(Patience()))
        return Job(self, connection, flight, plan, compiled)


def _is_plain_graph(arguments: tuple[Any, ...]) -> bool:
    """Whether these are a mapping and keys. An xarray Dataset is a mapping too, but no graph."""
    if len(arguments) != 2 or not isinstance(arguments[0], Mapping):
        return False
    graph, keys = arguments
    are_keys = all(isinstance(key, str | bytes | int | float | tuple) for key in flatten_keys(keys))
    return are_keys and not hasattr(graph, "__dask_graph__")


def _close(connection: Connection, own: LocalCluster | None) -> None:
    dask_defaults.withdraw(connection)
    connection.close()
    if own is not None:
        own.close()
