"""Give a persisted dataframe the name that it would have serially, while divisions are chosen.

Dask seeds its sample of a column with the column's name. Serially, a persisted frame is named after
its keys and its partitions' contents, and here after their handles. So the contents are digested
where they are, once, and as if they had never travelled (see ``arrow_tokens``).
A frame's keys are named after any persisted frame that it read, which is therefore digested
before it is freed. A frame that is made from persisted arrays is named after their chunks too,
and likewise for bags. One that is made from an exchange is named after the tasks that Dask would
have had in its place. What cannot be named so carries a *doubt*: see ``unknown_divisions``.
"""

# mypy: allow-untyped-calls

import contextlib
import functools
import itertools
import queue
import threading
import uuid
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from typing import Any, Final, NamedTuple

from dask._expr import Expr
from dask._task_spec import DataNode, Task, convert_legacy_task
from dask.core import flatten
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from dask.tokenize import tokenize
from dask.utils import is_namedtuple_instance, key_split

from tidegraph.errors import ClusterError, SchedulerUnavailable, TaskError
from tidegraph.integrations.dask.persisted import Persisted
from tidegraph.values import arrow_tokens, computed_text

_frames: Final["weakref.WeakKeyDictionary[Any, dict[str, _Frame]]"] = weakref.WeakKeyDictionary()
"""By the owner of their handles, and then by name."""

_jobs_of_frames: Final = weakref.WeakSet[Any]()
"""Whatever reads one of these is named after a frame's handles."""

wants_token: Final = ContextVar("wants_token", default=False)
"""True while ``from_graph`` is to raise ``Named``, so that Dask keeps no such expression."""

_MANY_PIECES: Final = 10_000
"""Dask makes a task for each piece, so a name behind more is learnt only to choose divisions."""

_NOTES: Final = frozenset({"_serial_name", "_serial_token"})
_RELABELLING: Final = ("ResetIndex", "ToFrame", "Projection", "RenameFrame", "RenameSeries")
_GROUPING: Final = (
    *("_groupby.SingleAggregation", "_groupby.GroupbyAggregation", "_groupby.Mean"),
    "_reductions.ValueCounts",
)
_OF_COMPUTED_TEXT: Final = "came from text that was computed on the cluster"
_NO_TOKEN: Final = "?"
_recipes: Final = itertools.count()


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


class _Items(DataNode):
    """Likewise for a bag's partition, whose digest would be as long as its items."""

    __slots__ = ()

    def __dask_tokenize__(self) -> Any:
        return "DataNode", self.value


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
        self.doubt = ""
        self.is_slow = False  # to name: see ``_MANY_PIECES``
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
                frame.origin, frame.is_slow = None, False
            pending.pop()
        if handles and not self._digests:
            self._digests = list(handles[0].key.owner.get(*self._digesting(handles)))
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
                self._asked = handles[0].key.owner.start_unnoticed(*self._digesting(handles))
                self._handles = []

    def _digesting(self, handles: list[Any]) -> tuple[dict[Any, Any], list[Any]]:
        keys, digest = [("tokenize", place) for place in range(len(handles))], self._digester()
        return {key: Task(key, digest, x) for key, x in zip(keys, handles, strict=True)}, keys

    def _digester(self) -> Callable[[Any], str]:
        return digest_of

    def resolve_if_ready(self) -> None:
        """So that a loop of persists does not keep all its expressions."""
        if not self.is_slow and all(frame._is_ready() for frame in self.behind()):
            self.resolve()

    def _is_ready(self) -> bool:
        asked = self._asked
        return not (self.is_slow or self._handles) and (asked is None or asked.done())

    def _name_after(self, origin: _Origin) -> None:
        expression, sources, fuses = origin
        for source in sources:
            source._await_digests()
            if not source._digests:  # it could not be read
                return
        twins = {x.stand_in._name: x.named_serially() for x in sources}
        expression = _replaced(expression, twins | _with_tokens(_local_in(expression)))
        self.keys = (expression.fuse() if fuses else expression).__dask_keys__()

    def _await_digests(self) -> None:
        self.ask_for_digests()
        if (asked := self._asked) is not None:
            asked._done.wait()  # Ctrl-C must not cancel it, since it cannot be asked for again
            try:
                self._digests = self._digests or list(asked.result())
            finally:
                self._asked = None


