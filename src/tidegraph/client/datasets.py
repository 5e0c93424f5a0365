"""Publish collections by name, and open them. See ``core.scheduler.safety.publishing``.

A dataset is a pickle in which each persisted chunk is only its graph and its task.
"""

# mypy: allow-untyped-calls

import contextlib
import dataclasses
import functools
import itertools
import operator
import uuid
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from contextvars import ContextVar
from pickle import PicklingError
from typing import Any, Final

from dask._collections import new_collection
from dask._expr import Expr
from dask.base import DaskMethodsMixin, get_name_from_key, is_dask_collection, replace_name_in_key
from dask.core import flatten
from dask.delayed import Delayed
from dask.utils import key_split

from tidegraph.client import earlier_sentinels, submission
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.client.connection import Connection, Patience
from tidegraph.client.futures.future import Future
from tidegraph.client.job import Job, PersistedOutputs, Plan
from tidegraph.client.own_modules import module_images
from tidegraph.client.remote_graph import RemoteGraph
from tidegraph.client.session import Session
from tidegraph.errors import ClusterError, GraphError, GraphLost, TaskError
from tidegraph.integrations.dask.collections import is_frame
from tidegraph.integrations.dask.persisted import FutureKey, Persisted, PersistedKey
from tidegraph.integrations.dask.renaming import after_its_data
from tidegraph.protocol.jobs import Attach, Close, GraphFailed, Publication
from tidegraph.protocol.names import LONGEST_DATASET_NAME, LONGEST_TIMEOUT, MOST_READERS
from tidegraph.protocol.views import DatasetView
from tidegraph.protocol.wire import DATASET_BLOB, AskDatasets, AskSaved, Datasets
from tidegraph.usercode import copying
from tidegraph.usercode.environment import checked_for_this_python, for_this_python
from tidegraph.values.classes import OfScript
from tidegraph.values.codec import SuppliedPickler, decode, encode
from tidegraph.values.roll_calls import SCRIPT, Names

_StandIn = Callable[[Any], Any]  # gives what to pickle for a collection

_NO_DEFAULT: Final = object()
_kinds: Final[dict[tuple[int, str, str], frozenset[Any]]] = {}
"""Of the datasets that this process has published, by cluster, user and name: ``kept_classes``."""

_opening: Final = ContextVar["_Published"]("opening")


