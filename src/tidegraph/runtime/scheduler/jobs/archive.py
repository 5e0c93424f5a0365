"""Jobs' reports and users' daily usage, in an SQLite file that outlasts the scheduler.

A thread of its own does all the reading and writing, so a slow or full disk costs only history.
A damaged file is set aside, and its whole rows begin a new one. Answers say so while it is there.
"""

import asyncio
import concurrent.futures
import contextlib
import logging
import math
import os
import sqlite3
import time
import zlib
from collections.abc import Callable, Iterator, Mapping
from datetime import datetime
from glob import glob
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec

from tidegraph.net.auth.credentials import Principal
from tidegraph.protocol.job_ids import parse_job_id
from tidegraph.protocol.reports import JobReport, JobSummary, Usage

logger = logging.getLogger(__name__)

KEPT_JOBS: Final = 500
"""For each user, and as many again of those that were too quick to have a limit."""

_USAGE_DAYS: Final = 400
_MOST_WAITING: Final = 100  # writes, behind a disk that hangs
_CLOSE_SECONDS: Final = 2.0
_RENEWAL_SECONDS: Final = 3600.0  # or a disk that spoils every file would be filled with them
_SCHEMA: Final = """
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS jobs (
        origin, graph, user, started, quick, summary, report, PRIMARY KEY (origin, graph));
    CREATE INDEX IF NOT EXISTS jobs_by_user ON jobs (user, quick, started);
    CREATE INDEX IF NOT EXISTS jobs_by_time ON jobs (started);
    CREATE TABLE IF NOT EXISTS usage (day, user, jobs, tasks, seconds, PRIMARY KEY (day, user));
"""
_ADD_USAGE: Final = """
    INSERT INTO usage VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET
        jobs = jobs + excluded.jobs,
        tasks = tasks + excluded.tasks,
        seconds = seconds + excluded.seconds
"""
_PRUNE: Final = f"""
    DELETE FROM jobs WHERE rowid IN (
        SELECT rowid FROM jobs WHERE user = ? AND quick = ?
        ORDER BY started DESC LIMIT -1 OFFSET {KEPT_JOBS})
"""

_T = TypeVar("_T")
_COMPRESSED: Final = b"x"  # as zlib begins. Earlier releases stored summaries bare
_WRITE_VERSION_AT: Final = 18
_BAD_ROW: Final = msgspec.DecodeError, zlib.error, UnicodeDecodeError
_FAILURES: Final = sqlite3.Error, OSError, *_BAD_ROW


class Unavailable(Exception):
    """Its text is for whoever asked. Another analyst's job looks like no job."""


class _Owned(msgspec.Struct):
    """A part of a ``JobReport``."""

    owner: str