class _Recipe:
    """How a frame was made from an array or a bag, less any persisted chunks."""

    def __init__(self, made_from: Any, build: Callable[..., Any], index: Any) -> None:
        graph, kept = made_from.dask, _kept_layers(made_from)
        self._layers = {name: layer for name, layer in graph.layers.items() if name not in kept}
        self._needs, self._build = graph.dependencies, build
        self._index, self.number = index, next(_recipes)
        self.tasks: Any = {}  # the frame's, as they would be serially, once its token is known
        self.is_bag = not hasattr(made_from, "chunks")
        rest = ("npartitions",) if self.is_bag else ("chunks", "dtype", "_meta")
        self._kind = type(made_from)
        self._arguments = [getattr(made_from, name) for name in ("name", *rest)]

    def pieces(self) -> int:
        """Of its exchanges, and its index's."""
        steps = () if self._index is None else self._index.expr.walk()
        shuffles = [x for x in steps if type(x).__name__ == "TaskShuffle"]
        of_index = sum(x.frame.npartitions * x.npartitions for x in shuffles)
        return int(of_index + sum(x.pieces for x in self._exchanges().values()))

    def doubt(self, made_from: Any) -> str:
        of_index = "" if self._index is None else doubt_about(self._index.expr)
        return of_index or _doubt_about_tasks(made_from.dask)

    def _exchanges(self) -> dict[str, Any]:
        tasks = {name: getattr(layer, "mapping", None) for name, layer in self._layers.items()}
        return {name: each for name, each in tasks.items() if hasattr(each, "dasks_own")}

    def token(self, kept: dict[str, Any]) -> str | None:
        layers = self._layers | kept
        layers |= {name: each.dasks_own() for name, each in self._exchanges().items()}
        graph, build = HighLevelGraph(layers, self._needs), self._build
        if self._index is not None:
            build = functools.partial(build, index=_with_serial_tasks(self._index))
        if operands := _operands_from(build, self._kind(graph, *self._arguments)):
            self.tasks = operands[0]
        return _token_of(operands)


def _with_serial_tasks(index: Any) -> Any:
    """A frame is named after its index's tasks too. This one cannot be computed."""
    twins = _twins_in(index.expr)
    sources = index.expr.find_operations(_from_graph())
    recipes = {twins.get(x._name, x)._name: vars(x).get("_serial_recipe") for x in sources}
    twin, tasks = type(index)(_replaced(index.expr, twins)), {}
    steps, seen, before = [twin.expr.lower_completely()], set(), wants_token.set(True)
    try:
        while steps:  # in Dask's order, since two may each have a task of one key
            if (step := steps.pop())._name not in seen:
                seen.add(step._name)
                tasks.update(step._layer())
                tasks.update(getattr(recipes.get(step._name), "tasks", {}))
                steps += step.dependencies()
    finally:
        wants_token.reset(before)
    tasks |= {key: _Chunk(x._digest) for key, x in tasks.items() if type(x) is _Digested}
    vars(twin)["__dask_graph__"] = lambda: tasks
    return twin


def _has_other_tasks(index: Any) -> bool:
    """Than it would have serially."""
    return index is not None and any(
        type(step).__name__ == "TaskShuffle"
        or (isinstance(step, _from_graph()) and ("_serial_recipe" in vars(step) or _handles(step)))
        for step in index.expr.walk()
    )


def _local_in(expression: Any) -> list[Any]:
    return [x for x in expression.find_operations(_from_graph()) if vars(x).get("_is_local")]


def _is_local(expression: Any) -> bool:
    """Whether its serial name can be learnt without the cluster."""
    return not any(
        _handles(source) or not vars(source).get("_is_local", _NOTES.isdisjoint(vars(source)))
        for source in expression.find_operations(_from_graph())
    )


def _operands_from(build: Callable[[Any], Any], argument: Any) -> tuple[Any, ...]:
    before = wants_token.set(True)
    try:
        build(argument)
    except Named as named:
        return named.args
    finally:
        wants_token.reset(before)
    return ()


def _token_of(operands: tuple[Any, ...]) -> str | None:
    return tokenize(_from_graph(), *operands) if operands else None


class _FromChunks(_Frame):
    """Its name is that of its tasks, into which Dask would have fused the persisted chunks."""

    def __init__(self, source: Any, made_from: Any, recipe: _Recipe) -> None:
        kept = _kept_layers(made_from)
        needed = made_from.dask.cull(
            set(flatten(made_from.__dask_keys__()))
        ).get_all_external_keys()
        self._places = {name: [key for key in x if key in needed] for name, x in kept.items()}
        super().__init__(source, [kept[x][key] for x, keys in self._places.items() for key in keys])
        self._recipe, self._token = recipe, ""
        self.is_slow = recipe.pieces() > _MANY_PIECES

    def token(self) -> str:
        """Empty if its chunks cannot be read."""
        self.resolve(self._handles)
        self._await_digests()
        if self._digests:
            self._token = self._token or self._serial_token()
        return self._token

    def computable(self, source: Any) -> Any:
        if not self.token():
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

    def _digester(self) -> Callable[[Any], str]:
        return _token_of_items if self._recipe.is_bag else digest_of

    def _serial_token(self) -> str:
        digests, is_bag = iter(self._digests), self._recipe.is_bag
        kept = {
            name: {
                key: _Items(key, next(digests)) if is_bag else _Chunk(next(digests)) for key in keys
            }
            for name, keys in self._places.items()
        }
        return self._recipe.token(kept) or str(self.stand_in.deterministic_token)


