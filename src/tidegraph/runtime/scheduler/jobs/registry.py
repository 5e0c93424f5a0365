"""Follow every job from its submission into the archive, and answer questions about them.

Looking at a job costs more, the larger it is. Each waits in proportion before it is looked at
again, so that all of them together take a small, fixed share of the scheduler's time. Thousands may
be queued, so they also take turns, and a tick has only so many.
"""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractAsyncContextManager
from itertools import islice
from typing import Final

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.views import GraphWatch
from tidegraph.net.auth.clusterfile import private_folder
from tidegraph.net.auth.credentials import Principal, Role
from tidegraph.protocol.job_ids import parse_job_id
from tidegraph.protocol.jobs import Submit
from tidegraph.protocol.names import Record
from tidegraph.protocol.reports import Explanation, History, JobReport, JobSummary, Profile, Usage
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import (
    Activity,
    ActivityWanted,
    Description,
    Printed,
    Profiled,
    ProfileWanted,
)
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.jobs import stories
from tidegraph.runtime.scheduler.jobs.archive import KEPT_JOBS, Archive, Unavailable, day_of
from tidegraph.runtime.scheduler.jobs.pacing import Pacer
from tidegraph.runtime.scheduler.jobs.record import JobRecord
from tidegraph.runtime.scheduler.jobs.survey import Survey
from tidegraph.runtime.scheduler.storage.graphs import GraphData

logger = logging.getLogger(__name__)

_LOOKING_SHARE: Final = 0.002  # of the scheduler's time
_SURVEYING_SHARE: Final = 0.001
_TICK_SECONDS: Final = 0.25
_TURN_SECONDS: Final = 0.002
_FOLLOWED: Final = 100  # running jobs in a tick
_FOLLOWING_SECONDS: Final = 0.005  # after which the rest of those wait for the next
_SETTLE_SECONDS: Final = 1.5  # after a job's end, for its workers' last samples to arrive
_FIRST_SAVE_SECONDS: Final = 5.0  # a running job is saved too, in case the scheduler is killed
_SOON_SECONDS: Final = 0.02  # and so is an ending, before it has settled
_MOST_SOON: Final = 10  # at a time, since a report costs a millisecond or so
_USAGE_SECONDS: Final = 5.0
_QUICK_SECONDS: Final = 1.0
_QUICK_BURST: Final = 50  # quick jobs that are archived. After those, one a second
_PROFILED_WORKERS: Final = 4
_PROFILE_SECONDS: Final = 30.0
_LONGEST_COMPILE: Final = 1e7
_ENDINGS: Final = ("done", "failed", "cancelled")


