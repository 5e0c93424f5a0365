"""The files of a state, and its version.

::

    about.json          whose state this is, and its version. Without it there is no state
    snapshot-7          the core and the ledger as they were when ``log-7`` began
    spare-7             a copy of that, in case it is damaged
    log-7, log-8        a ``Header``, and then each step's user data, ledger entries and stimuli
    results-<graph>     and ``pack-<graph>-<pack>``: see ``kept_files``
    user-data-<graph>-7 what ``snapshot-7`` needs of a graph's user data, and no earlier file has

Logs and user data are sequences of the event log's checksummed frames. User data goes to the log
first so that a small graph costs no file, and one sync covers everything. Its files are
made from the spools, so a snapshot needs nothing from the logs before it. Their frames say in
which epoch and at which step that was, so that a copy can be trusted wherever it is found.
"""

import contextlib
import dis
import functools
import hashlib
import itertools
import os
import re
import shutil
import sys
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from tidegraph.eventlog import frames
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.runtime.scheduler.state.folder import StateError, sync_path
from tidegraph.runtime.scheduler.state.ledger import GraphEntry, Ledger
from tidegraph.version import VERSION

STATE_VERSION: Final = 6
"""Raise it when anything that is saved changes its meaning. New and renamed fields are noticed."""

_EARLIER: Final = {2: "1cd855f5", 3: "b8afc49f", 4: "feddce34", 5: "408f22d0"}
"""The ``fields`` that were released."""

ABOUT: Final = "about.json"

# A step's frame has its time. The others have one of these instead.
HEADER: Final = -1.0
ENTRIES: Final = -2.0
USER_DATA: Final = -3.0  # in a log, the frame's mark is the graph

_KEPT: Final = re.compile(r"results-(\d+)|pack-(\d+)-\d+")
_ROOM_FOR_LOGS: Final = 512 << 20
_SAVED_MODULES: Final = (
    "tidegraph.core.scheduler.model.",
    "tidegraph.protocol.jobs",
    Ledger.__module__,
)


class About(msgspec.Struct):
    version: int
    fields: str  # a digest of the names of all that a snapshot holds
    release: str
    cluster: str

    @classmethod
    def of(cls, cluster: ClusterFile) -> "About":
        return cls(STATE_VERSION, _digest_of_fields(), VERSION, cluster.seals.state_name)

    @property
    def earlier(self) -> int:
        """Its format, if that is one which is upgraded, or else 0."""
        return self.version if _EARLIER.get(self.version) == self.fields else 0


class Header(msgspec.Struct):
    epoch: int
    follows: int  # the length of the log before this one


@dataclass
class LogFile:
    number: int
    length: int = 0  # up to the end of its last whole step


class Step(NamedTuple):
    epoch: int
    notes: list[frames.Frame]  # user data and ledger entries
    stimuli: frames.Frame


def log_path(state: Path, number: int) -> Path:
    return state / f"log-{number}"


def snapshot_path(state: Path, number: int) -> Path:
    return state / f"snapshot-{number}"


def spare_path(state: Path, number: int) -> Path:
    return state / f"spare-{number}"


def make_spare(state: Path, number: int) -> None:
    """Unless the room may be needed for the next snapshot, or for the logs."""
    original, draft = snapshot_path(state, number), state / "spare.draft"
    with contextlib.suppress(OSError):
        draft.unlink(missing_ok=True)  # a predecessor may still be writing to it
        if shutil.disk_usage(state).free > 3 * original.stat().st_size + _ROOM_FOR_LOGS:
            shutil.copy(original, draft)
            sync_path(draft)
            draft.rename(spare_path(state, number))
            sync_path(state)
    with contextlib.suppress(OSError):
        draft.unlink()


def user_data_path(state: Path, graph: int, snapshot: int) -> Path:
    return state / _user_data_name(graph, snapshot)


def _user_data_name(graph: int, snapshot: int) -> str:
    return f"user-data-{graph}-{snapshot}"


def numbers(state: Path, kind: str) -> list[int]:
    found = (name.removeprefix(f"{kind}-") for name in os.listdir(state))
    return sorted(int(number) for number in found if number.isdigit())


def read_about(state: Path, ours: About) -> About | None:
    """Raises ``StateError`` if this release cannot read the state."""
    try:
        about = msgspec.json.decode((state / ABOUT).read_bytes(), type=About)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise unreadable(state, f"its version cannot be read ({error})", "") from None
    if (about.version, about.fields) != (ours.version, ours.fields) and not about.earlier:
        theirs, own = (f"{x.version} ({x.fields})" for x in (about, ours))
        raise unreadable(state, f"it has version {theirs}, and not {own}", about.release)
    return about


def unreadable(state: Path, why: str, release: str) -> StateError:
    which = f"the release that wrote it ({release})" if release else "the release that wrote it"
    return StateError(
        f"cannot resume the state in {state.parent}: {why}. "
        f"Run {which} until its graphs are done and collected, unless you give them up. "
        f"Then delete {state}"
    )


def read_frames(path: Path, length: int) -> Iterator[frames.Frame]:
    """Exactly the first ``length`` bytes of a file, or else ``LogError``."""
    reader = iter(frames.FrameReader(path))
    while length > 0:
        if (frame := next(reader, None)) is None:
            raise frames.LogError(f"{path} is too short")
        length -= frame.size
        yield frame