class Publishing:
    """The methods of a ``Client`` that are about datasets."""

    _connection: Connection

    def publish_dataset(
        self,
        *values: Any,
        name: str | None = None,
        override: bool = False,
        readers: str | Iterable[str] = (),
        **named: Any,
    ) -> None:
        """Keep each keyword's value, or ``values`` as ``name``, until it is unpublished.

        Its persisted chunks outlive this client, and count against your cap. It is private, unless
        ``readers`` names users. It is then persisted first, so that they get nothing that it was
        made from. A name that you have used raises ``KeyError``, unless you ``override`` it.
        """
        if bool(values) != (name is not None) or not (values or named) or name in named:
            raise TypeError("publish as publish_dataset(NAME=x), or publish_dataset(x, name=NAME)")
        if name is not None:
            named[name] = values if values[1:] else values[0]
        users = [readers] if isinstance(readers, str) else list(dict.fromkeys(readers))
        for text in (*named, *users):
            if not (isinstance(text, str) and text.isprintable() and text):
                raise ValueError(f"a dataset's or a reader's name must be text, and not {text!r}")
        if max(map(len, (*named, *users))) > LONGEST_DATASET_NAME or len(users) > MOST_READERS:
            most = f"{LONGEST_DATASET_NAME} characters, and a dataset {MOST_READERS} readers"
            raise ValueError(f"a name may have {most}")
        user, known = self._datasets(users)
        for x in known:
            if x.user == user and x.name in named and not (override or x.is_lost):
                raise KeyError(f"dataset {x.name!r} already exists: give override=True")
        packed = {key: _pack(self, key, value, bool(users)) for key, value in named.items()}
        for key, (keys, pickled) in packed.items():
            publication = Publication(key, _by_graph(keys), dict.fromkeys(users, 0), bool(override))
            place = self._connection.session(Patience()).origin, user, key
            owners: set[Any] = {x.owner for x in keys}
            kinds = frozenset[Any]().union(*(owner.job._kinds for owner in owners))
            _kinds[place] = kinds.union(_kinds.get(place, ()))  # until it is sure which remains
            _publish(self, publication, pickled)
            _kinds[place] = kinds

    def get_dataset(
        self, name: str, default: Any = _NO_DEFAULT, *, owner: str | None = None
    ) -> Any:
        """What was published, with its chunks still on the cluster, or else ``KeyError``.

        **Opening another user's runs their code as you**, so you must name its ``owner``.
        You then get copies of the owner's classes. In a dataset of your own, objects take the
        classes and sentinels that now have the same names, in tasks too. Tasks raise if those
        classes and their globals exceed 2 MiB.
        """
        connection = self._connection
        while True:
            session = connection.session(Patience())
            try:
                found = self._find(name, owner)
            except KeyError:
                if default is _NO_DEFAULT:
                    raise
                return default
            if found.is_lost:
                why = "its job was cancelled, or its chunks were lost and could not be made again"
                raise GraphLost(f"dataset {name!r} is lost: {why}")
            if (labelled := connection.pull(session, found.graph, DATASET_BLOB)) is not None:
                break
            if found in self._datasets()[1] and session.ended is None:  # or else it has just gone
                raise ClusterError(f"the scheduler cannot read dataset {name!r} from its disk")
        pickled = checked_for_this_python(labelled, f"dataset {name!r}", "this client")
        classes, value, *rest = decode(pickled)  # ``Names`` and ``_for_readers``, if it has those
        if found.user != session.user:
            value = rest[1] if rest[1:] else value
        else:
            decode(classes)
            earlier_sentinels.learn(connection, found.graph, pickled)
        token = _opening.set(_Published(self, session, found))
        try:
            return decode(bytearray(value))
        finally:
            _opening.reset(token)

    def list_datasets(self, *, owner: str | None = None) -> tuple[str, ...]:
        """The names of your own, or of those that ``owner`` lets you read."""
        user, known = self._datasets([] if owner is None else [owner])
        return tuple(x.name for x in known if x.user == (user if owner is None else owner))

    def unpublish_dataset(self, name: str) -> None:
        """Free one of your own, once the jobs that are reading it have done so."""
        found = self._find(name, None, may_be_anothers=False)
        graph, origin = found.graph, self._connection.session(Patience()).origin

        async def close(session: Session) -> None:
            if session.origin == origin:  # or else the number may be another job's
                session.send(Attach(graph), Close(graph))
                await session.ask(AskSaved, graph)

        self._connection.call(close, Patience())
        _kinds.pop((origin, found.user, name), None)

    def _datasets(self, users: Iterable[str] = ()) -> tuple[str, list[DatasetView]]:
        """Who this is, and what they may open. Raises if one of those is no user."""
        answer = self._connection.ask(AskDatasets, list(map(str, users)))
        if not isinstance(answer.result, Datasets):
            raise ValueError(answer.error)
        return self._connection.session(Patience()).user, answer.result.datasets

    def _find(self, name: str, owner: str | None, may_be_anothers: bool = True) -> DatasetView:
        user, known = self._datasets([] if owner is None else [owner])
        by_owner = {x.user: x for x in known if x.name == name}
        if found := by_owner.get(user if owner is None else owner):
            return found
        if owner is not None:
            raise KeyError(f"{owner} has no dataset {name!r} that you may read")
        advice = ""
        if others := may_be_anothers and " or ".join(f"owner={x!r}" for x in by_owner):
            advice = f". To open another user's, which runs their code, give {others}"
        raise KeyError(f"you have no dataset {name!r}{advice}")


