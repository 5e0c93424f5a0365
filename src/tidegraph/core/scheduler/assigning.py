"""Filling one worker from one graph.

A worker is offered, in this order: the rest of a chain that it has begun; ready tasks, lowest
index first, that suit it or suit nobody in particular; new roots; tasks that suit a busier worker.
Indexes are in depth-first order, so this finishes what is started before starting more.

After each task, the next index is tried too. If all that it still waits for is on this worker, it
is assigned *ahead*, and the worker goes on to it without a round trip.
"""

from heapq import heappop
from typing import Final

from tidegraph.core.scheduler import fairness, imports, orders, placement, replicas, roots
from tidegraph.core.scheduler.finishing import OVERHEAD_MICROS, is_shared
from tidegraph.core.scheduler.graph import (
    AHEAD,
    ASSIGNED,
    DONE,
    UNCHECKED,
    WAITING,
    Graph,
)
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.control import Assign
from tidegraph.protocol.names import AT_MOST_ONCE

VICTIMS_TRIED: Final = 4
_EDGES_PER_UNIT: Final = 16
_MESSAGE_MICROS: Final = 1000  # billed for each, or tiny messages would hog the scheduler
_MESSAGE_UNITS: Final = 12  # building and sending an ``Assign`` costs as much as this many tasks


