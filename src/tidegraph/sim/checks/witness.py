"""Judges each of the scheduler's orders by what it had been told when it gave it.

The answer alone shows too little. A scheduler that names a holder which never confirmed its copy,
or throws away the last copy of a value that is still needed, usually gets away with it: a task is
handed back, something is recomputed, and the answer is right. So every order must have grounds
in the messages that came before it. Nothing here reads the core's state.
"""

from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import filterfalse
from typing import Final

from tidegraph.core.scheduler.model.graph import BYTES_PER_EDGE, BYTES_PER_TASK
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import (
    ALONE,
    AT_MOST_ONCE,
    NO_WORKER,
    NONE_SIZE,
    REMAINS,
    SENIOR,
    SHELF,
    client_of,
    split_graph_id,
)
from tidegraph.sim.checks.history import History
from tidegraph.sim.checks.oracle import Oracle
from tidegraph.sim.model.nodes import SchedulerNode
from tidegraph.sim.model.plans import Job
from tidegraph.sim.model.timeline import NEVER, Violation, check

_OWN_FAULTS: Final = (control.Failure.RAISED, control.Failure.TIMED_OUT)
_MOST_CRASHES: Final = 3
_MOST_UNANSWERED: Final = 5
_FAILED_COPIES: Final = 10  # after which a detached job no longer waits for one
_PAUSE_PINGS: Final = 3  # unanswered in a row
_UNSTEADY_PINGS: Final = 20
_BLIND_PINGS: Final = 61
_SLOW_PINGS: Final = 122
_SLOW_DISK_SECONDS: Final = 2.0
_FAILED_TRIES: Final = 3  # of links, to a worker or from it, before it may be isolated
_PASSED_TRIES: Final = 12  # in a row, after which it may no longer be
_LAST_PING: Final = 16  # unanswered, besides the one that greets a new worker
_FEWEST_UNANSWERED: Final = 3  # pings, before a worker's tasks may be run elsewhere
_FEWEST_COMPLAINTS: Final = 3  # before a holder's copy may be written off


