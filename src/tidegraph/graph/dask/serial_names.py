"""Give a persisted dataframe the name that it would have serially, while divisions are chosen.

Dask seeds its sample of a column with the column's name. Serially, a persisted frame is named after
its keys and its partitions' contents, and here after their handles. So the contents are digested
where they are, once, and as if they had never travelled (see ``arrow_tokens``).
A frame's keys are named after any persisted frame that it read, which is therefore digested
before it is freed. A frame that is made from persisted arrays is named after their chunks too.
"""

# mypy: allow-untyped-calls

import contextlib
import functools
import queue
import threading
import uuid
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, Final, NamedTuple

from dask._expr import Expr
from dask._task_spec import Task
from dask.core import flatten
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from dask.tokenize import tokenize
from dask.utils import key_split

from tidegraph.errors import ClusterError, SchedulerUnavailable, TaskError
from tidegraph.graph.dask.persisted import Persisted
from tidegraph.values import arrow_tokens

_frames: Final["weakref.WeakKeyDictionary[Any, dict[str, _Frame]]"] = weakref.WeakKeyDictionary()
"""By the owner of their handles, and then by name."""

wants_token: Final = ContextVar("wants_token", default=False)
"""True while ``from_graph`` is to raise ``Named``, so that Dask keeps no such expression."""


class Named(Exception):
    """With the operands of an expression."""


class _Digested(Persisted):
    """A handle that Dask tokenizes as it would the partition."""

    __slots__ = ("_digest",)

    def __init__(self, key: Any, digest: str) -> None:
        self.key, self._digest = key, digest

    def __dask_tokenize__(self) -> Any:
        return _Text(self._digest)


class _Chunk:
    """Dask fuses and tokenizes this as it would the chunk."""

    def __init__(self, digest: str) -> None:
        self._digest = digest

    def __dask_tokenize__(self) -> Any:
        return _Text(self._digest)


class _Text(str):
    __slots__ = ()

    def __repr__(self) -> str:
        return str.__str__(self)


class _Origin(NamedTuple):
    """What a frame's keys are named after, with stand-ins for the persisted frames in it."""

    expression: Any
    sources: list["_Frame"]
    fuses: bool


class _Frame:
    """What the serial name of a persisted frame is made of. It may outlive the frame."""

    def __init__(self, source: Any, handles: list[Any]) -> None:
        self.keys, self.prefix = list(source.operand("keys")), source.operand("name_prefix")
        self.heirs = weakref.WeakSet[_Frame]()  # whose keys wait for this one's name
        self.origin: _Origin | None = None  # what its own keys wait for
        # The frame without its data, and the data without keeping the frame.
        blank = {"layer": dict.fromkeys(self.keys), "name_prefix": uuid.uuid4().hex}
        self.stand_in = source.substitute_parameters(blank)
        twins = {owner: owner.twin() for owner in {x.key.owner for x in handles}}
        self._handles: list[Any] = [
            Persisted(x.key.graph, x.key.task, twins[x.key.owner]) for x in handles
        ]
        for owner in twins:
            weakref.finalize(owner, _dropped, self.heirs).atexit = False
        self._digests: list[str] = []
        self._asked: Any = None  # the job that makes those
        self._lock = threading.Lock()

    def computable(self, source: Any) -> Any:
        self.resolve(_handles(source))
        return self.named_serially(_handles(source))

    def named_serially(self, handles: list[Persisted] | None = None) -> Any:
        """Without ``handles`` it cannot be computed. It must have been resolved."""
        keys = [handle.key for handle in handles] if handles else [None] * len(self.keys)
        layer = dict(zip(self.keys, map(_Digested, keys, self._digests), strict=True))
        changes = {"layer": layer, "keys": self.keys, "name_prefix": self.prefix}
        twin = self.stand_in.substitute_parameters(changes)
        found = twin.operand("layer")  # Dask gives any expression of that name that is alive
        if handles and all(type(value) is _Digested for value in found.values()):
            found.update(layer)
        return twin

    def resolve(self, handles: list[Any] | None = None) -> None:
        """Learn its keys, after those of the frames behind it, and with ``handles`` its digests."""
        pending = [self]
        while pending:
            origin = (frame := pending[-1]).origin
            if behind := [x for x in (origin.sources if origin else ()) if x.origin]:
                pending += behind
                continue
            if origin:
                with _unless_gone():  # the frame may need nothing of what cannot be read
                    frame._name_after(origin)
                frame.origin = None
            pending.pop()
        if handles and not self._digests:
            self._digests = list(handles[0].key.owner.get(*_digesting(handles)))
            self._handles = []

    def behind(self) -> list["_Frame"]:
        """Those whose digests its keys wait for."""
        frames, met = [self], {self}
        for frame in frames:  # which grows
            origin = frame.origin  # which another thread may clear
            frames += (more := set(origin.sources if origin else ()) - met)
            met |= more
        return frames[1:]

    def ask_for_digests(self) -> None:
        """Any thread may, since it touches no expression. Two that did could deadlock in Dask.

        It does not wait, since a partition may still be being made.
        """
        with self._lock:
            if handles := self._handles:
                self._asked = handles[0].key.owner.start_unnoticed(*_digesting(handles))
                self._handles = []

    def resolve_if_ready(self) -> None:
        """So that a loop of persists does not keep all its expressions."""
        if all(frame._is_ready() for frame in self.behind()):
            self.resolve()

    def _is_ready(self) -> bool:
        return not self._handles and ((asked := self._asked) is None or asked.done())

    def _name_after(self, origin: _Origin) -> None:
        expression, sources, fuses = origin
        for source in sources:
            source._await_digests()
            if not source._digests:  # it could not be read
                return
        expression = _replaced(expression, {x.stand_in._name: x.named_serially() for x in sources})
        self.keys = (expression.fuse() if fuses else expression).__dask_keys__()

    def _await_digests(self) -> None:
        self.ask_for_digests()
        if (asked := self._asked) is not None:
            asked._done.wait()  # Ctrl-C must not cancel it, since it cannot be asked for again
            try:
                self._digests = self._digests or list(asked.result())
            finally:
                self._asked = None


