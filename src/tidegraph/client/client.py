"""The client: Dask's scheduler contract, and more, on a Tidegraph cluster."""

import contextlib
import dataclasses
import functools
import logging
import math
import os
import time
import weakref
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, Final, Self

from dask.base import annotate, get_annotations
from dask.utils import funcname

from tidegraph import unsupported
from tidegraph.client import (
    calls,
    current,
    dask_defaults,
    display,
    finishing,
    kept_classes,
    naming,
    notices,
    retrying,
    submission,
)
from tidegraph.client.aside import SettingAside
from tidegraph.client.call_state import Held
from tidegraph.client.cluster import Cluster
from tidegraph.client.compile.compiler import (
    CompiledGraph,
    Setting,
    Timeout,
    compile_graph,
    retries_allowed,
    seconds_allowed,
    whole_priority,
)
from tidegraph.client.connection import TICK, Connection, Patience
from tidegraph.client.datasets import Publishing
from tidegraph.client.environment import Module, archive_modules
from tidegraph.client.futures import cancelling, chores, of_jobs, waiting
from tidegraph.client.futures.dispatcher import Dispatcher
from tidegraph.client.futures.executor import ClientExecutor
from tidegraph.client.futures.future import Deadline, Future, as_settled, seal_values
from tidegraph.client.job import Job, PersistedOutputs, Plan
from tidegraph.client.local import LocalCluster
from tidegraph.client.own_environment import OwnEnvironment
from tidegraph.client.remote_graph import RemoteGraph
from tidegraph.client.turns import SessionTurns
from tidegraph.client.writing import WritingJob
from tidegraph.errors import ClusterError, GraphError
from tidegraph.graph.recipes import frozen
from tidegraph.graph.recipes.known_code import libraries_named
from tidegraph.integrations.dask import previews
from tidegraph.integrations.dask.adapter import HONOURED
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.integrations.dask.scan import Unfinished
from tidegraph.integrations.writers import reads
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.integrations.writers.zarr import zarr_appends
from tidegraph.protocol.names import LONGEST_TIMEOUT, SMALL_GRAPH
from tidegraph.protocol.views import Capacity
from tidegraph.protocol.wire import AskCapacity, AskProgress, StatusReport
from tidegraph.usercode.environment import Own, survey
from tidegraph.usercode.sources import Editions
from tidegraph.values import classes
from tidegraph.values.computed import AMBIGUOUS, Computed, ComputedList
from tidegraph.writes import interrupts

_DAY: Final = 24 * 3600.0
_LONGEST_NAME: Final = 1000
_PLAIN: Final = (list, tuple, set, frozenset)
_NO_ADDRESSES: Final = "pass the path of the file that `tidegraph scheduler` wrote, as Client(path)"


