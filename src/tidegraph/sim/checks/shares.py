"""Fair shares, judged by the true length of the tasks that each party is assigned.

While two users both have work to spare, their slot time must keep to the ratio of their weights.
So must two graphs of one user, evenly, unless one has the higher priority and should have it all.
This holds over every stretch of time, so credit saved while idle is a failure too.

The slack is what can be in the workers' queues at once, and so grows with the longest task. That
makes the check worth its cost only for a workload that is built for it.
"""

from dataclasses import dataclass
from itertools import combinations
from typing import Final

from tidegraph.protocol.control import Assign
from tidegraph.sim.model.plans import Job
from tidegraph.sim.model.timeline import NEVER, check

_HEAD_START: Final = 0.2  # seconds a slot, that a newcomer may have before it takes turns
_QUEUED_PER_SLOT: Final = 3
_SPARE_ROOTS_PER_SLOT: Final = 8
_BUILDING_SECONDS: Final = 1.0
_STARVED_SECONDS: Final = 10.0  # a user who has had no slot for this long may go out of turn
_ALLOWANCE: Final = 2.0  # for so many seconds
_RELIEF_SHARE: Final = 0.1  # and then for this share of the cluster
_DRIFT: Final = 0.05  # messages are billed too, and some users need more of them


@dataclass(eq=False)
class Party:
    """A user or a graph."""

    name: str
    weight: float
    service: float = 0.0  # seconds assigned, over weight
    repeated: int = 0  # runs that were billed at a guess, since they never ended
    relief: float = 0.0  # service that it was allowed out of turn
    relief_left: float | None = None  # in seconds; ``None`` if it has never been starved
    served_at: float = NEVER
    newcomer: bool = False  # its relief is for the wait before its first task
    first_relief: float = 0.0  # the part of ``relief`` that was


class Account:
    def __init__(self, job: Job, user: Party) -> None:
        plan = job.plan
        self.job = job
        self.user = user
        self.party = Party(plan.name, 1.0)
        self.assigned: set[int] = set()
        self.roots_left = plan.inputs.count([])
        self.out_of_turn = 0.0  # seconds assigned while a higher priority had work to spare


class Contest:
    """Two parties, since both last came to have work to spare."""

    def __init__(self, first: Party, second: Party) -> None:
        self._first, self._second = first, second
        self._repeated = first.repeated + second.repeated
        self._relief = first.relief + second.relief
        self._service = first.service + second.service
        self._first_reliefs = first.first_relief, second.first_relief
        self._start = self._least = self._most = first.service - second.service

    def unfairness(self, longest: float) -> float:
        """The most seconds by which either has gained on the other, less what is excused."""
        first, second = self._first, self._second
        lead = first.service - second.service
        self._least, self._most = min(self._least, lead), max(self._most, lead)
        repeats = first.repeated + second.repeated - self._repeated
        served = first.service + second.service - self._service
        relief = first.relief + second.relief - self._relief
        # A newcomer may pull ahead and then pay that back. Its wait excuses no lead of its rival's.
        gain = max(
            self._most - self._least,
            self._start - self._least + first.first_relief - self._first_reliefs[0],
            self._most - self._start + second.first_relief - self._first_reliefs[1],
        )
        return gain - repeats * longest - relief - _DRIFT * served


class Shares:
    def __init__(self) -> None:
        self.judged = False  # some contest has lasted long enough that it could have been lost
        self._users: dict[str, Party] = {}
        self._accounts: dict[int, Account] = {}
        self._contests: dict[tuple[Party, Party], Contest] = {}
        self._longest = 0.0
        self._slots = 0  # the most that there have been

    def note_submission(self, job: Job, user: str, weight: float) -> None:
        party = self._users.setdefault(user, Party(user, weight))
        self._accounts[job.graph] = Account(job, party)
        self._longest = max(self._longest, *job.plan.seconds)

    def judge(self, assign: Assign, slots: int, now: float) -> None:
        self._slots = max(self._slots, slots)
        account = self._accounts[assign.graph]
        plan = account.job.plan
        slack = 2 * self._slots * (_HEAD_START + _QUEUED_PER_SLOT * self._longest)
        seconds = sum([plan.seconds[task] for task in assign.tasks])
        _relieve(account, seconds, slots, slack, now)
        for task in assign.tasks:
            for party in (account.party, account.user):
                party.service += plan.seconds[task] / party.weight
                party.repeated += task in account.assigned
            account.roots_left -= task not in account.assigned and not plan.inputs[task]
            account.assigned.add(task)

        eager = [other for other in self._accounts.values() if self._has_work_to_spare(other, now)]
        pairs = list(combinations(dict.fromkeys(other.user for other in eager), 2))
        for first, second in combinations(eager, 2):
            if first.user is second.user and first.job.plan.priority == second.job.plan.priority:
                pairs.append((first.party, second.party))
        self._contests = {pair: self._contests.get(pair) or Contest(*pair) for pair in pairs}
        for (one, other), contest in self._contests.items():
            excess = contest.unfairness(self._longest)
            check(excess <= slack, f"unfair shares, by {excess:.1f} s:", one, other)
            self.judged |= min(one.service, other.service) > slack

        if any(o.user is account.user and o.job.plan.priority > plan.priority for o in eager):
            account.out_of_turn += seconds
            check(account.out_of_turn <= slack, "a higher priority was passed over for", plan)

    def _has_work_to_spare(self, account: Account, now: float) -> bool:
        """It has all arrived, a while ago, and has many tasks that wait for nothing."""
        job = account.job
        whole = job.arrived_at + _BUILDING_SECONDS < now and not (job.removed or job.closed)
        spare = account.roots_left > _SPARE_ROOTS_PER_SLOT * self._slots
        return whole and spare


def _relieve(account: Account, seconds: float, slots: int, slack: float, now: float) -> None:
    """Excuse a starved user, until it has had so much more that it must be in turn again."""
    user = account.user
    new = user.served_at == NEVER  # then it has waited since this graph was whole
    wait, user.served_at = now - (account.job.arrived_at if new else user.served_at), now
    if wait > _STARVED_SECONDS:
        allowed, user.relief_left, user.newcomer = _ALLOWANCE, 0.0, new
    elif user.relief_left is not None and user.relief_left > -slack:
        allowed = _RELIEF_SHARE * slots * wait
    else:
        return
    user.relief += allowed / user.weight
    user.first_relief += user.newcomer * allowed / user.weight
    user.relief_left += allowed - seconds