def _pack(client: Any, name: str, value: Any, is_shared: bool) -> tuple[list[PersistedKey], bytes]:
    """The keys keep their chunks until the dataset does."""
    session = client._connection.session(Patience())

    def is_lasting(key: Any) -> bool:
        owner = getattr(key, "owner", None)
        if isinstance(owner, _Published):
            return bool(owner.user == session.user)
        return isinstance(owner, PersistedOutputs)

    def pickle(part: Any, stand_in: _StandIn = lambda x: x) -> tuple[list[Any], bytes]:
        try:
            return (keys := list[Any]()), bytes(encode(part, None, _Pickler, (keys, stand_in)))
        except Exception as error:
            raise GraphError(f"dataset {name!r} cannot be pickled: {error}") from error

    def must_persist(collection: Any) -> bool:
        """Work on persisted chunks has names that follow from theirs: see ``_renamed``."""
        is_lazy = _chunks(collection) is None
        if is_lazy and is_shared:
            return True
        keys = pickle(collection)[0]
        is_derived = is_lazy and keys and not isinstance(collection, Delayed)  # which may write
        return bool(is_derived) or not all(map(is_lasting, keys))

    def stand_in(collection: Any) -> Any:
        if is_shared and id(collection) not in ready and _chunks(collection) is None:
            raise TypeError("it makes a lazy collection as it is pickled, which readers would get")
        return ready.get(id(collection), collection)

    # Dask would not find those in a DataTree, or in an object of the user's.
    found = list[Any]()
    pickle(value, found.append)
    lazy = list(filter(must_persist, found))
    persisted = dict(zip(map(id, lazy), client.persist(lazy) if lazy else (), strict=True))
    ready = {id(x): _renamed(persisted.get(id(x), x)) for x in found}
    keys, pickled = pickle(value, stand_in)
    if not all(map(is_lasting, keys)):
        raise GraphError(
            f"dataset {name!r} holds a future, which ends with its client, or another user's "
            "chunks. Publish its result(), or a collection that you have persisted"
        )
    owners: dict[int, Any] = {id(key.owner): key.owner for key in keys}
    submission.check_sources(owners.values(), _by_graph(keys), session)
    for owner in owners.values():
        owner.job.wait()
    parts = [bytes(encode(OfScript())), pickled, Names()]
    if is_shared:
        try:
            parts += _for_readers(client, value, ready, keys)
        except (TypeError, PicklingError, TaskError) as error:
            raise GraphError(f"dataset {name!r} cannot be copied for readers: {error}") from error
    return keys, for_this_python(bytes(encode(parts)))


def _for_readers(client: Any, value: Any, ready: dict[int, Any], keys: list[Any]) -> list[bytes]:
    """Another pickle, if it has anything of the own modules. Its chunks are added to ``keys``."""
    image, copies = module_images.capture(), dict[int, Any]()
    publication = SCRIPT + (image.digest.hex() if image else "")
    for identity, collection in ready.items():
        if chunks := _copied_chunks(client, collection, publication):
            copies[identity] = _renamed(collection, chunks)

    def pickle(notes: copying.Notes) -> bytes:
        notes.has_own |= bool(copies)
        collections = ready | copies
        extra = notes, keys, lambda x: collections.get(id(x), x)
        return bytes(encode(value, None, _ReadersPickler, extra))

    return list(filter(None, [copying.copy_of(publication, pickle)]))


def _copied_chunks(client: Any, collection: Any, publication: str) -> dict[Any, Persisted]:
    """In place of those that need it, by their keys."""
    meta = getattr(collection, "_meta", None)
    if type(meta).__module__.partition(".")[0] == "numpy" and not meta.dtype.hasobject:  # type: ignore[union-attr]
        return {}
    chunks = _chunks(collection) or {}
    checks = {
        (f"check-{publication}", at): (copying.needs_a_copy, x) for at, x in enumerate(chunks)
    }
    answers = client._start_unnoticed(chunks | checks, list(checks)).result()
    if not (needy := list(itertools.compress(chunks, answers))):
        return {}
    name, copy = f"readers-{uuid.uuid4().hex}", functools.partial(copying.for_readers, publication)
    graph = chunks | {(name, at): (copy, key) for at, key in enumerate(needy)}
    from dask.bag import Bag  # which is slow to import

    copied = _chunks(client.persist(Bag(graph, name, len(needy)), optimize_graph=False)) or {}
    next(iter(copied.values())).key.owner.job.wait()  # type: ignore[union-attr]
    return dict(zip(needy, copied.values(), strict=True))


