"""Read a state back: load its snapshot, replay its logs, and check that it is the current one.

Only proof of damage is damage: a missing file, a short one, or a bad checksum. Any other error
says nothing about the state, so it stops the start, and the files stay as they are.
"""

import contextlib
import logging
import shutil
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any, Final

import msgspec

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.eventlog import snapshots
from tidegraph.eventlog.frames import FrameReader, LogError
from tidegraph.eventlog.writer import digest
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.scheduler_io import SchedulerStimulus
from tidegraph.protocol.wire import Description, Mark, Preamble
from tidegraph.runtime.scheduler.state import changes, files, format_2, stakes, upgrade
from tidegraph.runtime.scheduler.state.files import About, LogFile
from tidegraph.runtime.scheduler.state.folder import SET_ASIDE, StateError, StateFolder, sync_path
from tidegraph.runtime.scheduler.state.ledger import Entry, Ledger
from tidegraph.runtime.scheduler.state.marks import Marks
from tidegraph.runtime.scheduler.state.mirror import (
    NoMirror,
    copy_file,
    lacking,
    link_or_copy,
    restore,
    size_of,
)
from tidegraph.runtime.scheduler.state.room import Room
from tidegraph.runtime.scheduler.storage.graphs import UserData

logger = logging.getLogger(__name__)

_STIMULI: Final[msgspec.msgpack.Decoder[Any]] = msgspec.msgpack.Decoder(list[SchedulerStimulus])
_ENTRIES: Final[msgspec.msgpack.Decoder[Any]] = msgspec.msgpack.Decoder(list[Entry])
_USER_DATA: Final[msgspec.msgpack.Decoder[Any]] = msgspec.msgpack.Decoder(UserData)


@dataclass
class Recovered:
    path: Path
    core: SchedulerCore
    ledger: Ledger
    logs: list[LogFile] = field(default_factory=list)  # since the snapshot
    earlier: int = 0  # the format of its files, until they have been upgraded
    elsewhere: dict[Path, Path] = field(default_factory=dict)  # user data that it has no room for

    def user_data(self) -> Iterator[UserData]:
        """Each graph's, in order. One whose file is damaged is no longer ``whole`` afterwards."""
        graphs = self.ledger.graphs
        for graph in graphs.values():
            try:
                for number, count in graph.filed.items() if graph.whole else ():
                    file = files.user_data_path(self.path, graph.id, number)
                    for frame in FrameReader(self.elsewhere.get(file, file)):
                        count -= 1
                        yield _USER_DATA.decode(frame.payload)
                    if count:
                        raise LogError("a file is too short")
            except (LogError, FileNotFoundError) as error:
                logger.error("the saved data of graph %d is damaged: %s", graph.id, error)
                graph.whole = False
        whole = {graph.id for graph in graphs.values() if graph.whole}
        for log in self.logs:
            for frame in files.read_frames(files.log_path(self.path, log.number), log.length):
                if frame.time == files.USER_DATA and frame.mark in whole:
                    yield _USER_DATA.decode(frame.payload)


@contextlib.contextmanager
def keeping_it_on_error(root: Path) -> Iterator[None]:
    try:
        yield
    except StateError:
        raise
    except (OSError, MemoryError, LogError) as error:
        raise StateError(
            f"cannot resume the state in {root}: {str(error) or 'out of memory'}. "
            "Its graphs are safe: mend that, and start again"
        ) from error