class Client(Publishing, SettingAside):
    """Runs Dask graphs and collections on a cluster. Any number of threads may share one.

    ``cluster`` is a cluster object or the path of a cluster file. By default it is the file named
    by ``$TIDEGRAPH_CLUSTER``, or else a ``LocalCluster`` that lasts as long as the client. The
    client connects in the background, and reconnects if the scheduler is restarted.

    It is Dask's scheduler until it is closed or collected, or a newer client takes its place.

    Args:
        retries: how many times a task that raises is run again, unless its call says otherwise.
        timeout: how long one task may run before it is stopped and counts as having raised,
            in seconds or as text such as ``"10 minutes"``. By default there is no limit.
        speculate: whether a task may be started again elsewhere while its worker is only silent,
            or, if it has no side effects, because it is far slower than its kind. Known writers,
            ``at_most_once`` tasks and kinds of task that return ``None`` never are. A call may say
            otherwise.
        side_effects: whether your own functions may change anything outside their process. False
            lets them be stopped and begun again on healthy workers, as array arithmetic is: when
            they straggle, for another user's share, or after an upgrade. A call may say otherwise.
        keep_going: whether a job in which a task fails first finishes all that does not depend
            on that task, and then reports every failure. A call may say otherwise.
        modules: modules or packages to ship with every graph, as objects, names or paths.
        environment: the folder of a virtual or conda environment for tasks to run in, such as
            ``sys.prefix``. Every worker must see it there. The first submission waits for a worker
            to try it, and raises ``UnusableEnvironment`` if that fails.
        progress: whether to show a bar; by default, on a terminal or in a notebook.
        user: whose share of the cluster to use. Only an administrator's cluster file may choose.
        name: what its jobs are called, unless a call says otherwise. By default each is named by
            the line that made it and by what it writes, and futures by the script.
        default: False makes it Dask's scheduler only inside a ``with`` block. True keeps it open
            even if nothing refers to it.
        local: ``n_workers`` and other arguments for a ``LocalCluster`` of its own.
        outage_timeout: for how many seconds graphs wait for a scheduler that is away, if it keeps
            its state, before they fail with ``GraphLost``. By default it is 600, after up to the
            scheduler's ``--client-wait`` in which its machine cannot be reached.
    """

    asynchronous = False  # Dask asks, when it is given ``scheduler=client``

    def __init__(
        self,
        cluster: Cluster | str | os.PathLike[str] | None = None,
        *,
        retries: int = 0,
        timeout: Timeout = None,
        speculate: bool = True,
        side_effects: bool = True,
        keep_going: bool = False,
        modules: Iterable[Module] = (),
        environment: str | os.PathLike[str] | None = None,
        progress: bool | None = None,
        user: str | None = None,
        name: str | None = None,
        default: bool | None = None,
        outage_timeout: float | None = None,
        **local: Any,
    ) -> None:
        self.name = name or naming.script_name()
        self.retries = retries
        self.timeout = timeout
        self.speculate = speculate
        self.side_effects = side_effects
        self.keep_going = keep_going
        self.progress = progress
        self._modules = list(modules)
        self._archive = archive_modules(self._modules)
        self._environment = None if environment is None else OwnEnvironment(environment)
        if {"address", "scheduler_file"} & local.keys():
            raise TypeError(_NO_ADDRESSES)
        default = local.pop("set_as_default", None) if default is None else default
        own = None
        if cluster is None:
            shared = None if local else os.environ.get("TIDEGRAPH_CLUSTER")
            cluster = shared or (own := LocalCluster(**local))
        elif local:
            raise TypeError(f"a client of an existing cluster takes no {', '.join(local)}")
        elif "://" in str(cluster):
            raise ValueError(_NO_ADDRESSES)
        self.cluster = cluster if isinstance(cluster, Cluster) else None
        path = cluster.cluster_file if isinstance(cluster, Cluster) else cluster
        self._connection = Connection(
            os.path.expanduser(path), user, outage_timeout, compares_versions=environment is None
        )
        if isinstance(cluster, LocalCluster):  # whose folder goes even if this process is killed
            self._connection.editions = Editions(os.path.dirname(path))
        self._writing: set[WritingJob] = set()
        self._dispatcher = Dispatcher(self._connection)
        parts = self._connection, own, self._writing, self._dispatcher
        self._close = weakref.finalize(self, _close_unasked, *parts)
        chores.call_as_a_child_exits(self._close)
        finishing.connections.add(self._connection)
        current.enter(self._connection, self)
        # Collections choose how to shuffle when they are built, which may be outside any block.
        dask_defaults.claim(self._connection, dask_defaults.TASK_BASED)
        if default:
            self.__enter__()
        elif default is None:
            dask_defaults.claim(self._connection, {"scheduler": current.WeakGet(self)})

    def __enter__(self) -> Self:
        dask_defaults.claim(self._connection, {"scheduler": self.get})
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return (
            f"<Client of {self._connection.cluster_file}{'' if self._close.alive else ', closed'}>"
        )

    def _repr_html_(self) -> str:
        latest = {"Latest job": job} if (job := self._connection.last_job) else {}
        return display.cluster_card("Tidegraph client", self._connection, latest)

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            raise unsupported.missing(self, name)

    def close(self, timeout: float | None = None, *, force: bool = False) -> None:
        """Cancel unfinished jobs, except detached ones, and free what was persisted.

        It first waits for whatever was given to ``fire_and_forget``. Then it waits for tasks that
        may be writing, unless ``force`` or Ctrl-C kills them. It raises ``StillRunning`` after
        ``timeout`` seconds of that, or if they cannot be heard. The client is closed all the same.
        """
        try:
            if self._close.alive:
                self._dispatcher.chores.warn_of_unfinished()
        finally:
            if parts := self._close.detach():
                _close(*parts[2], force=force, timeout=math.inf if timeout is None else timeout)

    def get(
        self,
        dsk: Any,
        keys: Any,
        *,
        retries: int | None = None,
        timeout: Timeout = None,
        speculate: bool | None = None,
        side_effects: bool | None = None,
        priority: int = 0,
        modules: Iterable[Module] = (),
        name: str | None = None,
        keep_going: bool | None = None,
        **ignored: Any,
    ) -> Any:
        """Compute ``keys`` of a mapping or a Dask expression, and return values shaped like them.

        Among one user's graphs, a higher ``priority`` goes first. Other keywords are ignored, with
        a warning unless they only tune one of Dask's own schedulers.
        """
        notices.check_keywords(ignored)
        given = retries, timeout, speculate, side_effects, priority, modules, name
        job = self._start(dsk, keys, self._options(*given, keep_going, is_waited_for=True))
        return retrying.waiting(job, job.result)

    def _start_unnoticed(self, dsk: Any, keys: Any, is_urgent: bool = False) -> Job:
        """For a graph that the user did not ask for."""
        priority = whole_priority(math.inf) if is_urgent else 0
        options = self._options(None, None, None, None, priority, (), None, is_asked_for=False)
        return self._start(dsk, keys, options)._lighten()

    def compute(
        self,
        *arguments: Any,
        retries: int | None = None,
        timeout: Timeout = None,
        speculate: bool | None = None,
        side_effects: bool | None = None,
        priority: int = 0,
        modules: Iterable[Module] = (),
        name: str | None = None,
        keep_going: bool | None = None,
        optimize_graph: bool = True,
        sync: bool = False,
        wait: bool = True,
    ) -> Any:
        """Like ``dask.compute``: a tuple of the arguments, in order, with collections computed.

        For one argument, Dask distributed's ways of getting the bare value work
        too: ``sync=True``, ``gather(compute(x))`` and ``compute(x).result()``. As there, one
        list, tuple or set of collections gives a list with an item for each, but of their values.

        Without ``wait`` it returns at once, with a ``Future`` in place of each value, and for one
        argument just that future. They are one job, so they finish or fail together.
        """
        if sync and not wait:
            raise TypeError("sync=True waits, and wait=False does not: give only one")
        is_several = len(arguments) == 1 and type(arguments[0]) in _PLAIN
        found = _collections_in(
            each := tuple(arguments[0] if is_several else arguments), optimize_graph
        )
        given = retries, timeout, speculate, side_effects, priority, modules, name
        if not wait:
            job = self._start(*found.graph(), self._options(*given, keep_going), found.restore)
            keys = [self._dispatcher.new_key("compute", self) for _ in each]
            futures = of_jobs.futures_for(job._lighten(), keys)
            return futures if is_several else futures[0] if len(each) == 1 else tuple(futures)
        job = self._start(*found.graph(), self._options(*given, keep_going, is_waited_for=True))

        def finish() -> Any:
            values = found.restore(job.result())
            if is_several:
                return list(values) if sync else ComputedList(values)
            if len(values) != 1:
                return values
            return values[0] if sync else Computed(values)

        return retrying.waiting(job, finish)

    def submit(
        self, /, *arguments: Any, retries: int | None = None, priority: int = 0, **keywords: Any
    ) -> Any:
        """Start a function's call, collections, or a plain graph.

        - ``submit(function, *args, **kwargs)`` returns a ``Future``. The arguments arrive as they
          are now, except that futures among them give their values. A collection arrives lazy.
          It takes Dask's ``key`` and ``resources``, and ``pure`` though every submission runs.
          ``timeout`` is the function's, so limit the call with ``dask.annotate(timeout=...)``.
        - ``submit(x)`` returns a ``Job`` for the collection's value, and ``submit(x, y)`` for a
          tuple. These take ``timeout``, ``name``, ``keep_going`` and ``optimize_graph``.
        - ``submit(dsk, keys)`` returns a ``Job`` for what ``get`` would give. It takes ``timeout``,
          ``name`` and ``keep_going``.

        All take ``modules``, ``speculate`` and ``side_effects``.
        ``detach=True`` gives a ``Job`` that outlives this
        process, and ``Client.job`` can collect it until ``keep`` seconds after it ends, or by
        default a day. That time starts again whenever a client asks for the result.
        ``keep=math.inf`` is about thirty years.
        """
        if not calls.is_call(arguments, keywords):
            return self._submit(arguments, retries, priority, **keywords)
        request, row = calls.read_request(arguments[0], keywords), arguments[1:]
        if not request.options.get("detach"):
            names = None if request.key is None else [request.key]
            return self._call(request, [row], names, retries, priority)[0]
        if waiting.futures_in([row, request.keywords]):
            raise GraphError("a detached call cannot read a future: pass its result()")
        with annotate(**request.annotations):
            return self._submit(request.as_graph(row), retries, priority, **request.options)

    def map(
        self,
        function: Callable[..., Any],
        /,
        *iterables: Iterable[Any],
        retries: int | None = None,
        priority: int = 0,
        batch_size: int | None = None,
        **keywords: Any,
    ) -> list[Future]:
        """Like ``submit`` for each item, or each set of items, but as one submission.

        ``key`` is a prefix, or has a key for each call. ``batch_size`` is not needed.
        """
        request = calls.read_request(function, keywords, many=True)
        if any(isinstance(iterable, Computed) for iterable in iterables):
            raise TypeError(AMBIGUOUS)
        rows: Iterable[tuple[Any, ...]] = zip(*iterables, strict=False)
        if all(type(iterable) in (list, tuple, range) for iterable in iterables):
            rows = list(rows)  # any other may change an item to make the next
        return self._call(request, rows, request.key, retries, priority)

    def scatter(self, data: Any, broadcast: bool = False, **ignored: Any) -> Any:
        """Send data once, and return a future for it, which no worker's death can lose.

        A list, tuple, set or dictionary gives one of the same shape, with a future for each item.
        An instance of a subclass of one of those is sent whole, like anything else.
        Workers fetch a value when they need it, so ``broadcast`` makes no difference.
        """
        notices.check_keywords(dict.fromkeys(ignored.keys() - {"hash", "direct", "timeout"}))
        names: Any = "data"
        data = list(data) if type(data) is ComputedList else data
        request = calls.Request(frozen.same, {}, None, {}, {})
        if isinstance(data, range | Iterator):
            return self._call(request, zip(data), names, None, 0)
        if type(data) is dict:
            items, names = list(data.values()), list(data)
        else:
            items = list(data) if type(data) in _PLAIN else [data]
        futures = self._call(request, [(item,) for item in items], names, None, 0)
        if type(data) is dict:
            return dict(zip(data, futures, strict=True))
        return type(data)(futures) if type(data) in _PLAIN else futures[0]

    def gather(self, futures: Any, errors: str = "raise", direct: bool | None = None) -> Any:
        """The values of futures, which may be nested in lists, tuples, sets and dictionaries.

        The first error is raised, or with ``errors="skip"`` its future is left out. A set gives
        a list if its values cannot be hashed.
        """
        return waiting.gather(futures, errors)

    def cancel(self, futures: Any, force: bool = False) -> None:
        """Cancel each of these futures and jobs. See ``Job.cancel``."""
        handles = waiting.to_cancel(futures)
        jobs = [item for item in handles if isinstance(item, Job)]
        for job in jobs:
            job._begin_to_cancel()
        with cancelling.together(force):
            for item in handles:
                item.cancel(force)

    def retry(self, failed: Any, *, mix_libraries: bool = False) -> Any:
        """Run again only what is missing of these futures, jobs or persisted collections.

        They are not waited for: see ``Job.retry`` and ``Future.retry``. Given the error of a
        call that waited, such as ``compute``, it waits too, and returns what that call would have,
        or None for a writer. It raises ``CannotRetry`` if that call had more to do than this job.
        """
        if isinstance(failed, BaseException):
            return retrying.go_on(failed, mix_libraries)
        handles = list(dict.fromkeys(waiting.handles_in(failed)))
        if not handles and not (isinstance(failed, _PLAIN) and not failed):
            raise TypeError("only jobs, futures, persisted collections and errors can be retried")
        jobs = [item for item in handles if isinstance(item, Job)]
        for job in sorted(jobs, key=lambda job: job._remote.graph):  # writers before their readers
            job.retry(mix_libraries=mix_libraries)
        self._dispatcher.retry([item.key for item in handles if isinstance(item, Future)])
        return None

    def recreate_error_locally(self, failed: Any) -> Any:
        """Run the task that failed in this process, on its inputs, so that ``pdb`` can see them.

        It takes whatever ``retry`` does. If the task does not raise here, this returns its value.
        Unseeded inputs may differ here, and your script's classes are used as they are now. It
        makes none of Dask's writes. It refuses an ``at_most_once`` task, and a task whose lost
        inputs would take over 2,000 tasks at once to make again.
        """
        from tidegraph.client.recreating import recreate  # which most programs never need

        return recreate(failed)

    def forward_logging(self, logger_name: str | None = None, level: int | str = 0) -> None:
        """Have this process handle what later tasks write to this logger, or by default to any.

        Their loggers get the levels that they have here. Records below ``level`` are left out.
        """
        name, least = logger_name or "", logging.NullHandler(level).level
        logging.getLogger(name)  # which refuses what is no name
        self._connection.forwarded = self._connection.forwarded | {name: least}

    def unforward_logging(self, logger_name: str | None = None) -> None:
        """Undo ``forward_logging``, for later tasks."""
        others = self._connection.forwarded.items()
        self._connection.forwarded = {x: level for x, level in others if x != (logger_name or "")}

    def get_executor(self, **options: Any) -> ClientExecutor:
        """A ``concurrent.futures.Executor``. ``options`` are those of ``submit``."""
        retries, priority = options.pop("retries", None), options.pop("priority", 0)
        template = calls.read_request(abs, options, many=True)
        if template.keywords:
            raise TypeError(f"an executor takes no {', '.join(template.keywords)}")

        def start(function: Any, row: tuple[Any, ...], keywords: dict[str, Any]) -> Future:
            annotations = get_annotations() | template.annotations
            request = calls.Request(function, keywords, None, annotations, template.options)
            return self._call(request, [row], None, retries, priority)[0]

        return ClientExecutor(start, self._dispatcher.chores)

    def _call(
        self,
        request: calls.Request,
        rows: Iterable[tuple[Any, ...]],
        names: str | Sequence[Hashable] | None,
        retries: int | None,
        priority: int,
    ) -> list[Future]:
        function, keywords, _, annotations, given = request
        if ignored := ", ".join(sorted(annotations.keys() - HONOURED)):
            notices.warn_ignored(f"Tidegraph ignores these annotations: {ignored}")
        speculate, side_effects = given.get("speculate"), given.get("side_effects")
        modules = given.get("modules", ())
        options = self._options(
            retries,
            None,
            speculate,
            side_effects,
            priority,
            modules,
            None,
            persist=True,
            separate=True,
            libraries=frozenset(libraries_named(function)),
        )
        names = funcname(function) if names is None else names
        return self._dispatcher.start(self, function, rows, keywords, names, options, annotations)

    def _submit(
        self,
        arguments: tuple[Any, ...],
        retries: int | None,
        priority: int,
        *,
        timeout: Timeout = None,
        speculate: bool | None = None,
        side_effects: bool | None = None,
        modules: Iterable[Module] = (),
        name: str | None = None,
        keep_going: bool | None = None,
        optimize_graph: bool = True,
        detach: bool = False,
        keep: float = _DAY,
    ) -> Job:
        if detach and not float(keep) > 0:
            raise ValueError("a detached job must be kept for some time")
        options = self._options(
            retries,
            timeout,
            speculate,
            side_effects,
            priority,
            modules,
            name,
            keep_going,
            keep_seconds=min(float(keep), LONGEST_TIMEOUT) if detach else 0.0,
        )
        if calls.is_plain_graph(arguments):
            return self._start(arguments[0], arguments[1], options)._lighten()
        found = _collections_in(arguments, optimize_graph)
        restore = found.restore_one if len(arguments) == 1 else found.restore
        return self._start(*found.graph(), options, restore)._lighten()

    def persist(
        self,
        *arguments: Any,
        retries: int | None = None,
        timeout: Timeout = None,
        speculate: bool | None = None,
        side_effects: bool | None = None,
        priority: int = 0,
        modules: Iterable[Module] = (),
        name: str | None = None,
        keep_going: bool | None = None,
        optimize_graph: bool = True,
        wait: bool = True,
        **ignored: Any,
    ) -> Any:
        """Compute collections, and return equivalents whose chunks stay on the cluster.

        One argument gives one result, and several a tuple. Chunks that are lost are recomputed,
        and all are freed once no collection refers to them. Without ``wait`` this returns while
        the graph is still running, and its errors are raised by whatever reads it.
        """
        notices.check_keywords(ignored)
        options = self._options(
            retries,
            timeout,
            speculate,
            side_effects,
            priority,
            modules,
            name,
            keep_going,
            persist=True,
            awaited=bool(wait),
            is_waited_for=bool(wait),
        )

        def keep(dsk: Any, keys: Any) -> Any:
            sent: set[type] = set()
            inherited = kept_classes.holds()
            with classes.noting(sent):
                job = self._start(dsk, keys, options)._lighten()
            job._kinds = inherited | kept_classes.note_kept(sent)
            if job._plan.answer.client_tasks is not None:
                return job.result()  # values that were made here stay here
            outputs = PersistedOutputs(job)
            started.append(outputs)
            return outputs.handles()

        def finish() -> Any:
            for outputs in started if wait else ():
                outputs.job.wait()
                kept_classes.note_persisted(outputs)
            return persisted[0] if len(arguments) == 1 else persisted

        started: list[PersistedOutputs] = []
        persisted = _collections_in(arguments, optimize_graph).persist(keep)
        return retrying.waiting(started[0].job, finish) if started else finish()

    def job(self, job_id: str | int) -> Job:
        """The detached job with this id, which the same user submitted from any process."""
        remote, plan = submission.attach(self._connection, job_id)
        if not (plan.writes or plan.fences):
            return Job(self, self._connection, remote, plan, None)
        files = FileWrites()
        files.folders += plan.fences
        return WritingJob(files, self._writing, self, self._connection, remote, plan, None)

    def status(self) -> StatusReport:
        """The cluster's workers, graphs and users, and figures about its scheduler."""
        return self._connection.status()

    @property
    def dashboard_link(self) -> str:
        """Whoever has this link can see what you can, but can change nothing."""
        return self._connection.dashboard_link()

    def nthreads(self) -> dict[str, int]:
        """Each worker's slots, by its address."""
        return {worker.address: worker.slots for worker in self.status().cluster.workers}

    ncores = nthreads

    def wait_for_workers(self, n_workers: int, timeout: float | str | None = None) -> None:
        """Return once the cluster has so many workers, or raise ``TimeoutError``."""
        deadline = Deadline(timeout)
        while (count := len(self.status().cluster.workers)) < n_workers:
            if not deadline.left:
                raise TimeoutError(f"only {count} of {n_workers} workers have joined in time")
            time.sleep(min(deadline.left, TICK + count / 1000))

    def shutdown(self) -> None:
        """Close the client, and its cluster object if it has one."""
        self.close()
        if self.cluster is not None:
            self.cluster.close()

    def _options(
        self,
        retries: int | None,
        timeout: Timeout,
        speculate: bool | None,
        side_effects: bool | None,
        priority: int,
        modules: Iterable[Module],
        name: str | None,
        keep_going: bool | None = None,
        **kind: Any,
    ) -> submission.Options:
        retries = retries_allowed(self.retries if retries is None else retries)
        archive = archive_modules([*self._modules, *modules]) if modules else self._archive
        seconds = seconds_allowed(self.timeout if timeout is None else timeout)
        speculate = bool(self.speculate if speculate is None else speculate)
        kind["side_effects"] = bool(self.side_effects if side_effects is None else side_effects)
        kind["keep_going"] = bool(self.keep_going if keep_going is None else keep_going)
        kind["name"] = str(name or self.name)[:_LONGEST_NAME]
        rank = whole_priority(priority)
        kind["own"] = self._environment and self._environment.checked(self._survey)
        return submission.Options(rank, retries, seconds, archive, speculate, **kind)

    def _survey(self, own: Own) -> Any:
        first, name = whole_priority(math.inf), f"a trial of {own.prefix}"
        options = submission.Options(first, 0, 0.0, b"", name=name, is_asked_for=False, own=own)
        return self._start({"survey": (survey,)}, "survey", options).result()

    @interrupts.guarded
    def _start(
        self,
        dsk: Any,
        keys: Any,
        options: submission.Options,
        restore: Callable[[Any], Any] | None = None,
    ) -> Job:
        connection = self._connection
        interrupts.on_failure(lambda: zarr_appends.note_refusal(dsk, (Client, Future, Job)))
        setting = None
        if not isinstance(dsk, dict) or len(dsk) > SMALL_GRAPH:
            capacity = connection.ask(AskCapacity).result  # refuse now, not after a long compile
            if isinstance(capacity, Capacity) and not options.timeout:  # which is for each task
                setting = Setting(capacity, options.retries > 0 or options.keep_going)
        compiled = _compile(dsk, keys, options.persist, setting)
        if held := [x for x in compiled.owners if isinstance(x, Held) and not x.is_sealed]:
            connection.ask(AskProgress, 0)  # refuse, rather than wait for the scheduler
            seal_values(held, self._dispatcher)
        reads.await_earlier_writers(dsk, compiled.files, opaque=(Client, Future, Job))
        if names := ", ".join(sorted(compiled.ignored_annotations)):
            notices.warn_ignored(f"Tidegraph ignores these annotations: {names}")
        if options.keep_seconds and not (compiled.tasks or compiled.files):
            value = compiled.answer.assemble([])  # it still has to be stored, which takes a graph
            giving = functools.partial(_giving, restore(value) if restore else value)
            return self._start({"nothing": (bool,)}, "nothing", options, giving)
        if (plan := Plan.of(compiled, restore)).at_most_once:
            previews.refuse_marked()
        if (files := compiled.files) is None:
            return Job(self, connection, self._launch(compiled, plan, options), plan, compiled)
        interrupts.on_failure(files.abandon)
        if files.client_tasks is not None:
            options = dataclasses.replace(options, persist=False)
        if not files.take_turn(SessionTurns(connection)):
            try:
                with files.claims.enclosing():  # plan again, now that nobody else can interfere
                    return self._start(dsk, keys, options, restore)
            finally:
                files.give_up()
        plan = plan._replace(fences=tuple(files.claims.own_folders))
        with files.beginning():
            remote = self._launch(compiled, plan, options)
        if remote.detached:
            files.detach()
        else:
            interrupts.on_failure(lambda: connection.post(remote.cancel))
        return WritingJob(files, self._writing, self, connection, remote, plan, compiled)

    def _launch(
        self, compiled: CompiledGraph, plan: Plan, options: submission.Options
    ) -> RemoteGraph:
        connection = self._connection
        if not compiled.tasks:
            return RemoteGraph.empty(connection.session(Patience()))
        if options.name == naming.script_name():
            name = naming.job_name(compiled.files.claims.addresses if compiled.files else ())
            options = dataclasses.replace(options, name=name[:_LONGEST_NAME])
        remote = submission.launch(connection, compiled, plan, options)
        if remote.detached and remote.tentative:  # it has failed, and nobody could collect that
            error = Job(self, connection, remote, plan, compiled)._failure()
            connection.post(remote.cancel)
            raise error or ClusterError("a detached job cannot be kept: it ended before it began")
        return remote


