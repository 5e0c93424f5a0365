"""Watches what goes in and out of every core, and holds the drivers between them to their word.

It only notes complaints. Production code would catch an exception, and recover from it.
"""

import asyncio
import itertools
from collections import Counter, defaultdict, deque

import msgspec

from tests.drivers.state_disk import LONGEST_SYNC
from tests.support.virtual_time import current
from tidegraph.protocol import control, jobs, wire
from tidegraph.protocol import scheduler_io as sio
from tidegraph.protocol import worker_io as wio

_encode = msgspec.msgpack.encode
_TIMER_SLACK = 0.01

# A worker's driver owes its core one of these for each operation that it is told to begin.
_OUTCOMES = {
    wio.Fetched: wio.Fetch,
    wio.FetchFailed: wio.Fetch,
    wio.Spilled: wio.Spill,
    wio.Loaded: wio.Load,
}

_SAVING = control.Ping | control.Peers | control.Replicate | control.Save | control.Drain
_FINAL = control.Grant | control.DropGraph | control.Unwanted
_DESTROYING = control.Release | control.Cancel | control.Halt


class Witness:
    def __init__(self):
        self.complaints = []
        self.seen = Counter()
        self.incarnations = {}  # (epoch, worker) -> (process, Incarnation)
        self.over = {}  # (epoch, worker) -> why the scheduler gave it up
        self.draws = {}  # by a value's first bytes: the (task, draw) pairs that went into it
        self.versions = defaultdict(list)  # by graph: (task, a value's first bytes), as made
        # What one core has said and the other has yet to hear, by (direction, epoch, worker).
        self.owed = defaultdict(deque)
        self.unsent = defaultdict(deque)  # orders that have yet to reach the stream, and since when
        self.operations = defaultdict(dict)  # by worker, kind and number: the order, and its time
        self.fetches = []  # (order, outcome, seconds)
        self.starts = Counter()  # by graph and task
        self.steps = Counter()  # by log folder
        self.clock_offsets = {}  # of durable schedulers, whose time goes on from where it was left
        self._unsynced = None  # the orders since a step that asked for a sync, until that is done
        self._is_barred = False  # one of those steps is one on which any order may rest
        self._announced, self._failed = set(), set()  # graphs, by what their clients are told
        self._draining = set()
        self._doubtful = Counter()  # by channel: how many items a restart may have lost
        self._alarms, self._leases, self._attached = {}, {}, set()

    def expect(self, condition, complaint):
        if not condition:
            self.complaints.append(f"at {_now():.3f}: {complaint}")

    def stepped(self, logged, now, instructions):
        """A core is told the time, and woken when it asked to be. Pings would hide a lapse."""
        self.steps[logged.path] += 1
        offset = self.clock_offsets.get(logged, 0.0)
        self.expect(now == _now() + offset, "a core was told the wrong time")
        if now >= (due := self._alarms.get(logged, float("inf"))):
            awake = current.get().thawed_at + offset
            if logged in self.clock_offsets:  # it first syncs the steps from before its freeze
                awake += LONGEST_SYNC
            late = now - max(due, awake)
            self.expect(late < _TIMER_SLACK, f"a core was woken {late:.3f} s late")
            del self._alarms[logged]
        for instruction in instructions:
            if isinstance(instruction, sio.WakeAt):
                self._alarms[logged] = max(instruction.time, now)

    def scheduler_stepped(self, epoch, stimuli, instructions):
        for stimulus in stimuli:
            self.seen[type(stimulus).__name__] += 1
            if isinstance(stimulus, sio.FromWorker):
                # An offer is the driver's own, of what an earlier core had.
                reports = [x for x in stimulus.messages if type(x) is not control.Offer]
                self._heard(("reports", epoch, stimulus.worker), reports)
            elif isinstance(stimulus, sio.WorkerExited):
                self._check_proof((epoch, stimulus.worker))
            elif isinstance(stimulus, sio.DrainOrdered):
                self._draining.add((epoch, stimulus.worker))
            elif isinstance(stimulus, sio.Restarted):
                self._restarted()
            elif isinstance(stimulus, sio.FromClient):
                for message in stimulus.messages:
                    self.seen[type(message).__name__] += 1
                    if isinstance(message, jobs.Attach):
                        self._attached.add((epoch, message.graph))
        news = [x for told in instructions if type(told) is sio.ToClient for x in told.messages]
        self._announced.update(x.graph for x in news if type(x) is jobs.Outputs)
        failures = (x for x in news if type(x) is jobs.GraphFailed)
        self._failed.update(x.graph for x in failures if x.ending is not jobs.Ending.UNKNOWN)
        self._draining -= self.over.keys()  # as of before this step
        for instruction in instructions:
            if isinstance(instruction, sio.ToWorker):
                waiting = [(x, _now(), self._must_wait(x)) for x in instruction.messages]
                self.unsent[epoch, instruction.worker] += waiting
                if self._unsynced is not None:
                    self._unsynced += waiting
            elif isinstance(instruction, sio.Sync):
                self._unsynced = self._unsynced or []
                changes = sio.WorkerJoined | sio.Restarted | sio.Dismiss
                self._is_barred |= any(isinstance(x, changes) for x in [*stimuli, *instructions])
            elif isinstance(instruction, sio.SyncScope):
                self._is_barred |= instruction.everything
            elif isinstance(instruction, sio.ToClient):
                for message in instruction.messages:
                    self._said(("news", epoch, instruction.client, message.graph), [message])
            elif isinstance(instruction, sio.Dismiss):
                self.over.setdefault((epoch, instruction.worker), instruction.reason)

    def _must_wait(self, order):
        """Whether a restart that knew nothing of it could not make it good."""
        if self._is_barred:
            return True
        if not isinstance(order, _DESTROYING):
            return isinstance(order, _FINAL)
        is_kept = type(order) is control.Release and order.graph in self._announced
        return is_kept or order.graph in self._failed

    def worker_stepped(self, name, stimuli, instructions):
        for stimulus in stimuli:
            self.seen[type(stimulus).__name__] += 1
            if isinstance(stimulus, wio.FromScheduler):
                self._heard(("orders", *name), stimulus.messages)
            elif isinstance(stimulus, wio.Rejoined):
                self.owed["reports", *name].clear()
            elif type(stimulus) in _OUTCOMES:
                self._ended(name, stimulus)
            elif isinstance(stimulus, wio.ExecutorDied):
                self.operations[name].pop((wio.KillExecutor, stimulus.slot), None)
        for instruction in instructions:
            if isinstance(instruction, wio.Report):
                self._said(("reports", *name), instruction.messages)
                if control.StatusChanged(control.Status.DRAINING) in instruction.messages:
                    self._draining.add(name)
            elif isinstance(instruction, wio.Fetch | wio.Spill | wio.Load | wio.KillExecutor):
                operation = type(instruction), _number(instruction)
                self.operations[name][operation] = instruction, _now()
            elif isinstance(instruction, wio.Keep):
                self.operations[name].pop((wio.Fetch, instruction.fetch), None)
            elif isinstance(instruction, wio.ExtendLease):
                self._leases[name] = instruction.until

    def client_heard(self, epoch, client, message):
        """News comes in order, except that each client to attach starts a delivery of its own."""
        if isinstance(message, jobs.JobMessage) and (epoch, message.graph) not in self._attached:
            self._heard(("news", epoch, client, message.graph), [message])

    def sent_to_worker(self, name, messages, longest_wait):
        """Orders go in order, but for some that may pass those which wait for the disk.

        Only those that free or copy values may wait for a later one.
        """
        for message in messages:
            if isinstance(message, control.SchedulerMessage):
                if type(message) is not control.Unwanted:  # which is for the driver
                    self._said(("orders", *name), [message])
                unsent, held = self.unsent[name], set(map(id, self._unsynced or ()))
                place = next(i for i, x in enumerate(unsent) if _stands_for(message, x[0]))
                order, since, must_wait = unsent[place]
                if id(unsent[place]) in held:
                    is_rescued = isinstance(order, _SAVING) and self._draining
                    may = is_rescued or not must_wait
                    self.expect(may, f"{order} did not wait for the state's disk")
                for passed in itertools.islice(unsent, place):
                    self.seen["overtaken"] += 1
                    self.expect(_may_pass(order, passed[0]), f"{order} overtook {passed[0]}")
                    self.expect(self.clock_offsets, f"{order} overtook, with no disk to wait for")
                del unsent[place]
                waited = _now() - since
                self.seen["postponed"] += waited > 0.001
                self.expect(waited <= longest_wait(order), f"{order} waited {waited:.2f} s")
            elif isinstance(message, wire.RelayPull):
                self.seen["relayed"] += 1

    def synced(self):
        self._unsynced, self._is_barred = None, False

    def leased(self, until):
        name = current.get().name
        self.expect(until <= self._leases[name], f"{name} gave a slot more lease than it has")

    def started(self, recipe):
        """A task starts, which it must not on a worker that has been given up."""
        name = current.get().name
        self.starts[recipe.graph, recipe.task] += 1
        self.expect(name not in self.over, f"{name} started a task after: {self.over.get(name)}")

    def made(self, recipe, inputs, draw, value):
        self.versions[recipe.graph].append((recipe.task, value[:16]))
        if recipe.size:
            upstream = [self.draws.get(data[:16], ()) for data in inputs]
            self.draws[value[:16]] = {(recipe.task, draw)}.union(*upstream) - {(recipe.task, 0)}

    def changed_once_done(self, program, output):
        """Whether an output came out differently after every output had been made."""
        latest = {}
        for task, version in self.versions[program.graph]:
            if task == output and latest.keys() >= {*program.outputs} and latest[task] != version:
                return True
            latest[task] = version
        return False

    def _restarted(self):
        """Its predecessor's last orders may never arrive, and a client is told its news again."""
        self.unsent.clear()
        for channel, owed in self.owed.items():
            if channel[0] == "orders":
                self._doubtful[channel] = len(owed)
            elif channel[0] == "news":
                self._attached.add((channel[1], channel[3]))

    def _ended(self, name, outcome):
        begun = self.operations[name].pop((_OUTCOMES[type(outcome)], _number(outcome)), None)
        self.expect(begun, f"{outcome} ends nothing that was under way")
        if begun and isinstance(order := begun[0], wio.Fetch):
            seconds = _now() - begun[1]
            self.fetches.append((order, outcome, seconds))
            if isinstance(outcome, wio.Fetched):
                self.expect(set(outcome.values) <= set(order.values), f"{outcome} for {order}")
            elif outcome.timed_out:
                early = seconds < order.patience - _TIMER_SLACK
                self.expect(not early, f"{order} gave up after {seconds:.2f} s")

    def _check_proof(self, name):
        if name in self.incarnations:  # or else its welcome never arrived
            process, incarnation = self.incarnations[name]
            self.expect(process.dead or incarnation._closed, f"{name} was taken for dead")
        self.over.setdefault(name, "exited")

    def _said(self, channel, messages):
        self.owed[channel] += _items(messages)

    def _heard(self, channel, messages):
        owed = self.owed[channel]
        for item in _items(messages):
            while self._doubtful[channel]:
                self._doubtful[channel] -= 1
                if owed[0] == item:
                    break
                owed.popleft()
            due = owed.popleft() if owed else None
            if item != due:
                self.expect(False, f"{channel}: {_shown(item)} came in place of {_shown(due)}")