def _chunks(collection: Any) -> dict[Any, Persisted] | None:
    """By their keys, if it consists of nothing else."""
    if is_frame(collection):
        if type(source := collection.expr).__name__ != "FromGraph":
            return None
        graph, keys = source.operand("layer"), source.operand("keys")
    else:
        graph, keys = collection.__dask_graph__(), list(flatten(collection.__dask_keys__()))
    if len(graph) == len(keys) and all(type(graph.get(key)) is Persisted for key in keys):
        return {key: graph[key] for key in keys}
    return None


def _renamed(collection: Any, replaced: dict[Any, Persisted] | None = None) -> Any:
    """Dask names chunks by their recipe, and would take Monday's and Tuesday's to be the same."""
    if isinstance(collection, Delayed) and _chunks(collection) is None:
        return after_its_data(collection)
    if not (is_dask_collection(collection) and (chunks := _chunks(collection))):
        return collection
    chunks |= replaced or {}
    names = {x: f"{key_split(x)}-{uuid.uuid4().hex}" for x in set(map(get_name_from_key, chunks))}
    graph = {replace_name_in_key(key, names): chunk for key, chunk in chunks.items()}
    if is_frame(collection):
        changes = {"layer": graph, "keys": list(graph)}
        return new_collection(collection.expr.substitute_parameters(changes))
    rebuild, arguments = collection.__dask_postpersist__()
    return rebuild(graph, *arguments, rename=names)


def _publish(client: Any, publication: Publication, pickled: bytes) -> None:
    options = client._options(0, None, None, False, 0, (), f"dataset {publication.name}")
    changes = {"archive": b"", "keep_seconds": LONGEST_TIMEOUT, "dataset": (publication, pickled)}
    job = client._start({"publish": True}, "publish", dataclasses.replace(options, **changes))
    try:
        job.wait()
    except BaseException:
        if isinstance(job._remote.failure, GraphFailed):
            with contextlib.suppress(ClusterError):  # its record expires anyway
                job.cancel()
        else:  # such as Ctrl-C, after which it must not go on to take the name
            client._connection.post(job._remote.cancel)
        raise


class _Pickler(SuppliedPickler):
    def __init__(self, keys: list[Any], stand_in: _StandIn, *arguments: Any) -> None:
        self._keys, self._stand_in = keys, stand_in
        super().__init__(*arguments)

    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, DaskMethodsMixin) and (other := self._stand_in(obj)) is not obj:
            return operator.getitem, ([other], 0)
        if isinstance(obj, Future | FutureKey):
            self._keys.append(None)
            return tuple, ()
        key: Any = obj.key if isinstance(obj, Persisted) else obj
        if isinstance(key, PersistedKey):
            self._keys.append(key)
            return _reopen, (key is obj, key.graph, key.task)
        if isinstance(obj, Expr):  # under its old name, Dask would give any old one that is alive
            return type(obj), tuple(obj.operands)
        return super().reducer_override(obj)


class _ReadersPickler(copying.Copying, _Pickler):
    pass


def _by_graph(keys: Iterable[Any]) -> dict[int, list[int]]:
    outputs = defaultdict[int, list[int]](list)
    for graph, task in sorted({(x.graph, x.task) for x in keys}):
        outputs[graph].append(task)
    return dict(outputs)


def _reopen(is_key: bool, graph: int, task: int) -> Any:
    return (PersistedKey if is_key else Persisted)(graph, task, _opening.get())


class _Published(PersistedOutputs):
    """Stands for chunks that a dataset keeps, so it keeps and frees nothing itself."""

    def __init__(self, client: Any, session: Session, dataset: DatasetView) -> None:
        self.user = dataset.user
        plan = Plan.of(compile_graph({}, []), None)
        job = _Opened(client, client._connection, RemoteGraph.empty(session), plan, None)
        job.label = f"dataset {dataset.name} of {dataset.user}"
        job._kinds = _kinds.get((session.origin, dataset.user, dataset.name), frozenset())
        super().__init__(job)

    def failure(self) -> Exception | None:
        if self.job._connection.session(Patience()).origin != self.cluster[1]:
            return GraphLost("the dataset was lost: the scheduler was restarted without its state")
        return None


class _Opened(Job):
    label = ""

    def _key(self, task: int) -> Hashable:
        return self.label