def claim_and_recover(
    folder: StateFolder,
    epoch: int,
    ours: About,
    marks: Marks,
    evidence: Mark | None,
    mirror: NoMirror | None = None,
    before_starting_afresh: Callable[[], None] = lambda: None,
) -> Recovered | None:
    """Gives nothing if the state is to begin afresh. Raises ``StateError`` if it is unreadable."""
    _require_readable(folder, mirror := mirror or NoMirror(), ours)
    folder.claim(epoch)
    mirror.claim()
    _change_places(folder, ours)
    state, fault = _load_if_current(folder.path, ours, marks, evidence)
    if state is None:
        folder.check()
        copy, why_not = None, ""
        if earlier := mirror.earlier():
            copy, why_not = _load_if_current(earlier, ours, marks, evidence)
        if why_not:
            logger.error("cannot use the state's mirror in %s: %s", earlier, why_not)
        if copy is None:
            before_starting_afresh()
        state = _replace(folder, mirror, fault, copy)
    elif copy := _load_if_ahead(mirror, state, ours, marks):
        state = _replace(folder, mirror, "it lacks steps that the mirror has", copy)
    if state is not None and mirror.root is not None:
        _mend(state, folder, mirror)
    if state is not None and state.earlier:
        logger.info("upgrading the state in %s, which earlier releases cannot undo", folder.root)
        read = format_2.user_data if state.earlier == 2 else changes.user_data
        data = read(state.path, state.ledger, state.logs)
        state.logs = [upgrade.rewrite(state.path, ours, state.core, state.ledger, data)]
    return state


def _require_readable(folder: StateFolder, mirror: NoMirror, ours: About) -> None:
    """Before either copy is claimed, so that a refusal changes nothing."""
    path = latest[1] if (latest := folder.latest()) else None
    if path is None or files.read_about(path, ours) is None:
        with contextlib.suppress(OSError):
            path = mirror.earlier()
    about = files.read_about(path, ours) if path else None
    if path and about and about.earlier and about.cluster == ours.cluster:
        with contextlib.suppress(LogError):
            _refuse_stranded_jobs(_read(path, about)[0])


def _refuse_stranded_jobs(state: Recovered) -> None:
    """An earlier release's unfinished detached jobs that could not go on as they were submitted."""
    core, ledger = state.core, state.ledger
    jobs = {n for n in stakes.detached_jobs(core) if stakes.is_unfinished(core, n)}
    sources = {n: stakes.with_sources(core, [n]) for n in jobs}
    graphs = {n: ledger.graphs[n] for n in set().union(*sources.values())}
    writing, concealing, importing = set(), set(), set()
    for data in replace(state, ledger=msgspec.structs.replace(ledger, graphs=graphs)).user_data():
        if isinstance(data, Description) and data.turn in ledger.turns:
            writing.add(data.graph)
        elif isinstance(data, Preamble) and not data.retried:
            if changes.conceals_fences(data.data):
                concealing.add(data.graph)
            if changes.imports_again(data.data) and stakes.has_first_runs_left(core, data.graph):
                importing.add(data.graph)
    reasons = {
        "are still writing, with fences that this release cannot use": jobs & writing & concealing,
        "would import their users' own modules as those are now": {
            n for n in jobs if sources[n] & importing
        },
    }
    if why := ", and ".join(
        f"some jobs {reason} ({', '.join(format_job_id(ledger.origin, n) for n in sorted(named))})"
        for reason, named in reasons.items()
        if named
    ):
        raise StateError(
            f"cannot upgrade the state in {state.path.parent}: {why}. Nothing has been changed. "
            "Run the release that wrote it until those are done or cancelled, stop it with "
            "SIGTERM, and then start this one"
        )


def _change_places(folder: StateFolder, ours: About) -> None:
    """A start that missed its cluster file made another. That must not have cost the state."""
    about = files.read_about(folder.path, ours)
    if about is not None and about.cluster != ours.cluster:
        why = "it belongs to another cluster file, and is taken back if that one is given again"
        give_up(folder, why, about.cluster)
    elif about is not None:
        return
    if files.read_about(aside := folder.foreign(ours.cluster), ours) is not None:
        logger.warning("taking back the state that was set aside in %s", aside)
        for leftover in folder.path.iterdir():
            leftover.unlink()
        restore(aside, folder.path, link_or_copy)
        shutil.rmtree(aside)