def _giving(value: Any, _: object) -> Any:
    return value


def _compile(dsk: Any, keys: Any, persist: bool, setting: Setting | None) -> CompiledGraph:
    while True:
        try:
            return compile_graph(dsk, keys, finalize_locally=not persist, setting=setting)
        except Unfinished as unfinished:
            awaited = unfinished.args
        for call in as_settled(awaited, Deadline(None)):
            if (error := call.error()) is not None:
                raise error


def _collections_in(arguments: tuple[Any, ...], optimize: bool) -> Arguments:
    """Anything else is returned as it is, which nobody who passes a job can have meant."""
    for argument in arguments:
        items = argument if type(argument) in (list, tuple) else [argument]
        if any(isinstance(item, Job | Future) for item in items):
            raise TypeError("a Job or a Future is under way already: call its result() instead")
    return Arguments(arguments, optimize)


def _close(
    connection: Connection,
    own: LocalCluster | None,
    writing: set[WritingJob],
    dispatcher: Dispatcher,
    *,
    force: bool,
    timeout: float,
) -> None:
    with contextlib.ExitStack() as last:  # each step is taken, whatever the earlier ones raise
        if own is not None:
            last.callback(own.close, timeout, force=force)
        last.callback(connection.editions.close)
        last.callback(_join, writing)
        last.callback(dispatcher.close)
        last.callback(connection.close)
        last.callback(finishing.before_closing, connection, force=force, timeout=timeout)
        last.callback(dask_defaults.withdraw, connection)
        last.callback(current.leave, connection)
        dispatcher.finish_awaited()


def _join(writing: set[WritingJob]) -> None:
    for job in list(writing):
        job.join()


def _close_unasked(*parts: Any) -> None:
    """It has been collected, or the process is exiting."""
    with finishing.unasked() as timeout:
        _close(*parts, force=False, timeout=timeout)