def _kept_layers(collection: Any) -> dict[str, Any]:
    return {
        name: layer
        for name, layer in getattr(collection.dask, "layers", {}).items()
        if type(layer) is MaterializedLayer and all(type(x) is Persisted for x in layer.values())
    }


def note_made_from(
    made_from: Any, build: Callable[..., Any], expression: Any, index: Any = None
) -> None:
    """``build(made_from)``, with any ``index``, gave a frame with this expression.

    A ``_serial_token`` is too slow to learn unless divisions are chosen, so no heir waits for it.
    One that ``_is_local`` needs no digests, and is learnt when an heir is persisted.
    """
    if not isinstance(made_from.dask, HighLevelGraph):
        return
    recipe = _Recipe(made_from, build, index)
    for source in expression.find_operations(_from_graph()):
        if not (noted := vars(source)).keys().isdisjoint(_NOTES):
            continue
        noted["_doubt"] = recipe.doubt(made_from)
        if not any(_kept_layers(made_from).values()):
            if not (recipe.pieces() or _has_other_tasks(index)):
                continue
            noted["_serial_token"] = functools.cache(lambda: recipe.token({}))
            noted["_is_local"] = index is None or _is_local(index.expr)
        elif recipe.is_bag or _has_other_tasks(index):
            noted["_serial_token"] = _FromChunks(source, made_from, recipe).token
        else:
            noted["_serial_name"] = _FromChunks(source, made_from, recipe)
        noted["_serial_recipe"] = recipe


def note_optimized(given: Any, build: Callable[[Any], Any], source: Any) -> None:
    """``build(given)`` gave a frame of its tasks, with ``source``. Both are expressions."""
    if isinstance(source, _from_graph()) and _persisted_in(given):
        learn = functools.cache(lambda: _token_of(_operands_from(build, as_named_serially(given))))
        vars(source)["_serial_token"] = learn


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
    return _replaced(expression, twins) if (twins := _twins_in(expression)) else expression


def as_carried(source: Any, arguments: tuple[Any, ...]) -> tuple[Any, ...]:
    """Those of a persisted frame's pickle, so that a task's copy knows its serial name."""
    twin, (*operands, _, token, cache) = as_named_serially(source), arguments
    note = {"_serial_token": functools.partial(str, twin.deterministic_token)}
    return *operands, twin.operand("name_prefix"), token, cache | note


def _twins_in(expression: Any) -> dict[str, Any]:
    twins = {source._name: frame.computable(source) for source, frame in _persisted_in(expression)}
    return twins | _with_tokens(expression.find_operations(_from_graph()))


def _with_tokens(sources: Iterable[Any]) -> dict[str, Any]:
    twins = {}
    # The oldest first, or each of many assigned columns would recurse into the one before.
    for source in sorted(sources, key=_number_of):
        if (learn := vars(source).get("_serial_token")) and (token := learn()):
            twins[source._name] = twin = _from_graph()(*source.operands, _determ_token=token)
            if twin.operands[0] is source.operands[0] or vars(twin).get("_is_twin"):
                twin.operands, vars(twin)["_is_twin"] = list(source.operands), True
    return twins


def _number_of(source: Any) -> int:
    return getattr(vars(source).get("_serial_recipe"), "number", -1)


def note_persisted(given: Any, optimized: Any, persisted: Any) -> None:
    """``optimized`` is what Dask would have made of ``given``. All three are expressions."""
    if not isinstance(persisted, _from_graph()) or optimized.npartitions != persisted.npartitions:
        return
    _jobs_of_frames.update(handle.key.owner.job for handle in _handles(persisted)[:1])
    for _, frame in _persisted_in(persisted):
        frame.doubt = doubt_about(given) or _doubt_once_persisted(given)
        frame.keys, frame.prefix = optimized.__dask_keys__(), key_split(given._name)
        sources = _persisted_in(optimized)
        for source, other in sources:
            other.resolve_if_ready()
            if source is given:  # whose own name is not the serial one
                frame.prefix = key_split(f"{other.prefix}-{source.deterministic_token}")
        if not ((local := _local_in(optimized)) or sources):
            return
        frame.is_slow = sum(vars(x)["_serial_recipe"].pieces() for x in local) > _MANY_PIECES
        # The order of fused steps depends on their names, so they are fused once those are known.
        plain = _replaced(optimized, {}, unfuse=True)
        leaves = sum(not step.dependencies() for step in plain.walk())
        fuses = plain is not optimized and plain.fuse()._name == optimized._name
        stand_ins = {source._name: other.stand_in for source, other in sources}
        stand_ins |= {} if frame.is_slow else _with_tokens(local)
        expression = _replaced(plain if fuses else optimized, stand_ins)
        for _, other in sources:
            other.heirs.add(frame)
        frame.origin = _Origin(expression, [other for _, other in sources], fuses)
        if not sources:
            return frame.resolve_if_ready()
        later = _in_background()
        if leaves > len(sources):
            later(weakref.WeakSet([frame]))  # so that it can let go of its other inputs sooner