class Witness:
    def __init__(self, scheduler: SchedulerNode, oracle: Oracle) -> None:
        self.histories: dict[int, History] = {}
        self.runs: dict[int, tuple[History, int, int]] = {}  # by assignment: its task and worker
        self.copies: dict[int, set[int]] = {}  # who has confirmed each value, dead or alive
        self._refusals: Counter[int] = Counter()  # copies of each value that never arrived
        self.accused: Counter[int] = Counter()  # reports that each holder was unreachable
        self.unlinked: set[int] = set()
        self.statuses: dict[int, control.Status] = {}
        self.leases: dict[int, float] = {}  # the end of the latest, by the worker's own clock
        self.heard: dict[int, float] = {}  # each worker's clock, when it was last heard from
        self.returning: set[int] = set()  # workers not heard from since a restart
        self.unattended: set[int] = set()  # graphs from before it, until their clients rejoin
        self._inherited: set[int] = set()  # those graphs, for good
        self._known_silent: set[int] = set()  # workers that were silent before it
        self._strays: dict[tuple[int, int], set[int]] = {}  # to release in this step, by graph
        self._returned: set[int] = set()  # in this step
        self.irrevocable = ""  # something in this step that a restart could not undo
        self.pongs: Counter[int] = Counter()  # by worker
        self.orders: Counter[int] = Counter()  # for copies of each value
        self.write_offs = 0  # values remade because their holders were silent or isolated
        self.respites: Counter[str] = Counter()  # endings that restart a user's time over the cap
        self._written_off: set[int] = set()
        self._allotted: dict[tuple[str, int], int] = {}  # slots, by user and worker
        self._finishing: dict[tuple[int, int], int] = {}  # slots, by worker and graph
        self._adrift: list[History] = []  # the last worker of whose environment has gone
        self._occupied: dict[tuple[str, int], int] = {}  # by user and worker, before this step
        self._packs: dict[int, tuple[list[int], bool]] = {}  # their values, and if they are saved
        self._restoring: dict[int, int] = {}  # by value: the pack that it was last ordered from
        self._unread: set[tuple[int, int]] = set()  # those of them that did not come
        self._unanswered: Counter[int] = Counter()  # pings to each worker since its last pong
        self._pings: Counter[int] = Counter()
        self._weighed_at = -NEVER
        self._blind: dict[int, int] = {}  # each worker's pings, when it last lacked a mount
        self._pauses: defaultdict[int, list[int]] = defaultdict(list)  # the last ping of each
        self._offered: set[tuple[int, int]] = set()  # workers, with values in their remains
        self.trickling: dict[int, int] = {}  # each worker's pings, at its last slow fetch or spill
        self._tries: defaultdict[tuple[int, str], list[bool]] = defaultdict(list)  # of links
        self._admitted: list[History] = []  # in this step
        self._scheduler = scheduler
        self._oracle = oracle
        self._tickets: dict[int, int] = {}  # of the runs that were cancelled
        self._stops: dict[int, tuple[int, control.Manner, int]] = {}  # by ticket
        self._replacing: dict[int, int] = {}  # by ticket: graphs whose runs may have effects
        self._orphans: set[int] = set()  # graphs that were stopped once their clients had gone
        self._dropped: set[int] = set()
        self._released: dict[int, set[int]] = {}  # confirmed copies, in this step

    def holders(self, name: int) -> set[int]:
        return self.copies.get(name, set()) & self._scheduler.ledgers.keys()

    def could_hold(self, worker: int, name: int) -> bool:
        history, task, _ = self.runs[name]
        return history.job.plan.sizes[task] <= self._scheduler.workers[worker].memory_limit

    def is_saved(self, name: int, pack: int) -> bool:
        names, saved = self._packs[pack]
        return saved and name in names and not self._scheduler.storage.was_deleted(pack)

    def has_unread_packs(self, job: Job) -> bool:
        """Whether a worker has failed to restore one of its values, whose pack is still kept."""
        return any(self.runs[x][0].job is job and self.is_saved(x, n) for x, n in self._unread)

    def is_accepting(self, worker: int) -> bool:
        return not self.statuses.get(worker) and worker not in self.unlinked

    def may_be_isolated(self, worker: int) -> bool:
        """Whether it seems sick, or has failed enough tries of its links and not passed since."""
        if self.may_be_blind(worker):
            return True
        return self._may_be_sick(worker) or any(
            tries.count(False) >= _FAILED_TRIES and not all(tries[-_PASSED_TRIES:])
            for tries in (self._tries[worker, "from"], self._tries[worker, "to"])
        )

    def may_be_blind(self, worker: int) -> bool:
        return self._pings[worker] <= self._blind.get(worker, -NEVER) + _BLIND_PINGS

    def _may_be_sick(self, worker: int) -> bool:
        is_slow = self._pings[worker] <= self.trickling.get(worker, -NEVER) + _SLOW_PINGS
        return is_slow or self.may_be_unsteady(worker)

    def _note_trickles(self, workers: list[int]) -> None:
        self.trickling.update((worker, self._pings[worker]) for worker in workers)

    def may_be_unsteady(self, worker: int) -> bool:
        """Whether it has fallen silent twice, and not long ago."""
        pauses = self._pauses[worker]
        return len(pauses) > 1 and self._pings[worker] <= pauses[-1] + _UNSTEADY_PINGS

    def is_answering(self, worker: int) -> bool:
        return self._unanswered[worker] <= 1 and worker not in self.unlinked

    def user(self, history: History) -> str:
        return self._scheduler.clients[split_graph_id(history.job.graph)[0]].user

    def runs_of(self, user: str, worker: int) -> int:
        graphs = self._scheduler.ledgers[worker].runs.values()
        return sum([self.user(self.histories[graph]) == user for graph in graphs])

    def slots_of(self, user: str, workers: Iterable[int], at_once: bool = True) -> int:
        """How many of these workers' slots a user's runs could fill, or hold as they finish."""
        machines = self._scheduler.workers
        most = {x: self._allotted.get((user, x)) or machines[x].machine.slots for x in workers}
        taken = Counter({x: min(self.runs_of(user, x), slots) for x, slots in most.items()})
        for (worker, graph), slots in self._finishing.items():
            if worker in most and self.user(self.histories[graph]) == user:
                taken[worker] += slots
        return sum([min(n, machines[x].machine.slots) if at_once else n for x, n in taken.items()])

    def bytes_of(self, histories: Iterable[History], living: bool) -> int:
        """What these graphs hold, counting each value once; if ``living``, not on the dead."""
        return sum(
            history.job.plan.sizes[task]
            for history in histories
            for task, names in history.assignments.items()
            if any(map(self.holders if living else self.copies.get, names))
        )

    # What the scheduler hears. Each report comes here before it goes into its worker's ledger.

    def note_submission(self, job: Job) -> None:
        history = self.histories[job.graph] = History(job)
        for source in job.plan.sources():
            if lender := self.histories.get(self._scheduler.world.jobs[source.name].graph):
                lender.importers.append(history)

    def note_ending(self, job: Job, failure: jobs.GraphFailed | None) -> None:
        """It buys its user time if it was ended for the cap, or has left them within it."""
        if cap := self._scheduler.world.conditions.memory_cap:
            user = self.user(self.histories[job.graph])
            left = [h for h in self.histories.values() if not (h.job.removed or h.job.has_failed)]
            own = [h for h in left if self.user(h) == user]
            capped = failure is not None and failure.ending == jobs.Ending.OVER_CAP
            self.respites[user] += capped or self.bytes_of(own, living=True) <= cap

    def _note_users_within_cap(self) -> None:
        """At a tick, which is when the scheduler looks. Deadlines are judged at other instants."""
        world = self._scheduler.world
        if (cap := world.conditions.memory_cap) and self._weighed_at != world.now:
            self._weighed_at = world.now
            left = [h for h in self.histories.values() if not h.job.removed]
            for user in set(map(self.user, left)):
                own = [h for h in left if self.user(h) == user]
                self.respites[user] += self.bytes_of(own, living=True) <= cap

    def note_retry(self, job: Job) -> None:
        """Each task has all its tries again."""
        history, job.is_suspended, self.irrevocable = self.histories[job.graph], False, "a retry"
        for counts in (history.raised, history.crashed):
            counts.update({task: -count for task, count in counts.items()})

    def note_status(self, worker: int, status: control.Status) -> None:
        if status == control.Status.FULL:
            for history in self.histories.values():
                history.times_full[worker] += 1
        if self.statuses.get(worker) != control.Status.DRAINING:
            self.statuses[worker] = status

    def note_report(self, worker: int, report: control.WorkerMessage) -> None:
        ledger = self._scheduler.ledgers[worker]
        match report:
            case control.Finished():
                if report.passed_on:  # whose readers may have been taken away meanwhile
                    history = self.histories[report.graph]
                    is_lost = not history.job.superseded.isdisjoint(report.assignments)
                    if history.job.plan.persist or history.job.plan.imports:  # so others lose too
                        self.write_offs += is_lost
                    else:
                        history.lost_units += is_lost
                rows = zip(report.tasks, report.assignments, report.fingerprints, strict=True)
                for task, name, fingerprint in rows:
                    if name in ledger.runs:
                        self._note_result(name, fingerprint)
                        if task in report.passed_on:
                            self.copies[name].discard(worker)
                            self._dropped.add(name)
            case control.Failed(failure=control.Failure.RAISED, amount=unseen) if unseen:
                self._blind[worker] = self._pings[worker]
            case control.Failed(graph, failure=failure) if failure != control.Failure.TOO_BIG:
                history = self.histories[graph]
                counts = history.raised if failure in _OWN_FAULTS else history.crashed
                if failure == control.Failure.CROWDED:
                    counts = history.crowded
                counts.update(_current_tasks(report, ledger.runs))
            case control.Returned(graph):
                self.histories[graph].granted.difference_update(_current_tasks(report, ledger.runs))
            case control.Copied():
                for name in filter(ledger.values.__contains__, report.assignments):
                    self.copies[name].add(worker)
                    self._unread.discard((name, self._restoring.pop(name, 0)))
            case control.Dropped():
                for name in filter(ledger.values.__contains__, report.assignments):
                    self._refusals[name] += worker not in self.copies[name]
                    if name in self._restoring:
                        self._unread.add((name, self._restoring[name]))
                    self.copies[name].discard(worker)
                    self._dropped.add(name)
            case control.Unreachable(peers, returned):
                self.accused.update(peers)
                for part in returned:
                    self.note_report(worker, part)
            case control.Saved(_, pack, ok, left_out):
                self._packs[pack] = [x for x in self._packs[pack][0] if x not in left_out], ok
            case control.Stopped(graph, _, []):
                self._finishing.pop((worker, graph), None)
            case control.Stopped(graph, ticket, but, slots):
                self._finishing[worker, graph] = slots
                ended = [x for x, n in self._tickets.items() if n == ticket and x in self.runs]
                for name in [x for x in ended if self.runs[x][1] not in but]:
                    del self._tickets[name]
            case control.Offer(_, names):
                self._offered.update((worker, name) for name in names)
            case control.Inventory():
                self._finishing = {x: n for x, n in self._finishing.items() if x[0] != worker}
                self._note_inventory(worker, report)
            case control.Pong(sent=sent):
                if self._is_silent(worker):
                    self.irrevocable = "the end of a silence"
                self.heard[worker] = sent
                self.pongs[worker] += 1
                self._unanswered[worker] = 0
                self._note_trickles([worker] * (report.disk_lag > _SLOW_DISK_SECONDS))
                for peer, reached in report.links_tried.items():
                    self._tries[worker, "from"].append(reached)
                    self._tries[peer, "to"].append(reached)
            case control.Flow(trickles=trickles) if trickles:
                self._note_trickles([worker, *trickles])
            case control.StatusChanged(status):
                self.note_status(worker, status)

    def note_bequest(self, pack: int, names: list[int]) -> None:
        self._packs[pack] = names, True

    def note_shelf(self, report: io.Shelved | io.ShelfDamaged) -> None:
        history = self.histories[report.graph]
        if type(report) is io.ShelfDamaged:
            history.shelf, history.shelved, history.secure = 0, set(), False
            return
        assert isinstance(report, io.Shelved)
        history.shelving, history.unsaved = 0, history.unsaved or bool(report.problem)
        if report.place:
            history.shelf, history.shelved = report.ticket, set(history.to_shelve)

    def note_restart(self) -> None:
        for history in self.histories.values():
            history.shelving = 0
        silent = set(filter(self._is_silent, self._scheduler.ledgers))
        self._known_silent |= silent - self.returning
        self.returning, self.irrevocable = set(self._scheduler.ledgers), "a restart"
        sessions = self._scheduler.sessions
        self.unattended = {x for x in self.histories if split_graph_id(x)[0] in sessions}
        self.unlinked |= self.returning
        self._inherited = set(self.histories)
        self._unanswered.clear()

    def note_client_heard_of(self, client: int) -> None:
        """It has rejoined, or left."""
        self.unattended = {x for x in self.unattended if split_graph_id(x)[0] != client}
        if client in self._scheduler.sessions:
            self.unattended = {x for x in self.unattended if not self.histories[x].is_for(client)}

    def _note_inventory(self, worker: int, inventory: control.Inventory) -> None:
        ledger, whole = self._scheduler.ledgers[worker], inventory.since <= self.heard[worker]
        self._scheduler.world.lossy |= not whole
        # Nobody could tell it of the graphs that ended while it was away.
        ledger.runs = {x: g for x, g in ledger.runs.items() if not self.histories[g].job.removed}
        for report in inventory.reports if whole else ():
            if not ledger.is_stale(report):
                self.note_report(worker, report)
                ledger.note_report(report)
        runs = {name for x in inventory.holdings for name in x.runs if whole}
        ledger.runs = {name: graph for name, graph in ledger.runs.items() if name in runs}
        here = {name for x in inventory.holdings for name in x.here}
        for name in ledger.values:
            if name in here:
                self.copies[name].add(worker)
            else:
                self.copies[name].discard(worker)
                self._dropped.add(name)
        listed = here.union(*(x.coming for x in inventory.holdings))
        ledger.values = {name: graph for name, graph in ledger.values.items() if name in listed}
        for x in inventory.holdings:
            self._strays[worker, x.graph] = set(x.here) - ledger.values.keys()
        self.heard[worker] = inventory.sent
        self.pongs[worker] += 1
        self._unanswered[worker] = -1  # it is greeted with a ping
        self.note_status(worker, inventory.status)
        self.returning.remove(worker)
        if worker in self._known_silent:
            self._known_silent.remove(worker)
            self.irrevocable = "the end of a silence"
        self.unlinked.discard(worker)
        self._returned.add(worker)

    def _note_result(self, name: int, fingerprint: int) -> None:
        history, task, worker = self.runs[name]
        plan = history.job.plan
        self.copies[name] = {worker}
        for counts in (history.raised, history.crashed):
            if task in counts:
                counts[task] = 0
        if task in history.fingerprints:
            if history.fingerprints[task] != fingerprint and not history.changed:
                history.changed, self.irrevocable = True, "a changed value"
        else:
            for x in plan.inputs[task]:
                history.unread[x] -= 1
                if x in plan.exchanges and not history.unread[x]:
                    history.unread.subtract(plan.inputs[x])
            if task in plan.outputs:
                history.outputs_left -= 1
                if not history.outputs_left:
                    history.completed_at = self._scheduler.timeline.now
        history.fingerprints[task] = fingerprint
        if task in plan.outputs and (plan.persist or plan.keep_seconds):
            history.unreported[task] = name
            if not history.outputs_left:
                history.job.lent.update(history.unreported.values())
                history.unreported.clear()

    # What it says. Each order comes here before it goes into its worker's ledger.

    def judge_order(self, worker: int, order: control.SchedulerMessage) -> None:
        check(worker not in self.returning, "an order for a worker that has not returned:", order)
        if self._strays and type(order) is control.Release:
            self._strays.get((worker, order.graph), set()).difference_update(order.assignments)
        elif type(order) is control.DropGraph:
            self._strays.pop((worker, order.graph), None)
        self._judge_order(worker, order)

    def judge_unsent(self, worker: int, order: control.SchedulerMessage) -> None:
        """The scheduler acts as if a worker that has yet to return had been told this."""
        check(type(order) is not control.Assign, "work for a worker that has not returned:", order)
        if type(order) is control.Cancel or type(order) is control.Release:
            self._judge_order(worker, order)

    def _judge_order(self, worker: int, order: control.SchedulerMessage) -> None:
        if type(order) is control.Assign:
            self.judge_resumption(order.graph)
            self._excuse_strays(order.graph)
            self._judge_assign(worker, order)
        elif type(order) is control.Release:
            for name in order.assignments:
                if worker in self.copies.get(name, ()):
                    self.copies[name].remove(worker)
                    self._released.setdefault(name, set()).add(worker)
        elif type(order) is control.Ping:
            self._note_users_within_cap()
            self._unanswered[worker] += 1
            self._pings[worker] += 1
            if self._unanswered[worker] == _PAUSE_PINGS:
                self._pauses[worker].append(0)
            if self._unanswered[worker] >= _PAUSE_PINGS:
                self._pauses[worker][-1] = self._pings[worker]
            patient = self._unanswered[worker] <= _LAST_PING + (not self.pongs[worker])
            check(patient, "a silent worker has outlived its lease:", worker)
            self.leases[worker] = order.heard + self._scheduler.world.conditions.scheduler.lease
        elif type(order) is control.Replicate:
            for task, name, holder, size in zip(
                order.tasks, order.assignments, order.holders, order.sizes, strict=True
            ):
                self.orders[name] += 1
                history, made_by, _ = self.runs[name]
                right = task == made_by and size == history.job.plan.sizes[task]
                check(right, "a copy is misdescribed:", order)
                if holder == -REMAINS:
                    check((worker, name) in self._offered, "a value was not offered:", order)
                    if history.assignments[task][-1] != name:
                        check(task in history.job.reinstated, "an outdated value returns:", order)
                        history.assignments[task].append(name)
                elif holder < 0:
                    check(self.is_saved(name, -holder), "a value is not in its pack:", order)
                    self._restoring[name] = -holder
                    if (name, -holder) in self._unread and history.assignments[task][-1] != name:
                        history.assignments[task].append(name)  # a trial has been undone
                elif holder != worker and holder not in self._released.get(name, ()):
                    self._check_holder(name, holder)
        elif type(order) is control.Unwanted:
            self._offered.difference_update((worker, name) for name in order.assignments)
        elif type(order) is control.Save:
            self._packs[order.pack] = order.assignments, False
            for name in order.assignments:
                if worker not in self._released.get(name, ()):
                    self._check_holder(name, worker)
        elif type(order) is control.DropGraph:
            self._finishing.pop((worker, order.graph), None)
            runs = self._scheduler.ledgers[worker].runs
            dropped = [name for name, graph in runs.items() if graph == order.graph]
            self._judge_stopping(order.graph, dropped, control.Manner.KILL)
        elif type(order) is control.Cancel:
            known = self._scheduler.ledgers[worker].runs.keys() & order.assignments
            self._stops[order.ticket] = order.graph, order.manner, len(self.histories)
            if client_of(order.graph) not in self._scheduler.sessions:
                self._orphans.add(order.graph)
            is_forced = self.histories[order.graph].job.forced
            check(is_forced or not order.forced, "runs are killed unasked:", order)
            if worker in self._returned and not known:
                is_spared = order.manner or self.histories[order.graph].job.plan.harmless
                check(is_spared, "a stray run that may have effects is killed:", order)
                return
            replacing = map(self._replacing.get, self._scheduler.ledgers[worker].tickets)
            is_query = order.manner == control.Manner.STOP and not order.assignments
            if is_query and order.graph in replacing:
                return  # so that later graphs wait for runs that were replaced
            is_silent = (
                self._is_suspect(worker) and not self.histories[order.graph].job.is_suspended
            )
            if is_silent and not order.manner and all(map(self._may_speculate, order.assignments)):
                self._judge_supersession(worker, order)
            else:
                history = self.histories[order.graph]
                unwanted = history.job.closed and history.wanted_once_closed(
                    again=False
                ).isdisjoint(self.runs[name][1] for name in known)
                unwanted |= history.job.is_suspended or history.job.has_failed
                unwanted |= history.job.leaving or self.has_unread_packs(history.job)
                unwanted |= set() < {self.runs[x][1] for x in known} <= history.job.dropped.keys()
                self._judge_stopping(order.graph, known, order.manner)
                check(history.changed or unwanted, "a rollback, but nothing changed:", order)
                self._tickets.update(dict.fromkeys(order.assignments, order.ticket))
        elif type(order) is control.PeersSilent:
            # This step's ping to each may be yet to come.
            away = self.unlinked | self.returning
            linked = (x for x in order.workers if not (x in away or self._may_be_sick(x)))
            missed = [self._unanswered[x] for x in linked]
            is_all = self._scheduler.ledgers.keys() <= {worker, *order.workers} | away
            quiet = all(x >= _FEWEST_UNANSWERED for x in missed)
            quiet |= is_all and self._may_be_sick(worker)  # it is to stop fetching
            check(quiet, "a worker that answers is said to be silent:", order)
        elif type(order) is control.Drain:
            self.note_status(worker, control.Status.DRAINING)
        elif type(order) is control.Preempt:
            self._judge_preemption(order)
        elif type(order) is control.Grant:
            history, task, _ = self.runs[order.assignment]
            if order.assignment in self._scheduler.ledgers[worker].runs:
                history.granted.add(task)

    def _judge_stopping(self, graph: int, runs: Iterable[int], manner: control.Manner) -> None:
        """A run that may have effects is stopped only on request, and is never simply killed."""
        if manner == control.Manner.FINISH:
            plan = self.histories[graph].job.plan
            has_effects = not plan.harmless or plan.writes or plan.at_most_once
            check(has_effects, "a run without effects is left to finish:", plan)
            return
        for name in runs:
            job, task = self.histories[graph].job, self.runs[name][1]
            if not job.plan.harmless or task in job.plan.writes | job.plan.at_most_once:
                is_asked = job.closed or job.cancelled
                readers = (x.job for x in self.histories[graph].importers)
                is_asked |= job.retired and all(x.removed or x.leaving for x in readers)
                is_asked |= job.leaving and not job.has_failed  # it has expired
                check(is_asked, "a run that may have effects is stopped unasked:", name)
                check(manner, "a run that may have acted is killed:", name)

    def _unanswered_stops(self, manner: control.Manner) -> list[tuple[int, int]]:
        """Their graphs, each with how many graphs had been submitted by then."""
        tickets = (x for ledger in self._scheduler.ledgers.values() for x in ledger.tickets)
        stops = filter(None, map(self._stops.get, tickets))
        return [(graph, count) for graph, how, count in stops if how == manner]

    def has_runs(self, graph: int) -> bool:
        """Whether some worker has yet to say that its cancelled ones have ended."""
        return any(x == graph for how in control.Manner for x, _ in self._unanswered_stops(how))

    def judge_failure(self, job: Job) -> None:
        """Its client is being told, and may do anything next."""
        finishing = (graph for graph, _ in self._unanswered_stops(control.Manner.FINISH))
        is_early = job.graph in finishing and not (job.closed or job.cancelled)
        check(not is_early, "a failure is reported while its effects go on:", job.plan)
        self.judge_ending(job)

    def judge_ending(self, job: Job) -> None:
        ledgers, living = self._scheduler.ledgers, self._scheduler.core.workers
        tickets = (x for worker in ledgers.keys() & living for x in ledgers[worker].tickets)
        is_early = job.graph in map(self._replacing.get, tickets)
        check(not is_early, "a graph ends while a run that was replaced may go on:", job.plan)

    def follows_a_stop(self, history: History) -> bool:
        """Whether it came while a cancelled run of its user's went on, and that still does.

        That run's client waits for it, so only that client's graphs do, until it has gone.
        """
        return any(
            history.job.graph in list(self.histories)[count:]
            and self.user(self.histories[graph]) == self.user(history)
            and (
                client_of(graph) == client_of(history.job.graph)
                or (graph in self._orphans and not self.histories[graph].job.plan.keep_seconds)
            )
            for graph, count in self._unanswered_stops(control.Manner.STOP)
        )

    def judge_resumption(self, graph: int) -> None:
        plan = self.histories[graph].job.plan
        has_effects = plan.writes or plan.at_most_once or not plan.harmless
        is_early = self.returning - self._known_silent and graph in self._inherited and has_effects
        check(not is_early, "a graph with effects goes on before every worker has returned:", plan)

    def _excuse_strays(self, graph: int) -> None:
        """It goes on without some workers, which may have runs that a power cut has forgotten."""
        if not (
            self._scheduler.world.tally["restarts that lost steps"]
            and self.histories[graph].job.plan.speculate
        ):
            return
        for worker in self.returning - self._known_silent:
            runs, ledger = (
                self._scheduler.workers[worker].core.runs,
                self._scheduler.ledgers[worker],
            )
            strays = (x for x in runs.keys() - ledger.runs.keys() if runs[x].lane.graph == graph)
            self.histories[graph].job.superseded.update(strays)

    def _judge_supersession(self, worker: int, order: control.Cancel) -> None:
        history = self.histories[order.graph]
        history.job.superseded.update(order.assignments)
        if not history.job.plan.harmless:
            self._replacing[order.ticket] = order.graph
        tasks = {self.runs[name][1] for name in order.assignments}
        staying = self._scheduler.ledgers[worker].runs.keys() - set(order.assignments)
        for name in () if history.changed else staying:
            owner, reader, _ = self.runs[name]
            orphaned = owner is history and tasks.intersection(history.job.plan.inputs[reader])
            check(not orphaned, "a run is superseded, but its reader stays:", name)

    def _judge_preemption(self, order: control.Preempt) -> None:
        """It is for another user, or else it is a straggler's one further chance."""
        history, task, _ = self.runs[order.assignment]
        plan = history.job.plan
        check(task not in plan.writes | plan.at_most_once, "a side effect is cut off:", order)
        check(plan.harmless, "a run that may have had an effect is cut off:", order)
        users = {self.user(other) for other in self.histories.values() if not other.job.removed}
        straggler = self._may_speculate(order.assignment) and task not in history.preempted
        check(straggler or len(users) > 1, "a run is preempted for nobody:", order)
        history.preempted.add(task)

    def _is_silent(self, worker: int) -> bool:
        """The ping that greets a newcomer comes with no tick."""
        return self._unanswered[worker] > _FEWEST_UNANSWERED + (not self.pongs[worker])

    def _is_suspect(self, worker: int) -> bool:
        return self._unanswered[worker] > _FEWEST_UNANSWERED or worker in self.returning

    def _may_speculate(self, name: int) -> bool:
        """Its graph allows it, it is no known write, and no task of its kind has returned None."""
        history, task, _ = self.runs[name]
        plan = history.job.plan
        kin = [x for x in history.fingerprints if plan.groups[x] == plan.groups[task]]
        harmless = kin and all(plan.sizes[x] != NONE_SIZE for x in kin)
        return bool(plan.speculate and harmless) and task not in plan.writes | plan.at_most_once

    def _judge_assign(self, worker: int, assign: control.Assign) -> None:
        check(self.is_accepting(worker), "work for a worker that cannot take it:", worker)
        check(self._unanswered[worker] <= _MOST_UNANSWERED, "work for a silent worker:", worker)
        history = self.histories[assign.graph]
        plan = history.job.plan
        check(not (plan.malformed or plan.trespassing), "a graph should have been refused:", plan)
        awaited = (
            assign.graph in self.unattended and not self.histories[assign.graph].is_for_detached()
        )
        check(not awaited, "a graph goes on before its client has rejoined:", plan)
        check(not history.job.is_suspended, "a failed graph goes on unasked:", plan)
        if history.job.given_up:
            is_old = all(map(history.assignments.get, assign.tasks))
            check(is_old, "a salvaged graph starts what it never had:", assign)
        check(not history.secure, "a job runs again, though its results are on disk:", plan)
        if history.job.closed and not history.changed:
            wanted = history.wanted_once_closed(again=True).issuperset(assign.tasks)
            check(wanted, "a closed graph starts what no importer needs:", assign)
        has_effects = plan.writes or plan.at_most_once or not plan.harmless
        is_early = has_effects and self.follows_a_stop(history)
        check(not is_early, "an effect may meet a cancelled run's:", plan)
        self._judge_choice_of_worker(worker, history)
        self._allotted[self.user(history), worker] = assign.slots
        check(assign.user == self.user(history), "a graph is given as another user's:", assign)
        capped = self._scheduler.world.conditions.slot_cap
        check(capped or not assign.slots, "slots are kept from a user with no cap:", assign)
        users = {self.user(other) for other in self.histories.values()} if assign.extra else ()
        check(len(users) != 1, "an extra slot for a user who is alone:", assign)
        history.directories.update(((worker, d.barrier), d) for d in assign.directories)
        check(plan.exchanges.keys().isdisjoint(assign.tasks), "a barrier is assigned:", assign)
        parts = iter(assign.parts)
        edges = zip(assign.inputs, assign.holders, assign.sizes, strict=True)
        rows = zip(assign.tasks, assign.flags, assign.input_counts, strict=True)
        for name, (task, flags, count) in enumerate(rows, assign.first):
            earlier = history.assignments.setdefault(task, [])
            if earlier:
                self._judge_repeat(history, task, earlier[-1])
            if task in plan.writes and task in history.fingerprints and not history.changed:
                self.irrevocable = "a repeated write"
            special = AT_MOST_ONCE * (task in history.job.plan.at_most_once)
            special |= ALONE * (task in history.crashed)
            special |= (ALONE | SENIOR) * (task in history.crowded)
            if flags & (AT_MOST_ONCE | ALONE | SENIOR) != special:
                raise Violation(f"task {task} has the wrong flags in {assign}")
            inputs = self._inputs(history, task)
            if count != len(inputs):
                raise Violation(f"task {task} has the wrong number of inputs in {assign}")
            for owner, x in inputs:
                if owner is history and x in plan.exchanges:
                    check(next(parts) == plan.exchanges[x][task], "the wrong part in", assign)
                    self._judge_directory(worker, history, x, next(edges)[0])
                else:
                    self._judge_input(worker, owner, x, *next(edges), lent=owner is not history)
            earlier.append(name)
            self.runs[name] = history, task, worker

    def _judge_choice_of_worker(self, worker: int, history: History) -> None:
        machine, plan = self._scheduler.workers[worker].machine, history.job.plan
        python = dict(machine.versions).get("python")
        check(plan.versions.get("python", python) == python, "the wrong Python for", plan)
        check(history.versions in (None, machine.versions), "two environments are mixed in", plan)
        if history.former not in (None, machine.versions) and not history.called_done:
            check(
                history.may_begin_again() or history.changed,
                "it goes on with other libraries:",
                plan,
            )
        if history.former not in (None, machine.versions) and history.may_begin_again():
            history.moved = max(self.runs)
            if history.completed_at == NEVER:
                fixed = plan.imports
                made = {
                    x for task, xs in history.assignments.items() if task not in fixed for x in xs
                }
                history.outdated |= made - history.job.lent
        history.versions, history.former = machine.versions, None
        if self._scheduler.world.conditions.slot_cap:
            user = self.user(history)
            self._occupied.setdefault((user, worker), self.slots_of(user, [worker]))

    def _judge_directory(self, worker: int, history: History, barrier: int, name: int) -> None:
        """A merge is given each split just as if that were an input of its own."""
        directory, plan = history.directories.get((worker, barrier)), history.job.plan
        if directory is None or directory.assignment != name:
            raise Violation(f"worker {worker} has not been sent directory {name}")
        listed = sorted(array("i", b"".join(directory.places)))
        whole = listed == list(range(len(plan.inputs[barrier])))
        check(whole, "a directory does not list each split once:", name)
        for holder, names, places in zip(
            directory.holders, directory.splits, directory.places, strict=True
        ):
            for split, place in zip(array("q", names), array("i", places), strict=True):
                task = plan.inputs[barrier][place]
                check(split in self.copies, "a directory lists an unfinished split:", split)
                self._judge_input(worker, history, task, split, holder, plan.sizes[task], False)

    def _inputs(self, history: History, task: int) -> list[tuple[History, int]]:
        plan = history.job.plan
        if not plan.imports:
            return [(history, x) for x in plan.inputs[task]]
        found = []
        for x in [task] if task in plan.imports else plan.inputs[task]:
            # An import that is an output is copied by a run of its own, which its readers read.
            if x in plan.imports and (x == task or x not in plan.outputs):
                source, output = plan.imports[x]
                graph = self._scheduler.world.jobs[source.name].graph
                found.append((self.histories[graph], output))
            else:
                found.append((history, x))
        return found

    def _judge_repeat(self, history: History, task: int, last: int) -> None:
        plan, ledger = history.job.plan, self._scheduler.ledgers.get(self.runs[last][2])
        retries = plan.task_retries.get(task, plan.retries)
        # Remaking a value begins with whichever of its ancestors have been released.
        remade = {x for x in self._written_off if x == last or self._calls_for(x, history, task)}
        self.write_offs += len(remade)
        self._written_off -= remade
        if ledger is not None and last in ledger.runs:
            fault = "is still assigned"
        elif ledger is not None and self._tickets.get(last) in ledger.tickets:
            fault = "is not known to have stopped"
        elif task in history.granted:
            fault = "is at_most_once, and was allowed to start"
        elif history.raised[task] > retries:
            fault = "has no retries left"
        elif history.crashed[task] >= max(_MOST_CRASHES, retries + 1):
            fault = "has crashed too often"
        elif last <= history.moved:
            return
        elif last in self.copies and history.needs_no_holder(task) and not history.changed:
            fault = "has a result that no death can lose"
        else:
            return
        raise Violation(f"{plan} task {task} was assigned again, but {fault}")

    def _calls_for(self, name: int, history: History, ancestor: int) -> bool:
        """Whether this value is still needed, and was made from that task's."""
        owner, task, _ = self.runs[name]
        if owner is not history or not history.is_needed(task):
            return False
        behind, inputs = {task}, history.job.plan.inputs
        for x in range(task, ancestor, -1):
            if x in behind:
                behind.update(inputs[x])
        return ancestor in behind

    def _judge_input(
        self, worker: int, owner: History, task: int, name: int, holder: int, size: int, lent: bool
    ) -> None:
        job = owner.job
        if name != owner.assignments[task][-1]:
            raise Violation(f"value {name} is not the latest of {job.plan} task {task}")
        check(lent or name not in owner.outdated, "an input was made with other libraries:", name)
        if name not in self.copies:
            if lent or holder != worker or self.runs[name][2] != worker:
                raise Violation(f"worker {worker} is to read value {name}, which it is not making")
            if task in owner.fingerprints and not owner.changed and owner.is_shared(task):
                raise Violation(f"value {name} is to be read before it has been compared")
            return
        if size != job.plan.sizes[task] or (holder == NO_WORKER) != (size == NONE_SIZE):
            raise Violation(f"value {name} is misdescribed: {size} bytes on worker {holder}")
        if holder != NO_WORKER:
            self._check_holder(name, holder)
            if holder in self.unlinked:
                raise Violation(
                    f"value {name} is to be had from worker {holder}, whose link is down"
                )
        if lent:
            job.lent.add(name)
            self._oracle.check_loan(job.results[name])

    def _check_holder(self, name: int, holder: int) -> None:
        if holder not in self.copies.get(name, ()) or holder not in self._scheduler.ledgers:
            raise Violation(
                f"worker {holder} is named for value {name}, which it has not confirmed"
            )

    def judge_announcement(self, outputs: jobs.Outputs) -> None:
        names, holders = memoryview(outputs.assignments).cast("q"), memoryview(outputs.holders)
        self.judge_resumption(outputs.graph)
        history = self.histories[outputs.graph]
        detached, exposed = history.job.plan.keep_seconds, []
        for name, holder in zip(names, holders.cast("i"), strict=True):
            check(name not in history.outdated, "a result was made with other libraries:", name)
            if holder != NO_WORKER and name not in history.shelved:
                exposed.append(name)
                check(holder != SHELF, "a value is not on its shelf:", name)
            if holder > 0 and holder not in self._released.get(name, ()):
                self._check_holder(name, holder)
                again = history.announced or history.done_unheard
                if detached and not (again and name in history.shelved):
                    self._check_copied(name, holder)
        if detached and self._scheduler.core.settings.shelves:
            excused = history.announced or (history.unsaved and outputs.unsaved)
            check(excused or not exposed, "a job is done before its results are on disk:", exposed)
            history.secure = not (exposed or history.announced) or history.secure
        history.announced = bool(detached or history.job.plan.persist)

    def judge_shelving(self, order: io.Shelve) -> None:
        history = self.histories[order.graph]
        check(not history.shelving, "two writers of one shelf:", order.graph)
        history.shelving = order.ticket
        history.to_shelve = memoryview(order.assignments).cast("q").tolist()

    def _check_copied(self, name: int, holder: int) -> None:
        takers = filter(self.is_accepting, self._scheduler.ledgers.keys() - {holder})
        takers = filter(lambda worker: self.could_hold(worker, name), takers)
        able = any(self.is_answering(x) and not self.may_be_isolated(x) for x in takers)
        if able and self._refusals[name] < _FAILED_COPIES:
            copies = self.copies[name].union(self._released.get(name, ()))
            check(len(copies) > 1, "one death would lose a detached job's result:", name)

    def note_admission(self, graph: int, restarted: bool) -> None:
        if self.histories[graph].admitted:
            check(restarted, "a graph is admitted twice:", graph)
        else:
            self._admitted.append(self.histories[graph])

    def judge_step(self, synced: bool) -> None:
        check(synced or not self.irrevocable, "acted on before it is on disk:", self.irrevocable)
        self.irrevocable = ""
        self._returned.clear()
        while self._strays:
            (worker, _), names = self._strays.popitem()
            check(not names or worker not in self._scheduler.ledgers, "strays are kept:", names)
        for graph, g in self._scheduler.core.graphs.items():
            if g.reported and not (history := self.histories[graph]).called_done:
                history.called_done = True
                if history.job.plan.keep_seconds and not (g.client or history.announced):
                    history.done_unheard = True
                    for task in filter(g.holder.__getitem__, g.outputs):
                        self._check_copied(g.assignment[task], g.holder[task])
        if self._admitted:
            self._judge_admissions()
        if self._adrift:
            self._note_other_libraries()
        if self._released:
            self._judge_releases()
        if self._occupied:
            self._judge_occupation()

    def note_dismissal(self) -> None:
        """A graph may move to another environment once the last worker of its own has gone."""
        left = {worker.machine.versions for worker in self._scheduler.members()}
        for history in self.histories.values():
            if history.versions not in left:
                history.versions, history.former = None, history.versions or history.former
        self._adrift = [h for h in self.histories.values() if h.former is not None]

    def _note_other_libraries(self) -> None:
        """A graph that has lost its own may begin again as soon as there are others."""
        present = {worker.machine.versions for worker in self._scheduler.members()}
        self._adrift = [h for h in self._adrift if h.former is not None and not h.job.removed]
        for history in self._adrift:
            if present - {history.former} and history.may_begin_again():
                history.moved = max(self.runs)

    def _judge_occupation(self) -> None:
        """Workers that have come back with their runs may put a user over the cap, but no more."""
        occupied, self._occupied = self._occupied, {}
        cap = self._scheduler.world.conditions.slot_cap
        for (user, worker), before in occupied.items():
            able = filter(self.is_answering, filter(self.is_accepting, self._scheduler.ledgers))
            working = filterfalse(self.may_be_isolated, able)
            if self.slots_of(user, [worker]) > before:
                check(self.slots_of(user, working) <= cap, "more slots than the cap for", user)

    def _judge_admissions(self) -> None:
        """A large graph may break the memory budget only if waiting would free nothing."""
        newcomers, self._admitted = self._admitted, []
        inside = [h for h in self.histories.values() if h.admitted and not h.job.removed]
        for history in newcomers:
            history.admitted = True
        if not all(history.job.plan.is_small for history in newcomers):
            plans = [h.job.plan for h in inside + newcomers if not h.job.removed]
            size = sum([len(p.inputs) * BYTES_PER_TASK + p.edges * BYTES_PER_EDGE for p in plans])
            fits = size <= self._scheduler.world.conditions.scheduler.memory_budget
            will_end = any(h.has_work() and not h.job.plan.imports for h in inside)
            check(fits or not will_end, "admitted beyond the memory budget:", plans)

    def _judge_hand_over(self, name: int, workers: set[int]) -> None:
        """A draining worker keeps a value while its only other copies are on silent ones."""
        history, task, _ = self.runs[name]
        left = self.holders(name)
        if (
            left
            and all(x in self.unlinked or self._is_suspect(x) for x in left)
            and history.is_needed(task)
        ):
            for worker in workers.intersection(self._scheduler.ledgers):
                drains = self.statuses.get(worker) == control.Status.DRAINING
                sound = drains and self.is_answering(worker) and not self.accused[worker]
                check(not sound, "a drain gives up the only reachable copy:", name)

    def _may_make_way(self, history: History) -> bool:
        statuses = {self.statuses.get(x, control.Status.ACTIVE) for x in self._scheduler.ledgers}
        is_full = control.Status.FULL in statuses and control.Status.ACTIVE not in statuses
        others = (h for h in self.histories.values() if h is not history and not h.job.removed)
        return is_full and history.job.plan.harmless and any(others)

    def _judge_releases(self) -> None:
        """The last copy of a value that is still needed may go only if it is spoilt or suspect."""
        released, self._released = self._released, {}
        for name, workers in released.items():
            history, task, _ = self.runs[name]
            if name in history.shelved or history.job.has_failed:
                continue
            self._judge_hand_over(name, workers)
            remote = all(self._is_suspect(x) or self.may_be_isolated(x) for x in workers)
            if (history.job.is_suspended or history.job.is_failing) and not self.holders(name):
                self.write_offs += 1  # it has made way
            elif (
                ((remote and self._may_speculate(name)) or self._may_make_way(history))
                and not self.holders(name)
                and history.may_lose_values()
            ):
                self._written_off.add(name)
            elif not self.holders(name) and history.is_needed(task):
                complaints = max([self.accused[worker] for worker in workers])
                suspect = name in self._dropped or complaints >= _FEWEST_COMPLAINTS
                moving = name <= history.moved
                moving &= not (history.announced or task in history.job.plan.at_most_once)
                suspect |= self.has_unread_packs(history.job)  # a trial's values go with it
                excused = suspect or moving or history.changed or history.job.removed
                check(excused, "the last copy of a value was released while it is needed:", name)


def _current_tasks(report: control.TaskReport, runs: dict[int, int]) -> Iterator[int]:
    rows = zip(report.tasks, report.assignments, strict=True)
    return (task for task, name in rows if name in runs)