class Archive:
    """Where a method takes a ``user``, None stands for everyone."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread = concurrent.futures.ThreadPoolExecutor(1, "history")
        self._writes: list[concurrent.futures.Future[None]] = []
        self._database: sqlite3.Connection | None = None
        self._failing = False
        self._renewed_at = -math.inf

    def save(self, reports: list[JobReport], usage: list[Usage]) -> None:
        """Usage is added to what there is. Whatever is read later includes all this."""
        self._writes = [write for write in self._writes if not write.done()]
        if len(self._writes) < _MOST_WAITING:
            summaries, encoded = [], []
            for report in reports:
                with _leaving_out(report.summary):
                    encoded.append(msgspec.msgpack.encode(report))
                    summaries.append(report.summary)
            self._writes.append(self._thread.submit(self._write, summaries, encoded, usage))

    def conclude(self, origin: int, endings: Mapping[int, str]) -> None:
        """Put right those of these graphs' jobs that were last saved while they ran."""
        self._thread.submit(self._use, _conclude, origin, endings)

    async def report(self, origin: int, graph: int) -> JobReport | None:
        query = "SELECT report FROM jobs WHERE origin = ? AND graph = ?"
        found = await self._read(query, (origin, graph), _decode_report)
        return found[0] if found else None

    async def jobs(self, user: Principal | None, most: int) -> list[JobSummary]:
        if user is None:
            query = "SELECT summary FROM jobs ORDER BY started DESC LIMIT ?"
            return await self._read(query, (most,), _decode_summary)

        def if_own(summary: bytes, report: bytes) -> JobSummary | None:
            owner = msgspec.msgpack.decode(zlib.decompress(report), type=_Owned).owner
            return None if user.succeeds(owner) else _decode_summary(summary)

        query = "SELECT summary, report FROM jobs WHERE user = ? ORDER BY started DESC LIMIT ?"
        return [*filter(None, await self._read(query, (user.name, most), if_own))]

    async def usage(self, user: str | None, days: int = _USAGE_DAYS) -> list[Usage]:
        query = """SELECT * FROM usage WHERE (?1 IS NULL OR user = ?1) AND day > ?2
                   ORDER BY day DESC, seconds DESC"""
        return await self._read(query, (user, day_of(time.time() - days * 86400)), Usage)

    async def warning(self) -> str:
        """Why what has been read may be incomplete, if it may."""
        folder, pattern = self._path.parent, self._aside("*").name
        if found := await asyncio.wrap_future(self._thread.submit(glob, pattern, root_dir=folder)):
            return f"Jobs and usage may be missing. A damaged history is kept as {max(found)}."
        return ""

    def close(self) -> None:
        concurrent.futures.wait([self._thread.submit(self._disconnect)], _CLOSE_SECONDS)
        self._thread.shutdown(wait=False)

    async def _read(self, query: str, values: tuple[Any, ...], make: Callable[..., _T]) -> list[_T]:
        def read(database: sqlite3.Connection) -> list[_T]:
            return [make(*row) for row in database.execute(query, values).fetchall()]

        try:
            return await asyncio.wrap_future(self._thread.submit(self._use, read))
        except _FAILURES as error:
            raise Unavailable(f"the history of jobs cannot be read: {error}") from None

    def _aside(self, when: str) -> Path:
        return self._path.with_stem(f"{self._path.stem}-damaged-{when}")

    # In the thread.

    def _use(self, work: Callable[..., _T], *arguments: object) -> _T:
        """Do it in one transaction, and again in a new file if this one proves to be damaged."""
        try:
            if self._database is None:
                _check_version(self._path)
                self._database = sqlite3.connect(self._path)
                self._database.text_factory = bytes.decode  # whose error can be told from others
                self._database.executescript(_SCHEMA)
                if self._database.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                    raise msgspec.DecodeError("its tables and their indexes disagree")
            with self._database:
                return work(self._database, *arguments)
        except _FAILURES as error:
            self._disconnect()
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            # Our statements are fixed, so a plain error is of a changed format or name.
            is_damaged = code in (
                sqlite3.SQLITE_CORRUPT,
                sqlite3.SQLITE_NOTADB,
                sqlite3.SQLITE_ERROR,
            )
            is_soon = time.monotonic() < self._renewed_at + _RENEWAL_SECONDS
            if is_soon or not (is_damaged or isinstance(error, _BAD_ROW)):
                raise
            self._renew(error)
        return self._use(work, *arguments)

    def _renew(self, error: Exception) -> None:
        aside = self._path.rename(self._aside(f"{datetime.now():%Y%m%d-%H%M%S-%f}"))
        self._renewed_at = time.monotonic()
        logger.error("the history of jobs is damaged (%s), and is kept as %s", error, aside)
        self._use(_copy_whole_rows, aside)

    def _disconnect(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None

    def _write(self, summaries: list[JobSummary], reports: list[bytes], usage: list[Usage]) -> None:
        def write(database: sqlite3.Connection) -> None:
            for job, report in zip(summaries, reports, strict=True):
                with _leaving_out(job):
                    _write_job(database, job, report)
            database.executemany(_ADD_USAGE, map(msgspec.structs.astuple, usage))

        try:
            self._use(write)
            self._failing = False
        except _FAILURES as error:
            if not self._failing:
                logger.error("cannot write the history of jobs to %s: %s", self._path, error)
            self._failing = True


def _check_version(path: Path) -> None:
    """SQLite takes a file with an unknown version for one that is merely read-only."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        if os.pread(file.fileno(), 1, _WRITE_VERSION_AT) > b"\2":
            raise msgspec.DecodeError("its version is unknown")


def _conclude(database: sqlite3.Connection, origin: int, endings: Mapping[int, str]) -> None:
    saved = database.execute("SELECT graph, summary FROM jobs WHERE origin = ?", (origin,))
    for graph, summary in saved.fetchall():
        if graph in endings and _decode_summary(summary).state != endings[graph]:
            query = "SELECT report FROM jobs WHERE origin = ? AND graph = ?"
            for (packed,) in database.execute(query, (origin, graph)).fetchall():
                report = _decode_report(packed)
                report.summary.state = endings[graph]
                _write_job(database, report.summary, msgspec.msgpack.encode(report))


def _copy_whole_rows(database: sqlite3.Connection, damaged: Path) -> None:
    """A scan ends at a bad page. So rows are sought from both ends and in the index, one by one."""

    def readable(query: str, *values: int) -> Iterator[Any]:
        with contextlib.suppress(*_FAILURES):
            yield from old.execute(query, values)

    with contextlib.closing(sqlite3.connect(damaged)) as old:
        list(readable("PRAGMA writable_schema = ON"))  # or a shortened file is refused whole
        for table in ("jobs", "usage"):
            index = f"INDEXED BY sqlite_autoindex_{table}_1"
            ways = "ORDER BY rowid", "ORDER BY rowid DESC", index
            found = {n for way in ways for (n,) in readable(f"SELECT rowid FROM {table} {way}")}
            for number in found:
                for row in readable(f"SELECT * FROM {table} WHERE rowid = ?", number):
                    with contextlib.suppress(TypeError, *_BAD_ROW):
                        if table == "jobs":
                            _decode_summary(row[-2]), _decode_report(row[-1])
                        else:
                            msgspec.convert(row, tuple[str, str, int, int, float])
                        marks = ", ".join("?" * len(row))
                        database.execute(f"REPLACE INTO {table} VALUES ({marks})", row)


@contextlib.contextmanager
def _leaving_out(job: JobSummary) -> Iterator[None]:
    """Whatever is wrong with one job costs no other its place."""
    try:
        yield
    except (ValueError, OverflowError, sqlite3.DataError) as error:
        logger.error("job %s is left out of the history: %s", job.job, error)


def _write_job(database: sqlite3.Connection, job: JobSummary, report: bytes) -> None:
    quick = not job.limit and job.state == "done"
    row = *parse_job_id(job.job), job.user, job.started, quick
    blobs = zlib.compress(msgspec.msgpack.encode(job), 0), zlib.compress(report, 1)
    database.execute("REPLACE INTO jobs VALUES (?, ?, ?, ?, ?, ?, ?)", row + blobs)
    database.execute(_PRUNE, (job.user, quick))


def day_of(when: float) -> str:
    return time.strftime("%Y-%m-%d", time.localtime(when))


def _decode_summary(packed: bytes) -> JobSummary:
    """It is in zlib's format only for the sake of the checksum."""
    bare = zlib.decompress(packed) if packed[:1] == _COMPRESSED else packed
    return msgspec.msgpack.decode(bare, type=JobSummary)


def _decode_report(packed: bytes) -> JobReport:
    return msgspec.msgpack.decode(zlib.decompress(packed), type=JobReport)