def holds_jobs(path: Path, ours: About, known: Iterable[int]) -> bool:
    """Whether this may be a state of ours with a detached job besides those."""
    try:
        if (about := files.read_about(path, ours)) is None or about.cluster != ours.cluster:
            return False
        return bool(set(stakes.detached_jobs(_read(path, about)[0].core)).difference(known))
    except (FileNotFoundError, LogError):
        return False
    except OSError:
        return True


def has_signed(path: Path, about: About) -> bool:
    """Whether this state has results or checkpoints that only its cluster's keys can check."""
    with contextlib.suppress(LogError):
        graphs = _read(path, about)[0].core.graphs.values()
        return any(g.shelf.place or any(g.copies.saved) for g in graphs)
    return False


def _mend(state: Recovered, folder: StateFolder, mirror: NoMirror) -> None:
    """Replace what is damaged of the graphs' data, in a state that is otherwise sound."""
    for name, count in files.filed_data(state.ledger).items():
        if files.is_intact(state.path / name, count):
            continue
        for other in (folder.root / SET_ASIDE, *mirror.predecessors()):
            if files.is_intact(other / name, count, state.ledger):
                size = size_of([other / name])
                if size > Room(state.path, state.core).look() and state.earlier != 2:
                    state.elsewhere[state.path / name] = other / name
                    break
                logger.warning("taking %s from its copy in %s", name, other)
                copy_file(other / name, state.path / name)
                sync_path(state.path)
                break


def _load_if_ahead(mirror: NoMirror, own: Recovered, ours: About, marks: Marks) -> Recovered | None:
    """Marks miss the steps that nothing waited for, though workers have acted on those too."""
    with contextlib.suppress(OSError):  # a mirror that fails stops nothing
        if (earlier := mirror.earlier()) is None:
            return None
        last = max(files.numbers(earlier, "log"), default=0)
        end = last, files.log_path(earlier, last).stat().st_size
        if end <= (own.logs[-1].number, own.logs[-1].length):
            return None
        copy, _ = _load_if_current(earlier, ours, marks, None)
        if copy is None or copy.ledger.origin != own.ledger.origin:
            return None
        theirs, steps = copy.ledger.steps, own.ledger.steps
        if theirs != steps and all(theirs.get(epoch, -1) >= n for epoch, n in steps.items()):
            return copy
    return None


def _replace(
    folder: StateFolder, mirror: NoMirror, fault: str, state: Recovered | None
) -> Recovered | None:
    """With the mirror's copy, or with nothing."""
    if not fault:
        for leftover in folder.path.iterdir():
            name = leftover.name  # a mirror may have had no room for some of the kept ones
            if state is None or not files.is_kept(name) or (state.path / name).exists():
                leftover.unlink()
    elif state is None:
        give_up(folder, fault)
    else:
        folder.set_aside()
    if state is None:
        return None
    why = fault or "it is empty"
    logger.warning("the state in %s catches up from its mirror, since %s", folder.root, why)
    if size_of(lacking(state.path, folder.path)) < Room(folder.path, state.core).look():
        restore(state.path, folder.path, copy_file)
        state.path = folder.path
    else:
        assert mirror.path is not None
        mirror.take(state.path)
        mirror.stand_in(f"there is no room for the state in {folder.root}")
        logger.error("%s", mirror.problem)
        state.path = mirror.path
    return state


def _load_if_current(
    path: Path, ours: About, marks: Marks, evidence: Mark | None
) -> tuple[Recovered | None, str]:
    """Or else what is wrong with it, which is nothing if there is no state."""
    if (about := files.read_about(path, ours)) is None:
        return None, ""
    try:
        if about.cluster != ours.cluster:
            raise LogError("it belongs to another cluster file")
        state = _load(path, about, marks.last_left())
        if any(marks.outdates(mark, state.ledger) for mark in (evidence, marks.last_left())):
            raise LogError("it is an old copy, or has lost steps that were synced")
    except LogError as error:
        return None, str(error)
    return state, ""


