"""Policy's notes. They can be stale or wrong, and safety never reads them."""

from array import array
from bisect import bisect_left
from dataclasses import dataclass, field

from tidegraph.core.scheduler.model.parties import NEVER, Share, User, Worker
from tidegraph.protocol.control import Directory, Flow


@dataclass(eq=False)
class Profile:
    """What a graph's tasks have been like. See ``policy.placement.profile``."""

    # By group.
    estimates: list[int]  # 0 until measured
    longest: list[int]
    sizes: list[int]  # of the latest result
    returns: list[int]  # how many results have been seen, or -1 once one was ``None``
    typical: int = 0  # the latest estimate of any group
    root_bytes: int = 0  # the largest result of a root
    per_seed: int = 0  # the work that has lately followed from one ready task
    bulky: bool = False  # it has made a value that is costly to move
    quick: bool = False  # its tasks are best run wherever there is room


@dataclass(eq=False)
class Queues:
    """A graph's tasks that could be assigned. One that no longer could is skipped in its turn."""

    # Ready tasks, in heaps. See ``policy.placement.affinity``.
    homes: dict[int, list[int]] = field(default_factory=dict)  # by the worker with first refusal
    shared: list[int] = field(default_factory=list)
    oversized: list[int] = field(default_factory=list)  # too big for some workers
    needy: dict[int, list[int]] = field(default_factory=dict)  # by need; see ``sharing.resources``
    count: int = 0  # in all of those
    prompt_at: float = 0.0  # when to try again; see ``policy.assigning.prompting``
    needy_since: float = NEVER  # when it last had no needy task waiting, or one was assigned
    full_ticks: int = 0  # in which every worker that suits some task was full
    equipped: dict[int, set[int]] = field(default_factory=dict)  # needy tasks given to each worker
    following: dict[int, list[int]] = field(default_factory=dict)  # wait only for that worker
    joins: dict[int, list[int]] = field(default_factory=dict)  # in its home too, and to go first
    unstoppable: dict[int, int] = field(default_factory=dict)  # assignments; see ``limits``
    served: set[int] = field(default_factory=set)  # workers that have been given some
    deserted: set[int] = field(default_factory=set)  # silent workers whose runs were taken back
    emptied: set[int] = field(default_factory=set)  # isolated workers whose values were given up
    environments: tuple[int, ...] = ()  # of the workers that may run them, once it has chosen
    unsuited_ticks: int = 0
    is_inherited: bool = False  # from a release that pooled its workers' lists of libraries
    resumed: int = 0  # the latest of its suspensions after which it has been seen to run
    split_ticks: int = 0  # in which a task could run only in another
    versions: dict[str, str] | None = None  # of every library that those have
    # The same for each need of resources, by its index. See ``policy.placement.environments``.
    versions_for: dict[int, dict[str, str]] = field(default_factory=dict)
    apart: dict[int, tuple[int, ...]] = field(default_factory=dict)  # only where they differ

    # By barrier: see ``policy.placement.merges``.
    spreads: dict[int, tuple[Directory, list[int], float]] = field(default_factory=dict)
    retained: dict[int, None] = field(default_factory=dict)  # barriers; see ``placement.retention``

    # Roots, by their positions in ``Graph.roots``. See ``policy.placement.stretches``.
    stretches: dict[int, range] = field(default_factory=dict)  # by worker
    dealt: int = 0  # none from here on is in a stretch, or has been assigned
    roots_taken: int = 0
    rooted_at: float = 0.0  # when some were last assigned
    loaded: dict[int, int] = field(default_factory=dict)  # how many of those went to each worker
    most_held: int = 0  # bytes, whenever roots were wanted
    oldest_active: int = 0
    roots_allowed: int = 0  # however far behind the oldest active task is
    weigh_lead_at: float = 0.0

    def environments_for(self, need: int) -> tuple[int, ...]:
        return self.apart.get(need, self.environments)

    def set_aside(self, stretch: range) -> None:
        """List it under a number that is no worker's."""
        if stretch:
            self.stretches[-stretch.stop] = stretch

    def take_out(self, position: int) -> None:
        """This root is not to be dealt."""
        self.roots_taken += 1
        self.set_aside(range(self.dealt, position + 1))
        self.dealt = max(self.dealt, position + 1)
        owner = next(x for x, stretch in self.stretches.items() if position in stretch)
        stretch = self.stretches.pop(owner)
        self.set_aside(range(stretch.start, position))
        self.set_aside(range(position + 1, stretch.stop))