def _stands_for(sent, order):
    """A ping may give less of a lease than the core meant it to."""
    if type(sent) is type(order) is control.Ping and sent.heard <= order.heard:
        sent = msgspec.structs.replace(sent, heard=order.heard)
    return sent == order


def _may_pass(order, earlier):
    """Whether a worker would make the same of the two, whichever came first."""
    if isinstance(order, control.Ping | control.Peers | control.Drain):  # the last, as SIGTERM may
        return type(earlier) is not type(order)
    if isinstance(earlier, control.Release):
        return set(earlier.assignments).isdisjoint(getattr(order, "assignments", ()))
    if isinstance(earlier, control.Assign):
        is_apart = isinstance(order, control.Cancel | control.Halt) and order.graph != earlier.graph
        return is_apart or isinstance(order, _SAVING)
    if not hasattr(order, "graph"):
        return not isinstance(earlier, control.Grant | control.Peers)
    is_apart = getattr(earlier, "graph", None) != order.graph
    return is_apart and not isinstance(earlier, control.Peers)


def _items(messages):
    """The messages, in a form that joining consecutive ``Finished`` reports does not change."""
    for message in messages:
        if isinstance(message, control.Finished):
            graph, *columns, passed_on = msgspec.structs.astuple(message)
            columns.append([task in passed_on for task in message.tasks])
            yield from (_encode(["Finished", graph, *row]) for row in zip(*columns, strict=True))
        else:
            yield _encode(message)


def _number(operation):
    return msgspec.structs.astuple(operation)[0]


def _shown(item):
    return item and msgspec.msgpack.decode(item)


def _now():
    return asyncio.get_running_loop().time()