class Jobs:
    def __init__(
        self,
        config: SchedulerConfig,
        origin: int,
        core: SchedulerCore,
        tell_worker: Callable[[int, Record], None],
        is_superseded: Callable[[], bool],
    ) -> None:
        self._is_superseded = is_superseded
        self._origin = origin
        self._core = core
        self._tell_worker = tell_worker
        self._log_folders = [
            str(f.absolute()) for f in (config.log.folder, config.log.ship_to) if f
        ]
        self._archive = Archive(private_folder(config.cluster_file) / "history.sqlite")
        self._records: dict[int, JobRecord] = {}  # those that are running or settling
        self._running = OrderedDict[int, JobRecord]()  # in the order of their turns
        self.may_end: set[int] = set()  # graphs of which there is news, so that they go out of turn
        self._settling: deque[JobRecord] = deque()
        self._unsaved: deque[JobRecord] = deque(maxlen=_MOST_SOON)
        self._saving: asyncio.TimerHandle | None = None
        self._saved_at = 0.0
        self._survey = Survey(core, time.monotonic())
        self._surveys = Pacer()
        self._usage_at = 0.0
        self._quick_allowed = float(_QUICK_BURST)
        self._profiled_at: dict[int, float] = {}  # by graph, while workers have yet to answer
        self._ended: Counter[str] = Counter()  # by user, since usage was last saved
        self._ended_tasks: Counter[str] = Counter()
        # Each user's microseconds when it was.
        self._billed = {name: user.busy_micros for name, user in core.users.items()}
        self._telling = asyncio.Lock()
        self._follower = asyncio.create_task(self._follow())

    def close(self, *, lost: bool) -> None:
        """Unless running jobs are ``lost``, a successor goes on with them."""
        self._follower.cancel()
        for record in list(self._running.values()):
            if lost or record.has_ended():
                with self._contained(record):
                    self._end(record, "" if record.has_ended() else "lost")
        reports = []
        for record in self._take_settled(math.inf):
            with self._contained(record):
                reports.append(record.report())
        if self._saving is not None:
            self._saving.cancel()
        self._save(reports)
        self._archive.close()

    # News.

    def begin(self, data: GraphData) -> None:
        """Call this once the core has seen the graph's ``Submit``."""
        description, graph = data.description, self._core.graphs.get(data.id)
        if description is None or graph is None:
            return
        if _is_plausible(description, graph.submit):
            record = JobRecord(self._core, self._origin, data, description)
            self._records[data.id] = self._running[data.id] = record

    def resume(self, graphs: Iterable[GraphData]) -> None:
        """For those that an earlier scheduler had. One that ended there is in the history."""
        endings = {}
        for data in graphs:
            g = self._core.graphs.get(data.id)
            if g is not None and (ending := GraphWatch(self._core, g).ending()):
                endings[data.id] = ending
                continue
            self.begin(data)
            if (record := self._records.get(data.id)) is not None:
                record.resume("The scheduler was restarted")
        if endings:
            self._archive.conclude(self._origin, endings)

    def retried(self, data: GraphData) -> None:
        """It has a new page, in place of that of its failure."""
        graph = self._core.graphs.get(data.id)
        if graph is not None and graph.setback.count and not graph.setback.report:
            self.forget(data.id)
            self._settling = deque(old for old in self._settling if old.data is not data)
            self._unsaved = deque((x for x in self._unsaved if x.data is not data), _MOST_SOON)
            self.begin(data)
            if (record := self._running.get(data.id)) is not None:
                record.wanted = True
                record.resume("It failed, and was retried")

    def heard(self, worker: int, message: Activity | Printed | Profiled) -> None:
        if (record := self._records.get(message.graph)) is None:
            return
        if isinstance(message, Activity):
            with self._contained(record):
                record.add_activity(worker, message)
        elif isinstance(message, Printed):
            record.add_line(worker, message)
        elif (profile := record.profile) is not None:
            profile.stacks = dict(Counter(profile.stacks) + Counter(message.stacks))
            profile.awaited = max(0, profile.awaited - 1)
            profile.error = message.error or profile.error

    def forget(self, graph: int) -> None:
        """The core has removed the graph."""
        if (record := self._running.get(graph)) is not None:
            with self._contained(record):
                self._end(record)

    def _end(self, record: JobRecord, ending: str = "") -> None:
        data = record.data
        record.end(self._survey, ending)
        self._settling.append(self._running.pop(data.id))
        self._unsaved.append(record)
        if self._saving is None:
            wait = max(_SOON_SECONDS, self._saved_at + _TICK_SECONDS / 2 - time.monotonic())
            self._saving = asyncio.get_running_loop().call_later(wait, self._save_endings)
        self._ended[data.user] += 1
        self._ended_tasks[data.user] += record.graph.done
        if data.id in self._core.graphs:
            for worker in data.briefed:
                self._tell_worker(worker, ActivityWanted(data.id))

    def _save_endings(self) -> None:
        """Or a kill before they had settled would leave these jobs as lost for good."""
        self._saving, self._saved_at, reports = None, time.monotonic(), []
        while self._unsaved:
            if self._is_worth_keeping(record := self._unsaved.pop()):
                record.wanted = True
                with self._contained(record):
                    reports.append(record.report())
        if reports:
            self._save(reports)

    # Following.

    @contextlib.contextmanager
    def _contained(self, record: JobRecord) -> Iterator[None]:
        """A fault in following a job costs that job its page, and nothing more."""
        try:
            yield
        except Exception:
            logger.exception("graph %d can no longer be followed", record.data.id)
            self._records.pop(record.data.id, None)
            self._running.pop(record.data.id, None)

    async def _follow(self) -> None:
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            await self._tick()

    async def _tick(self) -> None:
        now = time.monotonic()
        if self._running and now >= self._surveys.due_at:
            with self._surveys.spending(_SURVEYING_SHARE):
                self._survey = Survey(self._core, now)
        self._quick_allowed = min(self._quick_allowed + _TICK_SECONDS, _QUICK_BURST)
        named, self.may_end = self.may_end, set()
        settled = self._take_settled(now)
        reports, pause_at = self._look_in_turn(now), now + _TURN_SECONDS
        for record in [*filter(None, map(self._running.get, named)), *settled]:
            if time.monotonic() > pause_at:
                await asyncio.sleep(0)
                pause_at = time.monotonic() + _TURN_SECONDS
            with self._contained(record):
                if record in settled:
                    reports.append(record.report())
                elif self._running.get(record.data.id) is record and record.has_ended():
                    self._end(record)
        if reports or now >= self._usage_at:
            self._save(reports)

    def _look_in_turn(self, now: float) -> list[JobReport]:
        """Gives those that are to be saved as they are."""
        reports, until = [], time.monotonic() + _FOLLOWING_SECONDS
        for record in list(islice(self._running.values(), _FOLLOWED)):
            self._running.move_to_end(record.data.id)
            with self._contained(record):
                if self._look(record, now):
                    reports.append(record.report())
            if time.monotonic() > until:
                break
        return reports

    def _look(self, record: JobRecord, now: float) -> bool:
        """If it is due. Says whether it should be saved as it is."""
        if record.has_ended():
            self._end(record)
        elif now >= record.pacer.due_at:
            with record.pacer.spending(_LOOKING_SHARE / len(self._running)):
                record.look(self._survey)
            if (age := now - record.began) >= max(record.save_at, _FIRST_SAVE_SECONDS):
                record.save_at = 2 * age
                return True
        return False

    def _take_settled(self, now: float) -> set[JobRecord]:
        """Those that are to be archived."""
        settled = set()
        while self._settling and self._settling[0].seen_at + _SETTLE_SECONDS <= now:
            record = self._settling.popleft()
            self._records.pop(record.data.id, None)
            self._profiled_at.pop(record.data.id, None)
            if self._is_worth_keeping(record):
                settled.add(record)
        return settled

    def _is_worth_keeping(self, record: JobRecord) -> bool:
        """Of a flood of quick jobs that succeeded, most count only as usage."""
        if record.wanted or record.ending == "failed" or record.seconds >= _QUICK_SECONDS:
            return True
        if self._quick_allowed < 1:
            return False
        self._quick_allowed -= 1
        return True

    def _save(self, reports: list[JobReport]) -> None:
        """With the usage since the last time."""
        day, usage = day_of(time.time()), []
        for name, user in self._core.users.items():
            micros = user.busy_micros - self._billed.get(name, 0)
            self._billed[name] = user.busy_micros
            jobs, tasks = self._ended.pop(name, 0), self._ended_tasks.pop(name, 0)
            if jobs or micros:
                usage.append(Usage(day, name, jobs, tasks, micros / 1e6))
        self._usage_at = time.monotonic() + _USAGE_SECONDS
        if (reports or usage) and not self._is_superseded():
            self._archive.save(reports, usage)

    # Questions.

    def fill_in(self, graph: GraphView) -> None:
        if (record := self._records.get(graph.graph)) is not None:
            graph.name = record.name
            graph.fraction, graph.seconds_left = record.fraction, record.seconds_left
            graph.unmeasured = record.unmeasured

    async def report(
        self,
        principal: Principal,
        job: str,
        turn: Callable[[], AbstractAsyncContextManager[None]] = contextlib.nullcontext,
    ) -> JobReport:
        """A running job's is made within a ``turn``. One that has just ended is waited for."""
        origin, graph = self._identify(job)
        report = None
        if (record := self._visible(principal, origin, graph)) is not None:
            record.wanted = True
            if not record.ending and record.has_ended():
                self._end(record)
            if record.ending:
                await asyncio.sleep(record.seen_at + _SETTLE_SECONDS - time.monotonic())
            async with turn():
                record.look(self._survey)
                self._give_up_on_profile(record)
                report = record.report()
        elif (report := await self._archive.report(origin, graph)) is not None:
            report.seconds_left = None
            _mark_if_lost(report.summary)
        if report is None or not _may_see(principal, report.summary.user, report.owner):
            raise Unavailable(f"there is no record of job {job}, or it is not yours")
        if not principal.may_read(report.owner):  # what tasks wrote can be as secret as values
            report.log, report.profile = [], None
        return report

    def profile(self, principal: Principal, job: str) -> None:
        """Have a few workers sample its stacks, for the job's report, unless they are at it."""
        record = self._visible(principal, *self._identify(job))
        if record is None or record.ending or not principal.may_read(record.data.owner.id):
            raise Unavailable(f"job {job} has ended, or is not yours")
        self._give_up_on_profile(record)
        if record.profile is None or not record.profile.awaited:
            graph = record.data.id
            running = {worker for worker, _ in self._survey.running.get(graph, ())}
            busy = list(running or record.data.briefed & self._core.workers.keys())
            chosen = random.sample(busy, min(len(busy), _PROFILED_WORKERS))
            record.profile = Profile(awaited=len(chosen))
            self._profiled_at[graph] = time.monotonic()
            for worker in chosen:
                self._tell_worker(worker, ProfileWanted(graph))

    def _give_up_on_profile(self, record: JobRecord) -> None:
        asked_at = self._profiled_at.get(record.data.id, -math.inf)
        if record.profile is not None and time.monotonic() > asked_at + _PROFILE_SECONDS:
            record.profile.awaited = 0

    async def history(self, principal: Principal, most_jobs: int, days: int = 400) -> History:
        user = None if principal.role is Role.ADMIN else principal.name
        most = max(0, min(most_jobs, 2 * KEPT_JOBS))
        self._save([])
        own = [
            r for r in self._records.values() if _may_see(principal, r.data.user, r.data.owner.id)
        ]
        recent = [record.summary() for record in own[::-1][:most]]
        saved = await self._archive.jobs(None if user is None else principal, most)
        jobs = {job.job: _mark_if_lost(job) for job in saved}
        jobs.update((job.job, job) for job in recent)
        newest = sorted(jobs.values(), key=lambda job: -job.started)[:most]
        return History(newest, await self._archive.usage(user, days), await self._archive.warning())

    async def story(self, principal: Principal, key: str, job: str) -> Explanation:
        if not self._log_folders:
            raise Unavailable("the scheduler keeps no event log")
        graphs = {self._identify(job)} if job else None
        if principal.role is not Role.ADMIN:
            history = await self.history(principal, 2 * KEPT_JOBS, days=0)
            own = {self._identify(each.job) for each in history.jobs}
            if graphs is not None and not graphs <= own:
                raise Unavailable(f"there is no record of job {job}, or it is not yours")
            graphs = graphs or own
        async with self._telling:
            return await stories.ask(stories.Question(self._log_folders, key, graphs))

    def _identify(self, job: str) -> tuple[int, int]:
        try:
            origin, graph = parse_job_id(job)
        except ValueError as error:
            raise Unavailable(str(error)) from None
        return self._origin if origin is None else origin, graph

    def _visible(self, principal: Principal, origin: int, graph: int) -> JobRecord | None:
        record = self._records.get(graph) if origin == self._origin else None
        return record if record is not None and principal.may_watch(record.data.user) else None


def _may_see(principal: Principal, user: str, owner: str) -> bool:
    return principal.may_watch(user) and not principal.succeeds(owner)


def _is_plausible(description: Description, submit: Submit) -> bool:
    counts = description.counts
    return (
        len(description.operations) == len(counts) == submit.groups
        and sum(counts) == submit.tasks
        and min(counts) >= 0
        and 0 <= description.compile_seconds < _LONGEST_COMPILE
    )


def _mark_if_lost(archived: JobSummary) -> JobSummary:
    """One that was saved while it ran, and is not running now, went with its scheduler."""
    if archived.state not in _ENDINGS:
        archived.state = "lost"
    return archived