class Filling:
    """The tasks chosen so far for one ``Assign``."""

    def __init__(self, s: SchedulerState, w: Worker, g: Graph) -> None:
        self.s, self.w, self.g = s, w, g
        self.tasks: list[int] = []
        self.ahead = 0
        self.micros = 0
        self.unready_edges = 0
        self.full = False  # the worker has no room for another ready task
        self.put_off = False  # a repair was; new roots would only be more to lose
        self.careful = bool(g.damaged or g.spreading or g.imports or s.silent)

    def take(self, heap: list[int] | None, roots_end: int, limit: int) -> int:
        """Take up to ``limit`` tasks from a heap, or else roots. Returns how many it took.

        Readers assigned ahead come on top of the limit. With a limit of 0 it only continues
        the worker's chain.
        """
        s, w, g, tasks = self.s, self.w, self.g, self.tasks
        state, missing, holder, assignment = g.state, g.missing, g.holder, g.assignment
        estimates, group, charged = g.estimates, g.group, g.charged
        inputs, input_start = g.inputs, g.input_start
        # A group not yet measured gets a few tasks to try; a graph not yet measured, two a slot.
        full = s.window(w)
        unknown = max(g.typical, full // w.slots // 64) if g.typical else full // w.slots
        me, spooled, load = w.id, g.spooled, w.load
        count, ahead, micros = len(tasks), self.ahead, self.micros
        always = 2 * w.slots - load.runs
        at_most = min(s.runs_per_slot * w.slots - load.runs, s.budget)
        window = full - load.micros
        empty_slots = w.slots - load.runs + load.ahead
        base = s.last_assignment + 1
        taken = 0
        follower = spooled if limit else g.tips.pop(me, spooled)
        sibling = False

        while True:
            room = count < always or (micros < window and count < at_most)
            task = -1
            if (
                follower < spooled
                and state[follower] == WAITING
                and missing[follower] <= load.runs + count
                # Most candidates fail on their first input, which saves a call.
                and (holder[x := inputs[input_start[follower]]] == me or state[x] == DONE)
                and self._can_follow(follower)
            ):
                if room:
                    task = follower
                    state[task] = AHEAD
                    ahead += 1
                else:
                    g.tips[me] = follower
            if task < 0:
                if not sibling:
                    if not (room or count - ahead < empty_slots):
                        self.full = True
                        break
                    if taken >= limit:
                        break
                if heap is None:
                    if g.next_root >= roots_end:
                        break
                    task = g.roots[g.next_root]
                    g.next_root += 1
                    if g.bulky:
                        sibling = roots.has_sibling(s, g, task, roots_end)
                else:
                    if not heap or heap[0] >= spooled:
                        break
                    if self.careful and g.spreading and self._must_wait(heap[0]):
                        break
                    unready = self.careful and not self._inputs_usable(heap[0])
                    if unready and self._out_of_turn(heap[0]):
                        break
                    task = heappop(heap)
                    g.queued -= 1
                    if unready:
                        self._send_for_review(task)
                        if self.spent:
                            break
                        follower = spooled
                        continue
                state[task] = ASSIGNED
                taken += 1
            holder[task] = me
            assignment[task] = base + count
            charged[task] = cost = estimates[group[task]] or unknown
            micros += cost
            count += 1
            tasks.append(task)
            follower = task + 1

        self.ahead, self.micros = ahead, micros
        return taken

    def take_readers(self) -> None:
        """Fill the room that is left with tasks that wait only for those taken so far.

        Where few tasks are ready at a time, as in a stencil, this turns a message for each layer
        into one for a wedge of many layers.
        """
        s, w, g, tasks = self.s, self.w, self.g, self.tasks
        state, missing, holder, assignment = g.state, g.missing, g.holder, g.assignment
        readers, reader_start, estimates, group = g.readers, g.reader_start, g.estimates, g.group
        count = before = len(tasks)
        micros, base = self.micros, s.last_assignment + 1
        at_most = min(s.runs_per_slot * w.slots - w.load.runs, s.budget)
        window = s.window(w) - w.load.micros
        me, spooled, charged, careful = w.id, g.spooled, g.charged, self.careful
        unmet: dict[int, int] = {}
        for task in tasks:  # which grows
            if count >= at_most or micros >= window:
                break
            start, end = reader_start[task], reader_start[task + 1]
            if end - start >= replicas.HOT_READERS:
                continue
            for reader in readers[start:end]:
                unmet[reader] = left = unmet.get(reader, missing[reader]) - 1
                if left or state[reader] != WAITING or reader >= spooled:
                    continue
                if (careful or g.flags[reader] or g.needs_memory) and not self._can_follow(reader):
                    continue
                state[reader] = AHEAD
                holder[reader] = me
                assignment[reader] = base + count
                charged[reader] = cost = estimates[group[reader]] or g.typical
                micros += cost
                count += 1
                tasks.append(reader)
        self.ahead += count - before
        self.micros = micros

    def _out_of_turn(self, task: int) -> bool:
        """Should a task whose inputs have lapsed wait until earlier work is under way?

        Repairs that are all begun at once all end late, and by then another death has undone them.
        A task with many inputs, such as a shuffle's merge, is a large repair by itself.
        """
        s, g = self.s, self.g
        if not g.lapsed:
            return False
        if g.input_start[task + 1] - g.input_start[task] < s.settings.bulk:
            early = len(g.reviews) >= s.settings.wide
        else:
            heaps = (g.shared, *g.local.values())
            early = bool(g.reviews) or any(heap and heap[0] < task for heap in heaps)
        if early:
            s.counters["repairs put off"] += 1
            s.held_back = self.put_off = True
            g.put_off_at = s.now
        return early

    def _send_for_review(self, task: int) -> None:
        """Its lost inputs will be remade now. That is billed, and rationed, like assigning them."""
        s, g = self.s, self.g
        edges = g.input_start[task + 1] - g.input_start[task]
        s.counters["ready tasks found unready"] += 1
        g.state[task] = UNCHECKED
        s.schedule_review(g, task)
        s.budget -= 1 + edges
        self.unready_edges += edges
        fairness.charge(s, g, edges * OVERHEAD_MICROS)

    @property
    def spent(self) -> bool:
        return self.unready_edges > 0 and (
            self.s.budget <= 0 or self.unready_edges >= self.s.settings.wide
        )

    def _can_follow(self, task: int) -> bool:
        """Is everything that this waiting task lacks being made by this worker?"""
        s, g, me = self.s, self.g, self.w.id
        state, holder = g.state, g.holder
        start, end = g.input_start[task], g.input_start[task + 1]
        if end - start >= s.settings.wide:
            return False
        unmade, in_doubt = 0, bool(g.imports or g.spreading)
        for x in g.inputs[start:end]:
            if state[x] == DONE:
                in_doubt = in_doubt or not s.responsive[holder[x]]
            else:
                if holder[x] != me:
                    return False
                # A recomputed value may differ, and must be compared before anything reads it.
                if g.fingerprint[x] and is_shared(g, x):
                    return False
                unmade += 1
        if not unmade or g.flags[task] & AT_MOST_ONCE or task in g.needs_memory:
            return False
        if in_doubt and (self._must_wait(task) or not self._inputs_usable(task)):
            return False
        if not g.quick and placement.best_holder(s, g, task, me) != me:
            return False
        g.missing[task] = unmade
        return True

    def _inputs_usable(self, task: int) -> bool:
        s, g = self.s, self.g
        state, holder, responsive = g.state, g.holder, s.responsive
        following = state[task] == WAITING
        for x in g.inputs[g.input_start[task] : g.input_start[task + 1]]:
            if state[x] != DONE:
                if not following:
                    return False
            elif not responsive[holder[x]] and not replicas.sources(s, g, x):
                return False
        return not g.imports or all(
            imports.importable(source, x) and replicas.reachable(s, source, x)
            for source, x in imports.imported_inputs(g, task)
        )

    def _must_wait(self, task: int) -> bool:
        s, g = self.s, self.g
        for x in g.inputs_of(task):
            if x in g.spreading and replicas.must_wait_to_spread(s, g, x, self.w):
                if not replicas.sources(s, g, x):
                    return False  # it will be parked instead
                s.counters["waits for a value to spread"] += 1
                s.held_back = True
                return True
        return False

    def send(self) -> None:
        s, w, g, tasks = self.s, self.w, self.g, self.tasks
        s.introduce(w, g)
        message = Assign(g.id, s.last_assignment + 1, tasks, [], [], [], [], [])
        if g.spreading:  # the copies that this orders decide who may be served next
            orders.complete(s, g, [(w, message)])
        else:
            s.blank_orders.setdefault(g.id, []).append((w, message))
        s.outbox(w.id).append(message)

        if not w.load.runs:
            w.progress_at = s.now
        s.last_assignment += len(tasks)
        edges = len(tasks) * len(g.inputs) // len(g.state)
        if g.wide:
            starts = g.input_start
            edges += sum([starts[task + 1] - starts[task] for task in g.wide.intersection(tasks)])
        s.budget -= _MESSAGE_UNITS + len(tasks) + edges // _EDGES_PER_UNIT
        s.charge(w, g, len(tasks), self.ahead, self.micros)
        fairness.charge(s, g, self.micros + _MESSAGE_MICROS)


def fill(s: SchedulerState, w: Worker, g: Graph, limit: int) -> int:
    """Assign up to ``limit`` ready tasks and their followers. Returns how many in all."""
    filling = Filling(s, w, g)
    if w.id in g.tips:
        filling.take(None, 0, 0)
    if g.oversized and limit:
        limit -= _take_oversized(filling)
    local = g.local.get(w.id)
    heaps = [heap for heap in (local, g.shared) if heap]
    if len(heaps) == 2 and heaps[1][0] < heaps[0][0]:
        heaps.reverse()
    for heap in heaps:
        if limit > 0:
            limit -= filling.take(heap, 0, limit)
        if filling.spent:
            limit = 0
    if limit > 0 and g.next_root < len(g.roots) and not filling.put_off:
        roots_end = roots.assignable_end(s, g)
        if not local and roots.reserve(s, w, g, roots_end):
            local = g.local[w.id]
            limit -= filling.take(local, 0, limit)
        else:
            limit -= filling.take(None, roots_end, limit)
    if local is not None and not local:
        del g.local[w.id]
    if s.gathers(g):
        _gather(filling, limit)
    elif (
        limit > 0 and g.local and (not filling.tasks or len(filling.tasks) < w.slots - w.load.runs)
    ):
        _steal(filling, limit)
    if filling.tasks:
        scarce = g.unassigned() < s.slots * s.runs_per_slot // 4
        if scarce and g.quick:
            filling.take_readers()
        filling.send()
    return len(filling.tasks)


def _take_oversized(filling: Filling) -> int:
    g = filling.g
    for task in g.oversized:
        if g.needs_memory[task] <= filling.w.memory_limit:
            heap = [task]
            taken = filling.take(heap, 0, 1)
            if not heap:
                g.oversized.remove(task)
            return taken
    filling.s.held_back = True
    return 0


def _gather(filling: Filling, limit: int) -> None:
    """Take quick tasks from everyone's queue: see ``SchedulerState.gathers``."""
    g, spooled = filling.g, filling.g.spooled
    if filling.full or limit <= 0:
        return  # there is a queue for each worker, so even looking at them all is costly
    filling.s.counters["fills from every queue"] += 1
    # The lowest task is never put off for another, so starting with it always gets somewhere.
    heads = [(heap[0], worker) for worker, heap in g.local.items() if heap[0] < spooled]
    for _, worker in sorted(heads):
        if limit <= 0 or filling.spent or filling.full:
            return
        heap = g.local[worker]
        filling.put_off, before = False, len(heap)
        limit -= filling.take(heap, 0, limit)
        if not heap:
            del g.local[worker]
        elif heap[0] < spooled and not (filling.put_off and len(heap) < before):
            return  # it has no more room, or what is left must wait


def _steal(filling: Filling, limit: int) -> None:
    """Take tasks that were waiting for another worker, if they would start sooner here."""
    s, w, g = filling.s, filling.w, filling.g
    for _ in range(min(len(g.local), VICTIMS_TRIED)):
        victim = next(iter(g.local))
        heap = g.local.pop(victim)
        if victim != w.id and heap[0] < g.spooled and placement.worth_moving(s, w, g, victim, heap):
            filling.take(heap, 0, min(limit, (len(heap) + 1) // 2))
        if heap:
            g.local[victim] = heap
        if filling.tasks:
            return
    s.held_back = True