def give_up(folder: StateFolder, why: str, foreign: str = "") -> None:
    logger.error(
        "cannot resume the state in %s, so its graphs are lost: %s. Its files are now in %s",
        folder.root,
        why,
        folder.set_aside(foreign),
    )


def _read(path: Path, about: About) -> tuple[Recovered, int]:
    """With the number of the first log that is missing, or does not carry on."""
    if about.earlier != 2:
        upgrade.finish(path, about)
    saved = sorted(files.numbers(path, "snapshot") + files.numbers(path, "spare"))
    if not saved:
        raise LogError("its snapshot is missing")
    logs: list[LogFile] = []
    steps = files.read_steps(path, saved[-1], logs)
    load = changes.load_snapshot if about.earlier else partial(snapshots.load, trusted=True)
    if about.earlier == 2:
        load = snapshots.load_inert
    try:
        core, ledger = _load_snapshot(path, saved[-1], load)
    except snapshots.Unloadable as error:
        raise files.unreadable(path, str(error), about.release) from error
    if about.earlier == 2:
        state = Recovered(path, *format_2.read(path, core, ledger, steps), logs, about.earlier)
    else:
        decode = changes.decode if about.earlier else msgspec.msgpack.decode
        state = Recovered(path, core, decode(ledger, type=Ledger), logs, about.earlier)
        for step in steps:
            _replay(state, step, about)
        if about.earlier:
            changes.adopt(core, about.earlier)
    return state, saved[-1] + len(logs)


def _load(path: Path, about: About, last: Mark | None) -> Recovered:
    state, number = _read(path, about)
    if not state.logs:
        _do_without_log(state, number, last)
        number += 1
    # These began after steps that were lost, so nothing in them can have been durable.
    for later in files.numbers(path, "log"):
        if later >= number:
            files.log_path(path, later).unlink()
    for log in state.logs:  # what a killed process wrote may be only in the page cache
        sync_path(files.log_path(path, log.number))
    sync_path(path)
    state.ledger.prune(state.core)
    return state


def _load_snapshot(path: Path, number: int, load: Callable[[Path], Any]) -> Any:
    try:
        return load(files.snapshot_path(path, number))
    except snapshots.Unloadable:
        raise
    except (LogError, FileNotFoundError) as error:
        if not (spare := files.spare_path(path, number)).exists():
            raise LogError(str(error)) from None
        logger.warning("using the spare copy of a snapshot: %s", error)
        return load(spare)


def _do_without_log(state: Recovered, number: int, last: Mark | None) -> None:
    """Only if the last mark shows that the snapshot has every step that could not be undone."""
    steps = state.ledger.steps
    if last is None or last.epoch != max(steps, default=0) or last.steps > steps[last.epoch]:
        raise LogError("its log is missing")
    logger.warning("the log of snapshot %d is missing or damaged, but nothing needs it", number)
    state.logs.append(files.write_empty_log(state.path, number, last.epoch))


def _replay(state: Recovered, step: files.Step, about: About) -> None:
    ledger, (now, decided, stimuli) = state.ledger, step.stimuli
    decode = partial(changes.decode, type=list[Entry]) if about.earlier else _ENTRIES.decode
    try:
        for note in step.notes:
            if note.time == files.USER_DATA and note.mark in ledger.graphs:
                ledger.graphs[note.mark].messages += 1
            elif note.time == files.ENTRIES:
                for entry in decode(note.payload):
                    ledger.enter(entry)
        if digest(state.core.step(now, _STIMULI.decode(stimuli))) != decided:
            raise ValueError("a step now decides differently")
    except MemoryError:
        raise
    except Exception as error:
        why = f"it was not stopped cleanly, and its log does not replay ({error!r})"
        if about.earlier:
            raise StateError(
                f"cannot upgrade the state in {state.path.parent}: {why}. Run the release that "
                f"wrote it ({about.release}), stop that with SIGTERM, and start this one again"
            ) from error
        raise files.unreadable(state.path, why, about.release) from error
    ledger.steps[step.epoch] = ledger.steps.get(step.epoch, 0) + 1