class _FromArray(_Frame):
    """Its name is that of its tasks, into which Dask would have fused the persisted chunks."""

    def __init__(self, source: Any, array: Any, build: Callable[[Any], Any]) -> None:
        graph, kept = array.dask, _kept_layers(array)
        needed = graph.cull(set(flatten(array.__dask_keys__()))).get_all_external_keys()
        self._places = {name: [key for key in x if key in needed] for name, x in kept.items()}
        super().__init__(source, [kept[x][key] for x, keys in self._places.items() for key in keys])
        self._layers = {name: layer for name, layer in graph.layers.items() if name not in kept}
        self._needs = graph.dependencies
        self._array = type(array), array.name, array.chunks, array.dtype, array._meta
        self._build, self._token = build, ""

    def computable(self, source: Any) -> Any:
        self.resolve(self._handles)
        self._await_digests()
        if not self._digests:
            return source
        twin = self.named_serially()
        if vars(twin).get("_is_twin"):  # Dask gives any expression of that name that is alive
            twin.operands = list(source.operands)
        return twin

    def named_serially(self, handles: list[Persisted] | None = None) -> Any:
        self._token = self._token or self._serial_token()
        *blank, _ = self.stand_in.operands
        twin = _from_graph()(*blank, self.prefix, _determ_token=self._token)
        if twin.operands[0] is blank[0]:
            vars(twin)["_is_twin"] = True
        return twin

    def _serial_token(self) -> str:
        chunks = map(_Chunk, self._digests)
        layers = {name: {key: next(chunks) for key in keys} for name, keys in self._places.items()}
        kind, *arguments = self._array
        before = wants_token.set(True)
        try:
            self._build(kind(HighLevelGraph(self._layers | layers, self._needs), *arguments))
        except Named as named:
            return tokenize(_from_graph(), *named.args)
        finally:
            wants_token.reset(before)
        return str(self.stand_in.deterministic_token)


def _kept_layers(array: Any) -> dict[str, Any]:
    return {
        name: layer
        for name, layer in getattr(array.dask, "layers", {}).items()
        if type(layer) is MaterializedLayer and all(type(x) is Persisted for x in layer.values())
    }


def note_made_from(array: Any, build: Callable[[Any], Any], expression: Any) -> None:
    """``build(array)`` gave a frame with this expression."""
    if any(_kept_layers(array).values()):
        for source in expression.find_operations(_from_graph()):
            if "_serial_name" not in vars(source):
                vars(source)["_serial_name"] = _FromArray(source, array, build)


def _digesting(handles: list[Any]) -> tuple[dict[Any, Any], list[Any]]:
    keys = [("tokenize", place) for place in range(len(handles))]
    return {key: Task(key, digest_of, x) for key, x in zip(keys, handles, strict=True)}, keys