def read_steps(state: Path, first: int, logs: list[LogFile]) -> Iterator[Step]:
    """From that log, and each that carries on from it. ``logs`` is told how far they go."""
    for number in itertools.count(first):
        found = _intact_frames(log_path(state, number))
        if (header := _header(start := next(found, None))) is None or start is None:
            return
        if logs and header.follows != logs[-1].length:
            return
        following = _header(next(_intact_frames(log_path(state, number + 1)), None))
        logs.append(log := LogFile(number, start.size))
        notes: list[frames.Frame] = []
        for frame in found:
            if following and log.length >= following.follows:
                break  # a frozen scheduler wrote the rest, after its successor had read the log
            if frame.time < 0:
                notes.append(frame)
                continue
            log.length += frame.size + sum(note.size for note in notes)
            yield Step(header.epoch, notes, frame)
            notes = []


def _header(frame: frames.Frame | None) -> Header | None:
    if frame is None or frame.time != HEADER:
        return None
    return msgspec.msgpack.decode(frame.payload, type=Header)


def _intact_frames(path: Path) -> Iterator[frames.Frame]:
    """Unsynced pages reach the disk in any order, so the first bad frame is simply the end."""
    with contextlib.suppress(frames.LogError, FileNotFoundError):
        yield from frames.FrameReader(path)


def write_empty_log(state: Path, number: int, epoch: int) -> LogFile:
    header = frames.encode(HEADER, 0, msgspec.msgpack.encode(Header(epoch, 0)))
    log_path(state, number).write_bytes(header)
    sync_path(log_path(state, number))
    return LogFile(number, len(header))


def file_user_data(unfiled: Mapping[Path, Iterable[object]], epoch: int, steps: int) -> None:
    for path, messages in unfiled.items():
        path.unlink(missing_ok=True)  # a predecessor's child may still be writing to it
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            for payload in map(msgspec.msgpack.encode, messages):
                file.write(frames.encode(steps, epoch, payload))
    for path in unfiled:  # afterwards, so that thousands share the file system's commits
        sync_path(path)


def logged_data(state: Path, ledger: Ledger, logs: list[LogFile]) -> dict[int, list[bytes]]:
    """The messages that are in no file yet, of each graph that is ``whole``."""
    found: dict[int, list[bytes]] = {}
    for log in logs:
        for frame in read_frames(log_path(state, log.number), log.length):
            if frame.time == USER_DATA and (graph := ledger.graphs.get(frame.mark)) and graph.whole:
                found.setdefault(frame.mark, []).append(frame.payload)
    return found


def filed_data(ledger: Ledger) -> dict[str, int]:
    """The files that a restart reads, and how many messages each has."""
    return {
        _user_data_name(graph.id, number): count
        for graph in ledger.graphs.values()
        if graph.whole
        for number, count in graph.filed.items()
    }


def is_intact(file: Path, count: int, history: Ledger | None = None) -> bool:
    """Names come again in other states, so a copy must be from a step of this ``history``."""
    try:
        for frame in frames.FrameReader(file):
            if history and not 0 <= frame.time <= history.steps.get(frame.mark, -1):
                return False
            count -= 1
    except (frames.LogError, FileNotFoundError):
        return False
    return not count


def results_name(graph: int) -> str:
    return f"results-{graph}"


def pack_name(graph: int, pack: int) -> str:
    return f"pack-{graph}-{pack}"


def kept_graph(name: str) -> int | None:
    """Whose results or pack this is, if it is either."""
    return int(found[1] or found[2]) if (found := _KEPT.fullmatch(name)) else None


def is_kept(name: str) -> bool:
    return kept_graph(name) is not None


def require_unreplaced(log: int, path: Path, length: int) -> None:
    """A backup that is put back takes an open log's name, or cuts it short."""
    written = os.fstat(log)
    if not os.path.samestat(written, path.stat()) or written.st_size < length:
        raise OSError(f"{path} has been replaced, as by a backup that was put back")


def remove_unneeded(state: Path, snapshot: int, graphs: Mapping[int, GraphEntry]) -> None:
    for name in os.listdir(state):
        match name.split("-"):
            case ["log" | "snapshot" | "spare", number] if int(number) < snapshot:
                pass
            case ["user", "data", graph, number]:
                if (entry := graphs.get(int(graph))) and int(number) in entry.filed:
                    continue
            case _:
                continue
        with contextlib.suppress(OSError):
            (state / name).unlink()


def fields_of(kind: type) -> set[str]:
    """The attributes that its constructor sets."""
    code = getattr(kind.__init__, "__code__", None)  # type: ignore[misc]
    steps = dis.get_instructions(code) if code else ()
    return {step.argval for step in steps if step.opname == "STORE_ATTR"}


@functools.cache
def _digest_of_fields() -> str:
    """Unpickling does not notice that a class has gained an attribute, until it is used."""
    names = set()
    for module in [
        module for name, module in sys.modules.items() if name.startswith(_SAVED_MODULES)
    ]:
        for kind in vars(module).values():
            if isinstance(kind, type) and kind.__module__ == module.__name__:
                fields = sorted(fields_of(kind))
                names.add(f"{kind.__name__} {fields} {getattr(kind, '__struct_fields__', ())}")
    return hashlib.blake2b("\n".join(sorted(names)).encode(), digest_size=4).hexdigest()