@dataclass(eq=False)
class Crew:
    """The workers that have a part of a graph. See ``policy.assigning.crews``."""

    members: set[int] = field(default_factory=set)
    share: float = -1.0  # of the cluster; negative until that has been worked out
    seconds_left: float = 0.0  # of slot time
    # See ``policy.placement.splits``.
    slack: int = 1  # a worker's part of its splits is this many times as large as usual
    refused_at: float = NEVER  # when an idle one was first refused more
    is_uneven: bool = False  # that is over


@dataclass(eq=False)
class Seat:
    """A graph's place on a worker. See ``policy.assigning.seats``."""

    slots: int
    taken_at: float
    micros: int  # of its runs there, then
    is_wanted: bool = False  # it has kept somebody out
    left_at: float = NEVER  # when its last run there ended, once somebody has wanted the slots


@dataclass(eq=False)
class Room:
    """What a graph needs of the workers' memory and disks. See ``policy.capacity.room``."""

    peak: int = 0  # bytes, as last forecast
    forecast_at: float = -NEVER
    measured: int = 0  # groups, then
    unforeseeable: bool = False  # it has had to make way, so it goes on only by itself
    admitted: bool = False
    changed_at: float = -NEVER  # when it last began or ceased to wait


@dataclass(eq=False)
class Cut:
    """Values from which all that a graph had yet to do could be made, when the cut was taken."""

    number: int
    tasks: "array[int]"
    bytes: int  # with their backups
    work: int  # that the graph had done
    stored: bool  # it was sent to storage, and not to other workers
    spares: int  # the backups that each value should have otherwise
    turn: int  # which chose the buddies for those
    kept: bool = True  # in workers' memory; a cut that is on storage need not be
    safe: bool = False  # every value has a confirmed backup, or is on storage
    left_out: int = 0  # of its work, what remaking the values that it lacks would repeat


@dataclass(eq=False)
class Cuts:
    """See ``policy.copies.cuts``, and from ``history`` on ``policy.copies.generations``."""

    held: list[Cut] = field(default_factory=list)  # oldest first
    taken: int = 0
    turn: int = 0  # how many of those were mostly new values, which go to the next buddies
    taken_at: float = 0.0
    look_at: float = NEVER
    spent: int = 0
    too_costly: bool = False  # the last one considered cost more than all the work could pay for
    losses: int = 0  # ``Tally.losses`` when the newest was taken
    destroyers: int = 0  # and likewise ``Attempts.destroyers``
    frontier: int = 0  # the values that unfinished tasks read, at the last look
    mended: int = 0  # and when their backups were last replaced
    lineage: "array[float]" = field(default_factory=lambda: array("f"))  # columns, if it is bulky
    made_at: "array[float]" = field(default_factory=lambda: array("f"))
    summaries: dict[int, int] = field(default_factory=dict)  # sizes; see ``copies.summaries``
    summary_bytes: int = 0
    tripled: set[int] = field(default_factory=set)  # copied again while a worker was silent
    spread: tuple[int, ...] = ()  # how things stood when its copies were last seen to be apart
    # ``Cluster.roster`` when it was last looked at, unless that is due again.
    tended_at: int = -1  # by ``policy.chores``
    handed_at: int = -1  # by ``policy.copies.draining``

    history: int = -1  # microseconds to replay it from the last insured generation, once complete
    depth: int = 0  # generations up to and including it
    insured: list[int] = field(default_factory=list)  # the outputs that are pinned
    fallbacks: list[int] = field(default_factory=list)  # the nearest earlier insured graphs
    storing: list[int] = field(default_factory=list)  # outputs kept while storage takes them
    store_at: float = NEVER
    store_again_at: float = 0.0  # after storage has refused them, unless it is retired
    publish_at: float = 0.0  # when what storage lacks of its datasets may next be saved
    stored: bool = False  # its outputs were sent to storage, and no later round has replaced them
    looping: bool = False
    guarding: bool = False  # see ``policy.copies.early_copies``
    guarded: dict[int, int] = field(default_factory=dict)  # the bytes of each, once it is made
    guarded_bytes: int = 0
    uncopied: set[int] = field(default_factory=set)  # those of them that may have one copy
    unguarded: bool = False  # some shared value has been left out
    superseded: bool = False  # and it has packs, which go once it is retired


