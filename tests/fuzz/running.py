"""Run a program's source on whichever scheduler is in force, or serially for reference."""

import graphlib
import warnings
from functools import partial
from typing import Any, NamedTuple
from unittest import mock

import dask
from dask._task_spec import DataNode, convert_legacy_graph

from tests.fuzz import vocabulary
from tests.fuzz.observing import observe


class Outcome(NamedTuple):
    value: Any = None  # as observed
    errors: tuple[tuple[str, str], ...] = ()  # types and messages
    is_muddled: bool = False  # Dask asked for more values than there are collections


def namespace() -> dict[str, Any]:
    return {name: value for name, value in vars(vocabulary).items() if name[0] != "_"}


def run(source: str) -> Outcome:
    scope = namespace()
    try:
        with warnings.catch_warnings(action="ignore"):
            exec(source, scope)  # tidegraph: script only
    except Exception as error:
        own = getattr(error, "cause", None) or error  # a TaskError holds the task's exception
        return Outcome(errors=(_describe(own),))
    return Outcome(observe(scope["result"]))


def run_serially(source: str) -> Outcome:
    """If several tasks fail, any may be the first to, so this lists all of their errors."""
    others: list[Exception] = []
    asked: list[int] = []  # how many values each call wanted, in the order that the calls ended
    muddled_alone: list[Any] = []
    compute = dask.compute

    def get(graph: Any, keys: Any, **_: Any) -> Any:
        try:
            return dask.get(graph, keys)
        except Exception:
            others.extend(_every_error(graph))
            raise
        finally:
            asked.append(len(keys))

    def keep(graph: Any, keys: Any, **_: Any) -> Any:
        """Dask would read persisted values as tasks again: it calls tuples, and rebuilds sets."""
        return list(map(DataNode, keys, get(graph, keys)))

    def compute_each(*collections: Any, **options: Any) -> tuple[Any, ...]:
        results = []
        for each in collections:
            asked.clear()
            results.append(compute(each, **options)[0])
            if asked and asked[-1] > 1:
                muddled_alone.append(each)
        return tuple(results)

    # Dask's default shuffle for one machine orders rows by when their tasks happen to run.
    with (
        dask.config.set({"scheduler": get, "dataframe.shuffle.method": "tasks"}),
        mock.patch("dask.base.persist", partial(dask.persist, scheduler=keep)),
    ):
        outcome = run(source)
        if outcome.errors:
            return Outcome(errors=(*outcome.errors, *dict.fromkeys(map(_describe, others))))
        _, results = outcome.value
        if not (results and asked[-1] > len(results)):
            return outcome
        # Each collection by itself gives what Dask should have given.
        with mock.patch("dask.compute", compute_each):
            outcome = run(source)
    assert not muddled_alone, "a collection is muddled even by itself, so there is no reference"
    return outcome._replace(is_muddled=True)


def _every_error(graph: Any) -> list[Exception]:
    tasks = convert_legacy_graph(dict(graph if hasattr(graph, "items") else graph.__dask_graph__()))
    needs = {key: task.dependencies for key, task in tasks.items()}
    values, errors = {}, []
    for key in graphlib.TopologicalSorter(needs).static_order():
        if key in tasks and all(source in values for source in needs[key]):
            try:
                values[key] = tasks[key]({source: values[source] for source in needs[key]})
            except Exception as error:
                errors.append(error)
    return errors


def _describe(error: BaseException) -> tuple[str, str]:
    return type(error).__name__, str(error)
