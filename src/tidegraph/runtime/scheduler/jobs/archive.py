"""Jobs' reports and users' daily usage, in an SQLite file that outlasts the scheduler.

A thread of its own does all the reading and writing, so a slow or full disk costs only history.
"""

import asyncio
import concurrent.futures
import contextlib
import logging
import sqlite3
import time
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec

from tidegraph.protocol.job_ids import parse_job_id
from tidegraph.protocol.reports import JobReport, JobSummary, Usage

logger = logging.getLogger(__name__)

KEPT_JOBS: Final = 500
"""For each user, and as many again of those that were too quick to have a limit."""

_USAGE_DAYS: Final = 400
_MOST_WAITING: Final = 100  # writes, behind a disk that hangs
_CLOSE_SECONDS: Final = 2.0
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
_decode_summary: Final = msgspec.msgpack.Decoder(JobSummary).decode


class Unavailable(Exception):
    """Its text is for whoever asked. Another analyst's job looks like no job."""


class Archive:
    """Where a method takes a ``user``, None stands for everyone."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread = concurrent.futures.ThreadPoolExecutor(1, "history")
        self._writes: list[concurrent.futures.Future[None]] = []
        self._database: sqlite3.Connection | None = None
        self._failing = False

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

    def conclude(self, origin: int, graph: int, ending: str) -> None:
        """Put right a job that was last saved while it ran."""
        self._thread.submit(self._conclude, origin, graph, ending)

    async def report(self, origin: int, graph: int) -> JobReport | None:
        query = "SELECT report FROM jobs WHERE origin = ? AND graph = ?"
        found = await self._read(query, (origin, graph), _decode_report)
        return found[0] if found else None

    async def jobs(self, user: str | None, most: int) -> list[JobSummary]:
        whose = "?1 IS NULL" if user is None else "user = ?1"
        query = f"SELECT summary FROM jobs WHERE {whose} ORDER BY started DESC LIMIT ?2"
        return await self._read(query, (user, most), _decode_summary)

    async def usage(self, user: str | None, days: int = _USAGE_DAYS) -> list[Usage]:
        query = """SELECT * FROM usage WHERE (?1 IS NULL OR user = ?1) AND day > ?2
                   ORDER BY day DESC, seconds DESC"""
        return await self._read(query, (user, day_of(time.time() - days * 86400)), Usage)

    def close(self) -> None:
        concurrent.futures.wait([self._thread.submit(self._disconnect)], _CLOSE_SECONDS)
        self._thread.shutdown(wait=False)

    async def _read(self, query: str, values: tuple[Any, ...], make: Callable[..., _T]) -> list[_T]:
        def read() -> list[_T]:
            return [make(*row) for row in self._connect().execute(query, values)]

        try:
            return await asyncio.wrap_future(self._thread.submit(read))
        except (sqlite3.Error, msgspec.DecodeError, zlib.error) as error:
            raise Unavailable(f"the history of jobs cannot be read: {error}") from None

    # In the thread.

    def _connect(self) -> sqlite3.Connection:
        if self._database is None:
            database = sqlite3.connect(self._path)
            database.executescript(_SCHEMA)
            self._database = database
        return self._database

    def _conclude(self, origin: int, graph: int, ending: str) -> None:
        def saved(column: str) -> list[bytes]:
            query = f"SELECT {column} FROM jobs WHERE origin = ? AND graph = ?"
            return [row[0] for row in database.execute(query, (origin, graph))]

        with contextlib.suppress(sqlite3.Error), self._connect() as database:
            if any(_decode_summary(each).state != ending for each in saved("summary")):
                report = _decode_report(*saved("report"))
                report.summary.state = ending
                _write_job(database, report.summary, msgspec.msgpack.encode(report))

    def _disconnect(self) -> None:
        if self._database is not None:
            self._database.close()

    def _write(self, summaries: list[JobSummary], reports: list[bytes], usage: list[Usage]) -> None:
        try:
            with self._connect() as database:
                for job, report in zip(summaries, reports, strict=True):
                    with _leaving_out(job):
                        _write_job(database, job, report)
                database.executemany(_ADD_USAGE, map(msgspec.structs.astuple, usage))
            self._failing = False
        except sqlite3.Error as error:
            if not self._failing:
                logger.error("cannot write the history of jobs to %s: %s", self._path, error)
            self._failing = True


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
    blobs = msgspec.msgpack.encode(job), zlib.compress(report, 1)
    database.execute("REPLACE INTO jobs VALUES (?, ?, ?, ?, ?, ?, ?)", row + blobs)
    database.execute(_PRUNE, (job.user, quick))


def day_of(when: float) -> str:
    return time.strftime("%Y-%m-%d", time.localtime(when))


def _decode_report(packed: bytes) -> JobReport:
    return msgspec.msgpack.decode(zlib.decompress(packed), type=JobReport)
