"""A result that Dask's scripts take for a future, and that must therefore never reach a task."""

from typing import Any, Final

AMBIGUOUS: Final = (
    "client.compute gives a tuple of results, where Dask distributed gives futures: "
    "pass its result(), or get futures from client.compute(..., wait=False)"
)


class Computed(tuple[Any, ...]):
    """What ``Client.compute`` returns for one argument."""

    def result(self, timeout: float | None = None) -> Any:
        return self[0]


class ComputedList(list[Any]):
    """What it returns for one list, tuple or set. Its items serve wherever their futures would."""

    def result(self, timeout: float | None = None) -> list[Any]:
        return list(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (), None, iter(self)