@contextlib.contextmanager
def _unless_gone() -> Iterator[None]:
    try:
        yield
    except SchedulerUnavailable:
        raise
    except (ClusterError, TaskError):
        pass


def _handles(source: Any) -> list[Any]:
    """Of each partition, if it is a persisted frame."""
    layer, keys = source.operand("layer"), source.operand("keys")
    if len(layer) != len(keys) or any(type(layer.get(key)) is not Persisted for key in keys):
        return []
    return [layer[key] for key in keys]


def _persisted_in(expression: Any) -> list[tuple[Any, _Frame]]:
    found = []
    for source in expression.find_operations(_from_graph()):
        if frame := vars(source).get("_serial_name"):
            found.append((source, frame))
        elif handles := _handles(source):
            known = _frames.setdefault(handles[0].key.owner, {})
            if source._name not in known:
                known[source._name] = _Frame(source, handles)
            found.append((source, known[source._name]))
    return found


def as_named_serially(expression: Any) -> Any:
    """Keep it briefly: Dask would take it for any other expression of that name."""
    twins = {source._name: frame.computable(source) for source, frame in _persisted_in(expression)}
    return _replaced(expression, twins) if twins else expression


def note_persisted(given: Any, optimized: Any, persisted: Any) -> None:
    """``optimized`` is what Dask would have made of ``given``. All three are expressions."""
    if not isinstance(persisted, _from_graph()) or optimized.npartitions != persisted.npartitions:
        return
    for _, frame in _persisted_in(persisted):
        frame.keys, frame.prefix = optimized.__dask_keys__(), key_split(given._name)
        sources = _persisted_in(optimized)
        for source, other in sources:
            other.resolve_if_ready()
            if source is given:  # whose own name is not the serial one
                frame.prefix = key_split(f"{other.prefix}-{source.deterministic_token}")
        if not sources:
            return
        # The order of fused steps depends on their names, so they are fused once those are known.
        plain = _replaced(optimized, {}, unfuse=True)
        leaves = sum(not step.dependencies() for step in plain.walk())
        fuses = plain is not optimized and plain.fuse()._name == optimized._name
        stand_ins = {source._name: other.stand_in for source, other in sources}
        expression = _replaced(plain if fuses else optimized, stand_ins)
        for _, other in sources:
            other.heirs.add(frame)
        frame.origin = _Origin(expression, [other for _, other in sources], fuses)
        later = _in_background()
        if leaves > len(sources):
            later(weakref.WeakSet([frame]))  # so that it can let go of its other inputs sooner


def _replaced(step: Any, by_name: dict[str, Any], unfuse: bool = False) -> Any:
    """Like Dask's ``substitute``, which rebuilds a step once for every path that leads to it.

    ``by_name`` has the replacements, and gains every answer.
    """
    if step._name not in by_name:
        is_fused = type(step).__name__ == "Fused"
        if is_fused and unfuse:
            by_name[step._name] = _replaced(step.exprs[0], by_name, unfuse)
            return by_name[step._name]
        operands, changed = list(step.operands), False
        for place, operand in enumerate(operands):
            if isinstance(operand, Expr):
                operands[place] = _replaced(operand, by_name, unfuse)
                changed |= operands[place]._name != operand._name
        if is_fused and changed:
            operands[0] = [_replaced(inner, by_name) for inner in step.exprs]
        by_name[step._name] = type(step)(*operands) if changed else step
    return by_name[step._name]


def _dropped(heirs: "weakref.WeakSet[_Frame]") -> None:
    """The collector may call this in any thread, and while that holds any lock."""
    if heirs:
        _in_background()(heirs)


@functools.cache
def _in_background() -> Callable[["weakref.WeakSet[_Frame]"], None]:
    asked = queue.SimpleQueue[weakref.WeakSet[_Frame]]()

    def serve() -> None:
        while True:
            _digest_behind(asked.get())

    threading.Thread(target=serve, name="tidegraph-names", daemon=True).start()
    return asked.put


def _digest_behind(frames: "weakref.WeakSet[_Frame]") -> None:
    with contextlib.suppress(Exception):  # it is tried again if divisions are chosen
        for frame in list(frames):
            for source in frame.behind():
                with _unless_gone():
                    source.ask_for_digests()


def digest_of(partition: Any) -> str:
    return repr(arrow_tokens.normalized(partition))


def _from_graph() -> Any:
    from dask.dataframe.dask_expr.io.io import FromGraph  # pandas is optional

    return FromGraph