def doubt_about(expression: Any, may_read: bool = False) -> str:
    """Why its serial name cannot be learnt, if it cannot. That may take a look at a bag."""
    for step in expression.walk():
        doubt, kind = vars(step).get("_doubt", ""), type(step).__name__
        if computed_text.is_in(_data_of(step)):
            doubt = _OF_COMPUTED_TEXT
        elif kind == "DelayedsExpr":  # or futures, which no serial run has to compare with
            doubt = max(_doubt_about_tasks(getattr(each, "dask", {})) for each in step.operands)
        elif may_read and getattr(vars(step).get("_serial_recipe"), "is_bag", False):
            items = getattr(vars(step)["_serial_token"], "__self__", None)
            if items and items.token() and _NO_TOKEN in items._digests:
                doubt = "came from a persisted bag of named tuples"
        if doubt:
            return str(doubt)
    return max((frame.doubt for _, frame in _persisted_in(expression)), default="")


def _data_of(step: Any) -> list[Any]:
    """What its name is a digest of. Other objects are pickled for that, which copies their text."""
    if type(step).__name__ == "FromPandas":
        return [step.operand("frame")._data]
    found = list(step.operands)
    for item in found:  # which grows
        if isinstance(item, Task):
            found += item.args
        elif isinstance(item, DataNode):
            found.append(item.value)
        elif isinstance(item, functools.partial):
            found += *item.args, item.keywords
    return found


def makes_text_anew(step: Any) -> bool:
    """Whether its only text is the keys of groups, which one task builds as it would serially."""
    while type(step).__name__ in _RELABELLING:
        step = step.frame
    kinds = {f"{x.__module__.rpartition('.')[2]}.{x.__name__}" for x in type(step).__mro__}
    if kinds.isdisjoint(_GROUPING) or not getattr(step, "_is_decomposable", True):
        return False
    return step.npartitions == 1 and not step.should_shuffle and not any(_offset_bits(step._meta))


def _doubt_about_tasks(graph: Any) -> str:
    layers = graph.layers.values() if isinstance(graph, HighLevelGraph) else [graph]
    plain = (x for layer in layers if type(x := getattr(layer, "mapping", layer)) is dict)
    handles = (x for tasks in plain for task in tasks.values() for x in _handles_in(task))
    jobs = list(met := {handle.key.owner.job for handle in handles})
    for job in jobs:  # which grows
        if job in _jobs_of_frames:
            return "came from a persisted frame by way of another kind of collection"
        jobs += (more := set(job._sources) - met)
        met |= more
    return ""


def _handles_in(task: Any) -> list[Any]:
    value = task.value if type(task) is DataNode else task
    return [value] if type(value) is Persisted else []


def _doubt_once_persisted(expression: Any) -> str:
    for step in expression.walk():
        if "_serial_token" in vars(step) and not vars(step).get("_is_local"):
            return "was made from persisted data of another kind, and then persisted itself"
        if computed_text.is_in(_data_of(step), of_indexes=True):  # which may now be columns
            return _OF_COMPUTED_TEXT
        if type(step).__name__ == "AsType":
            widths = zip(_offset_bits(step.frame._meta), _offset_bits(step._meta), strict=True)
            if any({before, after} == {32, 64} for before, after in widths):
                return "was persisted after a cast between Arrow's short and long strings"
    return ""


def _offset_bits(meta: Any) -> list[int]:
    """For each column that is Arrow's text, and otherwise 0."""
    columns = [column for _, column in meta.items()] if meta.ndim == 2 else [meta] * meta.ndim
    kinds = (getattr(getattr(x.array, "_pa_array", None), "type", "") for x in columns)
    bits = {"string": 32, "binary": 32, "large_string": 64, "large_binary": 64}
    return [bits.get(str(kind), 0) for kind in kinds]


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


def _token_of_items(partition: Any) -> str:
    if isinstance(partition, list) and any(map(is_namedtuple_instance, partition)):
        return _NO_TOKEN  # Dask takes them for tasks, and builds each again
    return tokenize(convert_legacy_task(None, partition, ()))


def _from_graph() -> Any:
    from dask.dataframe.dask_expr.io.io import FromGraph  # pandas is optional

    return FromGraph
