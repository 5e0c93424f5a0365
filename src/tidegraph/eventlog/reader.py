"""Find the logs in a folder, and decode them. They may be read while they are being written."""

import contextlib
import functools
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec

from tidegraph.eventlog import snapshots
from tidegraph.eventlog.frames import FrameReader, LogError
from tidegraph.eventlog.layout import (
    EVENTS,
    FILES,
    FORMAT,
    NAMES,
    SCHEDULER,
    SNAPSHOT,
    WORKER,
    Header,
    segment_file,
    segment_numbers,
)
from tidegraph.protocol.begun import FileStimulus
from tidegraph.protocol.names import PROTOCOL_VERSION
from tidegraph.protocol.scheduler_io import SchedulerStimulus
from tidegraph.protocol.worker_io import WorkerStimulus

_LOG_NAME: Final = re.compile(rf"{SCHEDULER}-(\d+)|{WORKER}-(\d+)-(\d+)|{FILES}-(\d+)")
_OF_FILES: Final = 1 << 62  # in place of a worker

_DECODERS: Final[dict[str, msgspec.msgpack.Decoder[Any]]] = {
    SCHEDULER: msgspec.msgpack.Decoder(list[SchedulerStimulus]),
    WORKER: msgspec.msgpack.Decoder(list[WorkerStimulus]),
    FILES: msgspec.msgpack.Decoder(list[FileStimulus]),
}


class Step(NamedTuple):
    number: int  # counted from 0 over the core's whole life
    now: float
    stimuli: list[Any]
    digest: int


class _Versions(msgspec.Struct):
    """The part of a header that every format shares."""

    format: int
    protocol: int
    version: str


@dataclass
class Segment:
    log: "Log"
    number: int
    header: Header
    frames: FrameReader

    @property
    def snapshot(self) -> Path:
        return segment_file(self.log.path, self.number, SNAPSHOT)

    @property
    def stands_alone(self) -> bool:
        """Whether it can be replayed without the segment before it."""
        return self.header.first_step == 0 or snapshots.is_complete(self.snapshot)

    def steps(self) -> Iterator[Step]:
        decode = _DECODERS[self.log.kind].decode
        frames = iter(self.frames)
        next(frames)  # the header
        for number, (now, digest, payload) in enumerate(frames, self.header.first_step):
            try:
                stimuli = decode(payload)
            except msgspec.DecodeError as error:
                raise LogError(f"{self.frames.path}: step {number}: {error}") from error
            yield Step(number, now, stimuli, digest)


@dataclass(frozen=True, order=True)
class Log:
    """One incarnation's log. They sort by epoch, with the scheduler's first."""

    epoch: int
    worker: int  # 0 for the scheduler
    path: Path

    @property
    def kind(self) -> str:
        return {0: SCHEDULER, _OF_FILES: FILES}.get(self.worker, WORKER)

    @functools.cached_property
    def origin(self) -> int:
        """What its jobs' ids and its workers' logs are named by."""
        segments = []
        if not self.worker:
            with contextlib.suppress(LogError):
                segments = self.segments()
        return (segments[0].header.origin if segments else 0) or self.epoch

    def segments(self) -> list[Segment]:
        """In order. One whose writer did not get as far as a whole header is left out."""
        found = []
        for number in segment_numbers(self.path, EVENTS):
            frames = FrameReader(segment_file(self.path, number, EVENTS))
            try:
                first = next(iter(frames), None)
            except FileNotFoundError:
                continue  # pruned just now
            if first is not None:
                found.append(Segment(self, number, _header(frames.path, first.payload), frames))
        return found

    def names(self) -> Iterator[tuple[int, int, bytes]]:
        """``(graph, blob, data)`` as given to ``save_names``, oldest first."""
        for number in segment_numbers(self.path, NAMES):
            for blob, graph, data in FrameReader(segment_file(self.path, number, NAMES)):
                yield graph, int(blob), data

    def first_names_segment(self, graph: int) -> int | None:
        """The segment in which a graph's first names arrived, if any were kept."""
        for number in segment_numbers(self.path, NAMES):
            frames = FrameReader(segment_file(self.path, number, NAMES))
            if any(frame.mark == graph for frame in frames):
                return number
        return None


def find_logs(*folders: Path, of_files_too: bool = False) -> list[Log]:
    """The logs at or below these folders. Of a log and its shipped copy, the longer counts."""
    found: dict[tuple[int, int], Log] = {}
    for folder in folders:
        if not folder.is_dir():
            raise LogError(f"{folder} is not a folder")
        for path in {events.parent for events in folder.absolute().rglob(f"*{EVENTS}")}:
            if (match := _LOG_NAME.fullmatch(path.name)) and (of_files_too or not match[4]):
                worker = _OF_FILES if match[4] else int(match[3] or 0)
                log = Log(int(match[1] or match[2] or match[4]), worker, path)
                rival = found.get((log.epoch, log.worker))
                if rival is None or _reach(log) > _reach(rival):
                    found[log.epoch, log.worker] = log
    if not found:
        raise LogError(f"there is no event log in {', '.join(map(str, folders))}")
    return sorted(found.values())


def _reach(log: Log) -> tuple[int, int]:
    last = segment_numbers(log.path, EVENTS)[-1]
    return last, segment_file(log.path, last, EVENTS).stat().st_size


def _header(path: Path, payload: bytes) -> Header:
    try:
        written = msgspec.msgpack.decode(payload, type=_Versions)
        if (written.format, written.protocol) != (FORMAT, PROTOCOL_VERSION):
            raise LogError(f"{path} needs the release that wrote it, {written.version}")
        return msgspec.msgpack.decode(payload, type=Header)
    except msgspec.DecodeError as error:
        raise LogError(f"{path} has an unreadable header: {error}") from error
