"""Choosing a *block*: the connected work that one worker gets from one graph in one message.

A block starts from tasks that are ready, lowest index first, and from new roots only after those.
Indexes are in depth-first order, so this finishes what is started before starting more.

It grows by every reader that waits only for this worker, until it fills the worker's window. Such
a reader is assigned *ahead*, and the worker goes on to it without a round trip. Nothing here knows
about shapes, but the result is a chain, a subtree of a reduction, or a wedge of a stencil.
"""

from bisect import bisect_left
from collections.abc import Iterator
from heapq import heappop
from itertools import islice, takewhile

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Load, Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, DONE, READY, WAITING
from tidegraph.core.scheduler.policy.assigning import seats
from tidegraph.core.scheduler.policy.capacity import limits
from tidegraph.core.scheduler.policy.placement import (
    affinity,
    merges,
    moving,
    splits,
    stretches,
    windows,
)
from tidegraph.core.scheduler.policy.sharing import (
    cores,
    extra_slots,
    fairness,
    reserving,
    resources,
)
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.names import AT_MOST_ONCE, NO_WORKER, SIDE_EFFECTS


class Block:
    def __init__(
        self, s: Cluster, w: Worker, g: Graph, seeds: int, most: int, prompt: bool
    ) -> None:
        """It may start from up to ``seeds`` tasks, and have ``most`` in all.

        A ``prompt`` one goes ahead of the worker's queue, and so has only the shortest window.
        """
        self.s, self.w, self.g = s, w, g
        self.tasks: dict[int, int] = {}  # in order, with their estimates
        self.seeds = seeds
        self._unmet: dict[int, int] = {}  # by reader: inputs that neither exist nor are coming
        self._ahead = self._micros = self._overruns = self._inputs = 0
        load = self.load = windows.load_on_slots(s, w, g)
        self._extra = extra_slots.slots(s, w, g.user) if s.pool.guests else 0
        if self._extra:
            load = self.load = extra_slots.load(s, w, g.user)
        window, self._prompt = windows.window(s, w), prompt
        if prompt:
            load = self.load = g.loads.get(w.id) or Load()
            window = tuning.WINDOW_MICROS * w.slots
        self._always = min(2 * w.slots - load.runs, most)
        self._empty_slots, self._cap = w.slots - load.runs + load.ahead, most
        self._most = min(s.pool.runs_per_slot * w.slots - load.runs, s.budget, most)
        self._window = windows.left_for(s, w, g, load, window)
        if s.pool.unit_micros:
            window = min(window, windows.largest_block(s, w, g))
            self._window = min(self._window, window)
        if w.tenure:
            self._window = min(self._window, windows.block_for_tenure(s, w, g))
        # A group not yet measured gets a few tasks to try; a graph not yet measured, two a slot.
        typical = g.profile.typical
        self._unknown = max(typical, window // w.slots // 64) if typical else window // w.slots
        self._careful = bool(
            s.silent or g.repairs.pending or g.lending.imports or g.copies.spreading or g.barriers
        )
        self._unstoppable: list[int] = []

    def _has_room(self) -> bool:
        count = len(self.tasks)
        return count < self._always or (self._micros < self._window and count < self._most)

    def wants_seed(self) -> bool:
        unfilled = len(self.tasks) < min(self._empty_slots + self._ahead, self._cap)
        return self.seeds > 0 and (unfilled or self._has_room())

    def take_followers(self, followers: list[int]) -> None:
        followers.sort(reverse=True)
        g, me = self.g, self.w.id
        while followers and self._has_room():
            task = followers.pop()
            fresh = g.state[task] == WAITING and task not in self.tasks
            if fresh and not _unmet(g, task, me) and self._can_follow(task):
                self._grow(iter(()), [task])

    def take_ready(self, heap: list[int], most: int = 1 << 30) -> None:
        if self.g.barriers and heap:
            taken = len(self.tasks) - self._ahead
            most = min(most, merges.allowed(self.s, self.w, self.g, heap[0]) - taken)
            if self.seeds > 0:  # however many idle workers there are to share with
                self.seeds = max(self.seeds, merges.fewest(self.g, heap[0]) - taken)
        most -= self._grow(islice(self._pop_ready(heap), max(0, most)), [])
        if self.g.barriers and self.tasks and heap:
            self._take_more_merges(heap, most)

    def _take_more_merges(self, heap: list[int], most: int) -> None:
        """Merges share their reads only if they are assigned together, so give more at a time."""
        g, first = self.g, next(iter(self.tasks))
        if barriers := g.barriers_read_by(first):
            directory = g.barriers[barriers[0]].directory
            assert directory is not None
            room = tuning.MERGE_MEMORY_SHARE * self.w.memory_limit
            fitting = int(room * directory.merges / max(1, sum(directory.sizes)))
            most = min(most, fitting - len(self.tasks) + self._ahead)
            splits = g.input_start[barriers[0] + 1] - g.input_start[barriers[0]]
            usual, self._window = self._window, tuning.MERGE_MICROS_PER_SPLIT * splits
            self._grow(islice(self._pop_ready(heap), max(0, most)), [])
            self._window = usual

    def take_roots(self, stealing: bool) -> None:
        g, w = self.g, self.w
        fitting = int(tuning.BLOCK_MEMORY_SHARE * w.memory_limit) // max(1, g.profile.root_bytes)
        most = max(2 * w.slots, fitting)
        if load := g.loads.get(w.id):  # earlier blocks' roots, if no readers came with them
            most = min(most, 2 * most - load.runs + load.ahead * tuning.FAMILY // 2)
            self.s.pool.held_back |= most <= 0
        self.seeds = min(self.seeds, most, splits.allowed(self.s, w, g, bool(self._extra)))
        if tuning.FAMILY * len(g.profile.estimates) <= len(g.state):
            # Its kinds are few, and will soon be measured. Until then a root may be a load, though
            # the others were constants, and what is loaded stays where it is.
            trial = windows.window(self.s, w) // w.slots // tuning.UNMEASURED_ROOTS
            self._unknown = max(self._unknown, trial)
        while self.wants_seed() and (offered := stretches.next_roots(self.s, self.w, g, stealing)):
            roots: Iterator[int] = map(g.roots.__getitem__, offered)
            if g.any_flags & SIDE_EFFECTS:
                roots = takewhile(lambda root: not self._is_over_cap(root), roots)
            count = self._grow(roots, [])
            stretches.took(g, self.w.id, count)
            g.queues.rooted_at = self.s.now
            if count < len(offered):
                break
        if g.barriers and stretches.has_piled_up(self.s, w, g):
            stretches.give_up(g, w.id)

    def _pop_ready(self, heap: list[int]) -> Iterator[int]:
        s, g, tasks, careful = self.s, self.g, self.tasks, self._careful
        state, flags, queues, spooled = g.state, g.flags, g.queues, g.spooled
        at_hand: set[int] = set()  # inputs that have been looked at, for a neighbour
        while heap and (task := heap[0]) < spooled:
            usable = state[task] == READY and task not in tasks
            if usable and (careful or flags[task]):
                inputs = g.inputs_of(task)
                is_new = g.lending.imports or not at_hand.issuperset(inputs)
                if (s.budget <= 0 and not self._prompt) or (is_new and self._must_wait(task)):
                    return
                if flags[task] and self._is_over_cap(task):
                    return
                if careful and is_new and not (usable := commands.has_sources(s, g, task)):
                    commands.recheck(s, g, task)
                    s.budget -= 1
                    at_hand.clear()
                else:
                    at_hand.update(inputs)
            heappop(heap)
            queues.count -= 1
            if usable:
                yield task

    def _grow(self, seeds: Iterator[int], followers: list[int]) -> int:
        """Add each seed, and then depth first the readers that it leaves waiting only for us.

        Returns how many seeds it took. This is the scheduler's hottest loop, so it is flat.
        """
        g, tasks, unmet, me = self.g, self.tasks, self._unmet, self.w.id
        readers, reader_start, state, missing = g.readers, g.reader_start, g.state, g.missing
        estimates, group, unknown = g.profile.estimates, g.group, self._unknown
        quick, fingerprint, flags, spooled = g.profile.quick, g.fingerprint, g.flags, g.spooled
        plain = quick and not (self._careful or g.attempts.needs_memory or g.needs)
        usual = not (g.repairs.pending or g.attempts.needs_memory or g.needs or g.tally.losses)
        starts = g.input_start
        always, most, window, hot = self._always, self._most, self._window, tuning.HOT_READERS
        count, ahead, micros, seeds_left = len(tasks), self._ahead, self._micros, self.seeds
        bulky, seed, wide = g.profile.bulky, len(g.state), g.wide
        horizon = -1  # the last reader, close by, of a large value that the block makes
        nearly_full = window - 2 * tuning.CHAIN_OVERRUN * max(estimates) if bulky else 0
        while True:
            room = (micros < window and count < most) or count < always
            if followers and (room or (followers[-1] <= horizon and self._overrun(count, micros))):
                task = followers.pop()
                ahead += 1
            elif seeds_left > 0 and (
                room
                or count < min(self._empty_slots + ahead, self._cap)
                or (
                    seed < horizon
                    and _lacks_a_root(g, seed, horizon)
                    and self._overrun(count, micros)
                )
            ):
                if (task := (seed := next(seeds, -1))) < 0:
                    break
                seeds_left -= 1
            else:
                break
            tasks[task] = cost = estimates[group[task]] or unknown
            micros += cost
            count += 1
            if wide and task in wide and self._is_full_with(task):
                always = most = 0
            start, end = reader_start[task], reader_start[task + 1]
            unusual = fingerprint[task] or flags[task]
            if end - start >= hot or (unusual and not commands.may_be_followed(g, task)):
                continue
            is_near_end = bulky and start < end and micros >= nearly_full
            if is_near_end and _is_worth_finishing(self.w, g, task, readers[end - 1]):
                horizon = max(horizon, readers[end - 1])
            while end > start:  # backwards, so that the lowest is taken first
                end -= 1
                reader = readers[end]
                # With quick tasks, it is not worth looking for inputs in earlier blocks.
                if not (left := unmet.get(reader)):
                    left = missing[reader]
                    if left > 1 and not quick:
                        left = _unmet(g, reader, me)
                if left > 1:
                    unmet[reader] = left - 1
                elif state[reader] == WAITING:
                    # If none of its inputs exists yet, all of them will be here.
                    is_local = usual and missing[reader] == starts[reader + 1] - starts[reader]
                    is_easy = (plain or is_local) and reader < spooled and not flags[reader]
                    if is_easy or self._can_follow(reader):
                        followers.append(reader)
        if followers and not quick:
            g.queues.following.setdefault(me, []).extend(followers)
        taken = self.seeds - seeds_left
        self._ahead, self._micros, self.seeds = ahead, micros, seeds_left
        return taken

    def _is_full_with(self, task: int) -> bool:
        """Count a wide task's inputs. They take time to send, however quick the task is."""
        self._inputs += self.g.input_start[task + 1] - self.g.input_start[task]
        if self._inputs >= tuning.BLOCK_INPUTS:
            self._always = self._most = self._cap = 0
        return self._inputs >= tuning.BLOCK_INPUTS

    def _overrun(self, count: int, micros: int) -> bool:
        """Make room for one more task past the window, if that may save storing a large value."""
        self._overruns += 1
        worthwhile = commands.has_units(self.g) and micros < tuning.CHAIN_MICROS
        return worthwhile and count < self._most and self._overruns <= tuning.CHAIN_OVERRUN

    def _can_follow(self, task: int) -> bool:
        s, g, limit = self.s, self.g, self.w.memory_limit
        if task >= g.spooled or g.flags[task] & AT_MOST_ONCE or task in g.attempts.needs_memory:
            return False
        if task in g.barriers or task in g.needs or self.w.environment not in g.queues.environments:
            return False
        if self._careful and (self._must_wait(task) or not commands.has_sources(s, g, task)):
            return False
        if not g.profile.quick:
            if g.profile.bulky and sum([g.size[x] for x in g.inputs_of(task)]) > limit:
                return False  # and once all its inputs exist, the error can give their true size
            # If part of its data is elsewhere, it comes here only if it would have anyway.
            me = self.w.id
            elsewhere = (g.holder[x] not in (me, NO_WORKER) for x in g.inputs_of(task))
            if (g.lending.imports or any(elsewhere)) and affinity.home(s, g, task, me) != me:
                return False
        return not (g.flags[task] & SIDE_EFFECTS and self._is_over_cap(task))

    def _is_over_cap(self, task: int) -> bool:
        if limits.is_unstoppable(self.g, task):
            if len(self._unstoppable) >= limits.unstoppable_allowed(self.s, self.g.user):
                self.s.counters["unstoppable tasks held back"] += 1
                self.s.pool.held_back = True
                return True
            self._unstoppable.append(task)
        return False

    def _must_wait(self, task: int) -> bool:
        """Holders of a large, hot value serve two newcomers each, so holders triple every round."""
        s, g = self.s, self.g
        for x in g.copies.spreading.intersection(g.inputs_of(task)) if g.copies.spreading else ():
            if not g.is_at(x, self.w.id):
                caches = g.copies.caches[x].items()
                pending = sum([not sure and s.responsive[worker] for worker, sure in caches])
                if 0 < 2 * len(s.sources(g, x)) <= pending:
                    s.counters["waits for a value to spread"] += 1
                    s.pool.held_back = True
                    return True
        return False

    def send(self) -> None:
        s, g, count = self.s, self.g, len(self.tasks)
        # A report that is held back delays releases, which matters if values are large.
        is_ending = s.pool.pace and len(g.state) - g.tally.done <= tuning.PROMPT_TASKS
        prompt = self._prompt or bool(is_ending)
        is_held = not (prompt or (g.profile.bulky and not s.pool.is_busy))
        hold = s.pool.window_micros / 2e6 * is_held
        if self._inputs >= tuning.BLOCK_INPUTS:  # or block after block would follow at once
            self.tasks[next(reversed(self.tasks))] += self._inputs
            self._micros += self._inputs
        slots = limits.allotment(s, self.w, g.user)
        unit = 0 if self._prompt else s.pool.unit_micros
        gap = 0.0 if prompt or not g.profile.bulky else windows.report_gap(s, self.w)
        terms = commands.Terms(max(hold, gap), slots, self._extra, prompt, unit, gap)
        commands.assign(s, self.w, g, self.tasks, terms)
        if g.profile.typical and count > self._ahead:
            g.profile.per_seed = self._micros // (count - self._ahead)
        g.queues.served.add(self.w.id)
        g.crew.members.add(self.w.id)
        g.queues.unstoppable.update((x, g.assignment[x]) for x in self._unstoppable)
        edges = count * len(g.inputs) // len(g.state)
        if g.wide:
            starts = g.input_start
            edges += sum([starts[x + 1] - starts[x] for x in g.wide.intersection(self.tasks)])
        s.budget -= 12 + count + edges // 16  # a message costs as much as twelve tasks
        fairness.charge(s, g, self._micros + tuning.MESSAGE_MICROS, bool(self._extra))
        seats.take(s, self.w, g)


def _is_worth_finishing(w: Worker, g: Graph, task: int, last_reader: int) -> bool:
    """Whether its value is large, and could be done with after a few more tasks."""
    size = g.profile.sizes[g.group[task]]
    roomy = max(size, g.profile.root_bytes) <= tuning.BLOCK_MEMORY_SHARE * w.memory_limit
    if not roomy and g.reader_count(task) > 1:
        return False  # several readers would each pin their other inputs
    large = not size or 4 * size >= max(g.profile.root_bytes, 4 * tuning.BULKY_BYTES)
    return large and last_reader - task <= tuning.CHAIN_OVERRUN


def _lacks_a_root(g: Graph, seed: int, horizon: int) -> bool:
    """Whether this seed is a root, and the next root comes before the horizon."""
    position = bisect_left(g.roots, seed)
    return (
        position + 1 < len(g.roots)
        and g.roots[position] == seed
        and g.roots[position + 1] < horizon
    )


def _unmet(g: Graph, task: int, worker: int) -> int:
    """How many of a task's inputs neither exist nor can be followed on this worker."""
    if g.missing[task] > 4 * tuning.HOT_READERS or task in g.wide:
        return g.missing[task]
    state, holder, count = g.state, g.holder, 0
    for x in g.inputs[g.input_start[task] : g.input_start[task + 1]]:
        if state[x] != DONE and not (holder[x] == worker and commands.may_be_followed(g, x)):
            count += 1
    return count


def note_followers(s: Cluster, g: Graph, finished: list[int]) -> None:
    """Find the readers of these tasks that now wait for one worker only, which may take them."""
    state, readers, reader_start = g.state, g.readers, g.reader_start
    waiting: dict[int, None] = {}
    for task in [task for task in finished if state[task] == DONE]:
        start, end = reader_start[task], reader_start[task + 1]
        if end - start < tuning.HOT_READERS:
            for reader in readers[start:end]:
                if state[reader] == WAITING and g.missing[reader] < tuning.HOT_READERS:
                    waiting[reader] = None
    for reader in waiting:
        if reader in g.wide:
            continue
        maker = NO_WORKER
        for x in g.inputs[g.input_start[reader] : g.input_start[reader + 1]]:
            if state[x] != DONE:
                if not AHEAD <= state[x] <= ASSIGNED or maker not in (NO_WORKER, g.holder[x]):
                    break
                maker = g.holder[x]
        else:
            if maker in s.accepting:
                g.queues.following.setdefault(maker, []).append(reader)
                s.touched[maker] = s.accepting[maker]
                s.runnable[g.id] = g


def fill(
    s: Cluster, w: Worker, g: Graph, seeds: int, most: int, stealing: bool, prompt: bool = False
) -> bool:
    """Give a worker a block, if the graph has anything for it."""
    if _is_in_vain(s, w, g, stealing):
        return False
    block, queues = Block(s, w, g, seeds, most, prompt), g.queues
    if (collector := g.user.share.collector) and cores.must_stand_back(s, g):
        s.pool.held_back = True
        if collector == g.id:
            _take_needy(block)
        if block.tasks:
            g.user.share.collector = 0
            block.send()
        return bool(block.tasks)
    if w.environment not in queues.environments:  # it is wanted only for its resources
        _take_needy(block)
        if block.tasks:
            block.send()
        return bool(block.tasks)
    if joins := queues.joins.pop(w.id, None):
        queues.count += len(joins)
        block.take_ready(joins)
        queues.count -= len(joins)
    if followers := queues.following.pop(w.id, None):
        block.take_followers(followers)
        if followers:
            queues.following.setdefault(w.id, []).extend(followers)
    if queues.needy:
        _take_needy(block)
    if queues.oversized:
        _take_oversized(block)
    own = queues.homes.pop(w.id, [])
    for heap in sorted([heap for heap in (own, queues.shared) if heap], key=lambda heap: heap[0]):
        block.take_ready(heap)
    if own:
        queues.homes[w.id] = own
    if stretches.roots_left(g):
        block.take_roots(stealing=False)
    if stealing and block.wants_seed() and len(block.tasks) < max(1, w.slots - block.load.runs):
        if stretches.roots_left(g):
            block.take_roots(stealing=True)
        if queues.homes and block.wants_seed() and len(block.tasks) < w.slots:
            _steal(block)
    if block.tasks:
        block.send()
    return bool(block.tasks)


def _is_in_vain(s: Cluster, w: Worker, g: Graph, stealing: bool) -> bool:
    """Whether all that the graph has is other workers', and this one will get none of that."""
    queues, me = g.queues, w.id
    if me in queues.homes or me in queues.following or me in queues.joins or queues.shared:
        return False
    if queues.needy or queues.oversized or queues.roots_taken < len(g.roots):
        return False
    if stealing and s.pool.vain_thefts.get(g.id, 0) < tuning.VAIN_THEFTS:
        return False
    s.pool.held_back |= stealing and bool(queues.homes)
    return not g.user.share.collector


def _take_needy(block: Block) -> None:
    s, w, g = block.s, block.w, block.g
    left = cores.spare(s, w, g) if w.resources else {}
    for index, heap in list(g.queues.needy.items()):
        need = g.submit.needs[index]
        while heap:
            task, before = heap[0], len(block.tasks)
            if g.state[task] != READY or task in block.tasks:
                heappop(heap)
                g.queues.count -= 1
                continue
            fits = g.attempts.needs_memory.get(task, 0) <= w.memory_limit
            fits = fits and w.environment in g.queues.environments_for(index)
            fits = fits and cores.fits(s, w, g, index, left)
            if fits and cores.allows(s, w, g, task, block.tasks):
                block.take_ready(only := [task])
                if not only:
                    heappop(heap)
            if len(block.tasks) == before:
                break
            resources.use(left, need)
            reserving.on_taken(s, g)
            g.queues.equipped.setdefault(w.id, set()).add(task)
        if not heap:
            del g.queues.needy[index]


def _take_oversized(block: Block) -> None:
    g = block.g
    for task in g.queues.oversized:
        if g.attempts.needs_memory[task] <= block.w.memory_limit or g.state[task] != READY:
            heap = [task]
            block.take_ready(heap)
            if not heap:
                g.queues.oversized.remove(task)
            return
    block.s.pool.held_back = True


def _steal(block: Block) -> None:
    """Take tasks that were waiting for another worker, if they would start sooner here."""
    s, w, g, homes = block.s, block.w, block.g, block.g.queues.homes
    for _ in range(min(len(homes), tuning.VICTIMS_TRIED)):
        victim = next(iter(homes))
        heap = homes.pop(victim)
        if victim != w.id and (count := moving.tasks_to_steal(s, w, g, victim, heap)):
            block.take_ready(heap, count)
        if heap:
            homes[victim] = heap
        if block.tasks:
            s.counters["thefts"] += 1
            return
    s.pool.held_back = True
    if s.pool.pace:
        s.pool.vain_thefts[g.id] = s.pool.vain_thefts.get(g.id, 0) + 1
