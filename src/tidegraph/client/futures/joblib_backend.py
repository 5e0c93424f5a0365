"""A backend for joblib, and so for scikit-learn. Only this module imports joblib."""

import concurrent.futures
import contextlib
import itertools
import weakref
from collections.abc import Callable
from typing import Any, Final

from dask.sizeof import sizeof
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

_WORTH_SCATTERING: Final = 1 << 20  # bytes


class TidegraphBackend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    """A large argument that several calls have in common is sent only twice."""

    default_n_jobs = -1
    supports_retrieve_callback = True

    def __init__(self, client: Any, nesting_level: int | None = None) -> None:
        super().__init__(nesting_level=nesting_level)
        self._client = client
        self._executor = client.get_executor()
        self._running: set[concurrent.futures.Future[Any]] = set()
        self._met: dict[int, tuple[weakref.ref[Any], Any]] = {}  # by id, with any future

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        """At least two unless one is asked for, since with one joblib makes the calls itself."""
        if n_jobs == 0:
            raise ValueError("n_jobs cannot be 0")
        if n_jobs is not None and n_jobs > 0:
            return n_jobs
        return max(2, sum(self._client.nthreads().values()) + 1 + (n_jobs or -1))

    def submit(self, func: Any, callback: Callable[[Any], object]) -> Any:
        func.items = list(itertools.starmap(self._with_futures, func.items))
        try:
            future = self._executor.submit(func)
        except Exception as error:  # in a callback's thread, nobody would hear of it
            future = concurrent.futures.Future()
            future.set_exception(error)
        self._running.add(future)
        future.add_done_callback(self._running.discard)
        future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, out: concurrent.futures.Future[Any]) -> Any:
        return out.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        for future in list(self._running):
            future.cancel()

    def stop_call(self) -> None:
        self._met.clear()

    def terminate(self) -> None:
        self.reset_batch_stats()

    def _with_futures(self, called: Any, args: Any, named: dict[str, Any]) -> tuple[Any, ...]:
        distinct = {id(value): value for value in (*args, *named.values())}
        sent = {name: self._shared(value) for name, value in distinct.items()}
        return called, tuple(sent[id(v)] for v in args), {k: sent[id(v)] for k, v in named.items()}

    def _shared(self, value: Any) -> Any:
        if not hasattr(value, "shape") or sizeof(value) < _WORTH_SCATTERING:
            return value
        met, name = self._met, id(value)
        if (known := met.get(name)) is None:
            with contextlib.suppress(TypeError):
                met[name] = weakref.ref(value, lambda _: met.pop(name, None)), None
            return value
        if known[1] is None:
            known = met[name] = known[0], self._client.scatter([value])[0]
        return known[1]
