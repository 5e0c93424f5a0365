"""Workers, users and clients."""

from dataclasses import dataclass, field
from typing import Final

from tidegraph.protocol.control import Peer, Running, Status
from tidegraph.protocol.jobs import GraphFailed

NEVER: Final = float("inf")


@dataclass
class Load:
    """Unfinished assignments: of a worker, or of one graph on one worker."""

    runs: int = 0
    ahead: int = 0  # those that still wait for another of them
    micros: int = 0  # their estimated duration

    def add(self, runs: int, ahead: int, micros: int) -> None:
        self.runs += runs
        self.ahead += ahead
        self.micros += micros


@dataclass(eq=False)
class Worker:
    """One incarnation. Safety writes it."""

    id: int
    peer: Peer
    slots: int
    memory_limit: int
    environment: int  # its place in ``Cluster.environments``
    heard: float  # its clock, at its last sign of life
    progress_at: float  # when it last finished a run, or was given one while it had none
    resources: dict[str, float] = field(default_factory=dict)
    status: Status = Status.ACTIVE
    grace: float = 0.0  # of a drain that was ordered
    needed: bool = False  # for its libraries, so a drain may wait: see ``placement.environments``
    noticed: bool = False  # a drain is waiting
    drain_ticket: int = 0  # packs up to this were written before its drain
    leaving_since: float = -NEVER
    linked: bool = True
    isolated: bool = False  # it is given nothing; see ``policy.health.isolating``
    blind_ticks: int = 0  # for so many more it is given nothing; see ``safety.blindness``
    blamed_at: float = NEVER  # when it was last found blind
    blind_to: int = 0  # the graph whose data it could not see
    silent_ticks: int = 0
    is_unread: bool = False  # since its last pong and the last tick; see ``Unread``
    has_answered: bool = False  # a ping, and so has offered whatever it brought back
    is_accounted: bool = False  # it was silent before a restart, and has yet to return
    peers_known: int = 0  # it has been told of every live worker up to this one
    load: Load = field(default_factory=Load)
    capped: "dict[User, None]" = field(default_factory=dict)  # who may not fill every slot
    finished: int = 0
    joined_at: float = -NEVER
    full_at: float = -NEVER  # when it last became so

    # As of its last answer to a ping.
    round_trip: float = 0.0
    lag: float = 0.0  # how late that answer was, if it was too late
    memory: int = 0
    spilled: int = 0
    disk: int = -1
    disk_lag: float = 0.0
    quick_disk: bool = False
    tenure: float = 0.0
    running: list[Running] = field(default_factory=list)
    gathering: list[int] = field(default_factory=list)  # graphs; see ``Pong``

    retraction: int = 0  # the ticket of an unanswered ``Retract``
    retracted_at: float = -NEVER  # when it answered the last one
    returned_at: float = -NEVER  # when it last handed tasks back


@dataclass
class Share:
    """A user's or a graph's place in a fair queue. Policy writes it: see ``fairness``."""

    clock: float = 0.0  # slot time received, over weight
    front: float = 0.0  # where the clock of its last-served member stood
    served_at: float = 0.0
    starved: bool = False  # it has long had no slot, so it goes out of turn
    allowance: int = 0  # for this much slot time
    unforeseen: float = 0.0  # of a graph: what it has used beyond its estimates
    # The rest is only for users.
    relieved_at: float = 0.0  # when it last did
    had_slot_at: float = NEVER  # or wanted none
    had_share_at: float = NEVER  # to within a machine, or wanted no more
    waiting: bool = False  # that was so long ago that a slot is being freed for it
    over_cap_ticks: int = 0
    newcomers: int = 0  # their young graphs that had work at the last tick
    collector: int = 0  # the graph that has the next slots under its cap; see ``sharing.cores``
    overrun: float = (
        0.0  # the part of its clock that is for runs that have outlasted their estimates
    )


@dataclass
class Stopping:
    """A graph whose cancelled runs may be going on. See ``safety.stopping``."""

    client: int  # which is waiting for those, unless it has gone
    since: float


@dataclass
class Finishing:
    """The cancelled runs that one worker may be leaving to finish. They are in no ``Load``."""

    ticket: int = 0  # of the latest order
    slots: int = 0  # at most, until that is answered


@dataclass(eq=False)
class User:
    name: str
    weight: float = 1.0
    analyst: bool = False  # has credentials of their own, so others may come
    slot_cap: int = 0  # 0 for none
    memory_cap: int = 0
    share: Share = field(default_factory=Share)
    runs: dict[int, int] = field(default_factory=dict)  # unfinished assignments, by worker
    allotted: dict[int, int] = field(default_factory=dict)  # where they may not fill every slot
    slots: int = 0  # that those could fill
    progress_at: float = 0.0  # when one of them last finished
    busy_micros: int = 0
    stopping: dict[int, Stopping] = field(default_factory=dict)  # by graph
    finishing: dict[tuple[int, int], Finishing] = field(default_factory=dict)  # by graph and worker

    def slots_on(self, w: Worker) -> int:
        return min(self.runs.get(w.id, 0), self.allotted.get(w.id, w.slots))


@dataclass
class Client:
    id: int
    user: User
    environment: dict[str, str] = field(default_factory=dict)
    last_graph: int = 0
    failures: dict[int, GraphFailed] = field(default_factory=dict)  # that it may not have heard of
