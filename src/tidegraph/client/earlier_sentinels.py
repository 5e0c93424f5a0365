"""Learn the names of the sentinels in a dataset or a job of 0.2.0, which kept only their tokens.

A function or a class that was sent with one has it under its name. So what was sent is read, with
nothing in it being run. One that stays without a name raises when it is met: see ``earlier_runs``.
"""

import contextlib
import functools
import io
import itertools
import pickle
import re
from collections.abc import Iterable
from typing import Any, Final

from tidegraph.client.connection import Connection
from tidegraph.client.sent import sent_pickles
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import AskProgress, AskRecipe, Recipe
from tidegraph.usercode.environment import unpack_preamble
from tidegraph.values import earlier_runs, sentinels

_PICKLE: Final = re.compile(b"\x80\x05\x95")  # which may be within another, or a recipe


def learn(connection: Connection, graph: int, opening: bytes) -> None:
    """Before ``opening``, the pickle of this dataset or of this job's plan, is loaded."""
    if not any(type(x) is object for x in earlier_runs.all_in_script().values()):
        return  # so nothing here could be taken for one
    recipe = connection.ask(AskRecipe, graph, 0).result
    if isinstance(recipe, Recipe) and unpack_preamble(recipe.preamble)[1].steady:
        return
    calls = _calls_in([opening])
    graphs = {graph, *(x.arguments[1] for x in calls if x.name == "_reopen")}
    for number in graphs:
        if isinstance(view := connection.ask(AskProgress, number).result, GraphView):
            pieces = sent_pickles(connection, number, view.tasks)
            calls += _calls_in(x for x in pieces if sentinels.__name__.encode() in x)
    classes = dict[str, str]()
    for call in calls:
        classes |= call.arguments[0] if call.name == "_note_namesakes" else {}
    for prefix, named in filter(None, (_names_in(call, classes) for call in calls)):
        for name, value in named.items():
            match value:
                case _Call(name="revive", arguments=("", token)):
                    earlier_runs.names.setdefault(token, prefix + name)
    earlier_runs.has_unnamed = True


def _names_in(call: "_Call", classes: dict[str, str]) -> tuple[str, dict[str, Any]] | None:
    match call.name, call.arguments:
        case "_fill", (_, (*_, (_, {"__module__": "__main__", "__globals__": dict(named)}))):
            return "", named
        case "_define", (_Call(arguments=(str(kind), *_)), (_, (dict(named), _), *_)):
            return (f"{classes[kind]}.", named) if kind in classes else None
    return None


class _Call(list[Any]):
    """Stands for whatever a pickle would have made, and takes anything that it would be given."""

    name: str
    arguments: tuple[Any, ...]
    __hash__ = object.__hash__  # type: ignore[assignment]

    def __setstate__(self, state: object) -> None:
        pass

    def __setitem__(self, key: Any, value: Any) -> None:
        pass

    def __call__(self, *arguments: Any) -> "_Call":
        return self


def _calls_in(pieces: Iterable[bytes]) -> list[_Call]:
    calls: list[_Call] = []

    @functools.cache
    def named(name: str) -> type:
        def new(kind: type[_Call], *arguments: Any, **_: Any) -> _Call:
            calls.append(call := list.__new__(kind))
            call.name, call.arguments = name, arguments
            return call

        return type("Call", (_Call,), {"__new__": new, "__init__": lambda *_, **__: None})

    class Reader(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> type:
            return named(name if module.startswith("tidegraph.") else "")

    for piece in pieces:
        file = io.BytesIO(piece)
        for start in _PICKLE.finditer(piece):
            file.seek(start.start())
            with contextlib.suppress(Exception):  # it only looked like one
                Reader(file, buffers=itertools.repeat(b"")).load()
    return calls