@dataclass(eq=False)
class Reach:
    """How a worker's links to its peers have been doing. See ``policy.health.links``."""

    outward: float = 0.0  # the share of its recent tries that failed
    inward: float = 0.0  # and of the tries to reach it
    bad: bool = False
    doubted: bool = False  # a fetch to or from it has failed since its last round
    tried_at: float = -NEVER
    excused_until: float = -NEVER  # tries that its stall or full link failed are still reported

    @property
    def failing(self) -> float:
        return max(self.outward, self.inward)


@dataclass(eq=False)
class Slowness:
    """Of a machine's link. See ``policy.health.speeds``."""

    rate: float  # bytes a second
    since: float
    seen_at: float


@dataclass(eq=False)
class Control:
    """The latest machine that was sent ballast to compare with. See ``policy.health.speeds``."""

    host: str = ""
    at: float = -NEVER
    has_trickled: bool = False
    follows_a_trickle: bool = False


Line = tuple[str, bool]
"""A user's name, and which of their two lines of graphs. See ``policy.sharing.lines``."""
Place = tuple[Line, int, bool, float, int, int]
"""A graph's line, its rank there, and last its id."""


@dataclass(eq=False)
class Pool:
    """The workers as policy sees them. See ``policy.assigning.balance``."""

    idle: dict[int, Worker] = field(default_factory=dict)
    roomy: dict[int, Worker] = field(default_factory=dict)
    loaded: dict[int, Worker] = field(default_factory=dict)
    unserved: dict[int, Worker] = field(default_factory=dict)  # touched, and yet to have a turn
    vacating: dict[int, float] = field(default_factory=dict)  # a slot is being freed, until then
    lent: dict[int, tuple[User, float]] = field(default_factory=dict)  # for whom, and until when
    # By worker and user: the runs beside which they have extra slots. See ``sharing.extra_slots``.
    guests: dict[tuple[int, str], list[int]] = field(default_factory=dict)
    seats: dict[int, dict[int, Seat]] = field(default_factory=dict)  # by worker and graph
    has_seats: bool = True  # and lines: not while a log from before those is replayed
    reserved: dict[int, tuple[int, int]] = field(default_factory=dict)  # for a graph's need
    blockers: dict[int, set[int]] = field(default_factory=dict)  # runs older than each of those
    overload: int | None = None  # bytes beyond half of all memory, when second copies were given up
    copy_at: float = NEVER  # when those are to be tried again, whatever the load
    copied_at: float = -NEVER
    copy_pause: float = 0.0
    environments: list[int] = field(default_factory=list)  # of the workers that accept work
    rings: dict[tuple[int, ...], list[int]] = field(default_factory=dict)  # see ``affinity.ring``
    members: list[Worker] = field(default_factory=list)  # those that accept work, in that order
    equipped: list[Worker] = field(default_factory=list)  # those of them that have resources
    having: dict[str, dict[int, Worker]] = field(default_factory=dict)  # those, by resource
    widened: set[int] = field(default_factory=set)  # may have a task of several ``cores``
    suited: dict[object, list[int]] = field(default_factory=dict)  # see ``pinning.environments``
    # By an environment that that made: the one it came from, and amounts that its workers have.
    kinds: dict[int, tuple[int, dict[str, float]]] = field(default_factory=dict)
    positions: dict[int, int] = field(default_factory=dict)  # of each in that list
    sorted_at: float = 0.0  # when the idle ones were put in order of their last refusal
    roster: int = -1  # ``Cluster.roster`` when these were made
    window_micros: int = 0
    runs_per_slot: int = 0
    unit_micros: int = 0
    is_busy: bool = False  # reports come so fast that they are worth holding back
    is_behind: bool = False  # workers idle for want of their turns, so sharing work out is in vain
    pace: float = 0.0  # seconds between steps, if it has been decided that they can wait
    sized_at: float = 0.0  # when those were set; see ``policy.placement.windows``
    finished: int = 0  # ``Cluster.finished`` then
    prompted: int = 0  # how many workers have been tried in turn; see ``assigning.prompting``
    bearable_lag: float = 0.0  # a worker that answers later than this is given no tasks
    reach: dict[int, Reach] = field(default_factory=dict)  # by worker
    rounds: int = 0  # of trying links
    flows: dict[int, tuple[float, Flow]] = field(default_factory=dict)  # by worker, until stale
    flows_at: float = 0.0  # when to weigh those again; see ``policy.health.speeds``
    # By machine: when to judge it, and when it last seemed slow.
    accused: dict[str, tuple[float, float]] = field(default_factory=dict)
    slow: dict[str, Slowness] = field(default_factory=dict)
    peak_rates: dict[str, float] = field(default_factory=dict)  # that each has received, fading
    control: Control = field(default_factory=Control)
    ballast_at: dict[str, float] = field(default_factory=dict)
    pausing: set[int] = field(default_factory=set)  # workers; see ``policy.health.lateness``
    paused: dict[int, int] = field(default_factory=dict)  # ticks for which that is remembered
    jammed_until: float = 0.0  # fetches have been trickling all over; see ``policy.health.speeds``
    unsteady: set[int] = field(default_factory=set)
    unreported: dict[int, int] = field(default_factory=dict)  # by worker; see ``windows.observe``
    slow_disks: dict[int, float] = field(default_factory=dict)  # by worker: until when
    # Workers isolated as slow or unsteady, and the runs that they had finished at the last look.
    emptying: dict[int, int] = field(default_factory=dict)
    fetched_bytes: float = 0.0  # lately, between machines; see ``policy.placement.moving``
    fetched_micros: float = 0.0
    booked_until: dict[int, float] = field(default_factory=dict)  # each holder's link, by thefts
    longest_booking: dict[int, float] = field(default_factory=dict)  # of one theft, on each
    shared_at: float = -NEVER  # when graphs' shares were worked out; see ``policy.assigning.crews``
    lineup: dict[int, None] = field(default_factory=dict)  # graphs, as they were ranked then
    lines: dict[Line, list[Place]] = field(default_factory=dict)
    in_line: dict[int, Place] = field(default_factory=dict)  # the same, by graph
    widening: int = 0  # doublings of the graphs that are offered
    widened_at: float = -NEVER  # or since then, when a task was last assigned
    largest: list[int] = field(default_factory=list)  # a few of them, by the work that is left
    lumpy_until: float = 0.0  # for so long, the slots that users hold count before their clocks
    idle_since: float = 0.0  # every step since then has left some worker idle
    balance_at: float = NEVER
    room_at: float = 0.0  # when to look at that again; see ``policy.capacity.room``
    speculate_at: float = 0.0
    # By worker, a number for its machine. 0 if it is not accepting, as in the last place.
    hosts: "array[int]" = field(default_factory=lambda: array("i", [0]))
    merging: dict[int, int] = field(default_factory=dict)  # see ``policy.placement.merges``
    queued: dict[int, None] = field(default_factory=dict)  # graphs; see ``capacity.load_control``
    # By the graph that began it: those of a round, and those that it replaces. See ``generations``.
    store_rounds: dict[int, tuple[list[int], list[int]]] = field(default_factory=dict)
    suspects: set[int] = field(default_factory=set)  # silent for so long that we do without them
    false_alarms: dict[int, list[float]] = field(default_factory=dict)  # when each came back
    # Graphs that have values on draining workers. See ``policy.copies.draining``.
    exposed: dict[int, None] = field(default_factory=dict)  # newly
    handing: dict[int, None] = field(default_factory=dict)  # and are yet to be looked at
    has_purged: bool = False  # in this round; see ``policy.copies.refuge``
    has_evicted: bool = False
    restoring: dict[int, int] = field(default_factory=dict)  # bytes, by worker, since the last tick
    chores: dict[int, None] = field(default_factory=dict)  # graphs; see ``policy.chores``
    ticks: int = 0
    tended_at: int = -1  # ``Cluster.roster`` when the dormant graphs last had their chores
    held_back: bool = False  # in this step, a worker was refused a task that it may get later
    vain_thefts: dict[int, int] = field(default_factory=dict)  # in this step, by graph
    full_ticks: int = 0
    vain_endings: int = 0  # of graphs that held nothing, since every worker became full
    share: Share = field(default_factory=Share)  # the front of the users' queue
    relief: int = 0  # slot time that may yet be given out of turn

    def leave_line(self, graph: int) -> None:
        if place := self.in_line.pop(graph, None):
            line = self.lines[place[0]]
            del line[bisect_left(line, place)]
            if not line:
                del self.lines[place[0]]
