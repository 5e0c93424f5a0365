"""Tell what ``Client.submit`` was given, and a function's keywords from a job's options."""

import functools
import inspect
import uuid
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import Any, Final, NamedTuple

from dask.base import get_annotations, is_dask_collection
from dask.core import istask
from dask.delayed import DelayedLeaf
from dask.utils import funcname

from tidegraph.graph.answer import flatten_keys
from tidegraph.protocol.resources import checked_resources

_KEY_TYPES: Final = (str, bytes, int, float, tuple)

# Keywords of Dask distributed's ``submit``. The first kind only permit what need not be done.
_PERMISSIONS: Final = ("pure", "fifo_timeout", "allow_other_workers")
_UNSUPPORTED: Final = {
    "workers": "workers come and go, so say what the task needs with resources=",
    "actor": "there are no actors, so pass each call's future to the next",
    "actors": "there are no actors, so pass each call's future to the next",
}


def is_call(arguments: tuple[Any, ...], keywords: Mapping[str, Any]) -> bool:
    """Whether the first argument is a function to call. Every ``Delayed`` is callable too."""
    if not arguments:
        return False
    if isinstance(first := arguments[0], DelayedLeaf):
        return callable(first._obj) and (len(arguments) > 1 or bool(keywords))
    return callable(first) and (isinstance(first, type) or not is_dask_collection(first))


class Request(NamedTuple):
    """What ``submit`` or ``map`` is asked to call, and how."""

    function: Callable[..., Any]
    keywords: dict[str, Any]  # the function's own
    key: Any
    annotations: dict[str, Any]
    options: dict[str, Any]  # of the job

    def as_graph(self, arguments: Sequence[Any]) -> tuple[Any, Hashable]:
        """Inside a partial, no argument can be mistaken for a key or a task."""
        key = f"{funcname(self.function)}-{uuid.uuid4().hex}" if self.key is None else self.key
        return {key: (functools.partial(self.function, *arguments, **self.keywords),)}, key


def read_request(function: Any, keywords: Mapping[str, Any], many: bool = False) -> Request:
    """With ``many`` it is for ``map``, which may be given a key for each call."""
    if isinstance(function, DelayedLeaf):
        function = function._obj
    if not callable(function):
        raise TypeError(f"a function must come first, not {function!r}")
    named = {name: value for name, value in keywords.items() if name not in _PERMISSIONS}
    for name, reason in _UNSUPPORTED.items():
        if named.pop(name, None):
            raise TypeError(f"{name}= is not supported: {reason}. {_advice(name)}")
    key = named.pop("key", None)
    if many and isinstance(key, Iterable) and not isinstance(key, str):
        key = list(key)
    for each in key if many and isinstance(key, list) else [key]:
        if not (each is None or isinstance(each, _KEY_TYPES)):
            raise TypeError(f"key= names the task, and so cannot be {each!r}. {_advice('key')}")
    annotations = dict(get_annotations())
    if resources := named.pop("resources", None):
        annotations["resources"] = checked_resources(resources)

    # Dask has none of these, so its users may well mean them for their function.
    ours = ["modules", "speculate", "side_effects"]
    if not many:
        ours += ["detach", *(["keep"] if named.get("detach") else [])]
    options = {name: named.pop(name) for name in ours if name in named}
    for name in options:
        if _accepts(function, name):
            raise TypeError(
                f"{name}= could be for submit or for the function. {_advice(name)}. "
                "Otherwise submit dask.delayed(function)(...)"
            )
    return Request(function, named, key, annotations, options)


def is_plain_graph(arguments: tuple[Any, ...]) -> bool:
    """Whether these are a mapping and keys. An xarray Dataset is a mapping too, but no graph."""
    if not arguments or not isinstance(graph := arguments[0], Mapping):
        return False
    if hasattr(graph, "__dask_graph__"):
        return False
    if len(arguments) == 2 and all(isinstance(k, _KEY_TYPES) for k in flatten_keys(arguments[1])):
        return True
    if any(map(_is_task, graph.values())):
        raise TypeError("a graph is submitted as submit(graph, keys), with a key or a list of keys")
    return False


def _is_task(value: Any) -> bool:
    """A tuple that starts with a ``Delayed`` only looks like one."""
    if not istask(value):  # type: ignore[no-untyped-call]
        return False
    return not (isinstance(value, tuple) and is_dask_collection(value[0]))


def _accepts(function: Callable[..., Any], name: str) -> bool:
    try:
        parameters = inspect.signature(function).parameters
    except (TypeError, ValueError):  # some built-in functions have no signature
        return False
    bound = getattr(function, "keywords", ()) if isinstance(function, functools.partial) else ()
    takes_any = any(parameter.kind is parameter.VAR_KEYWORD for parameter in parameters.values())
    return (takes_any or name in parameters) and name not in bound


def _advice(name: str) -> str:
    return f"To pass it to the function, submit functools.partial(function, {name}=...)"
