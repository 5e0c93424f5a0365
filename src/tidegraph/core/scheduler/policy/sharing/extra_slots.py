"""Extra slots, for users whom long runs keep from their share, when those may not be stopped.

Such a *guest* has the slot to themselves, beside the run that would otherwise have been killed, and
for as long as that lasts and they have work. The machine's processors are shared out by its kernel.
"""

from collections.abc import Container

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.parties import Load, User, Worker


def slots(s: Cluster, w: Worker, user: User) -> int:
    return len(s.pool.guests.get((w.id, user.name), ()))


def all_slots(s: Cluster, user: User) -> int:
    return sum([len(runs) for (_, name), runs in s.pool.guests.items() if name == user.name])


def crowding(s: Cluster, w: Worker) -> float:
    """The part that it has of the extra slots that it could bear. At 1 it takes no more."""
    if not _has_memory(w):
        return 1.0
    lent = sum([len(runs) for (worker, _), runs in s.pool.guests.items() if worker == w.id])
    return lent / max(tuning.FEWEST_GUESTS, w.slots)


def _has_memory(w: Worker) -> bool:
    return w.memory <= tuning.GUEST_MEMORY_SHARE * w.memory_limit


def has_room(s: Cluster, w: Worker, user: User) -> bool:
    """Only memory keeps a user from a first slot, or others' long runs could hold every one."""
    if user.share.waiting and not all_slots(s, user):
        return _has_memory(w)
    return crowding(s, w) < 1 and slots(s, w, user) < w.slots


def admit(s: Cluster, w: Worker, user: User, beside: int) -> None:
    s.counters["extra slots lent"] += 1
    s.pool.guests.setdefault((w.id, user.name), []).append(beside)


def send_away(s: Cluster, w: Worker, user: User, beside: int) -> None:
    runs = s.pool.guests[w.id, user.name]
    runs.remove(beside)
    if not runs:
        del s.pool.guests[w.id, user.name]


def hosts(s: Cluster) -> dict[int, User]:
    """The runs that have a guest beside them, and the latest guest of each."""
    return {run: s.users[name] for (_, name), runs in s.pool.guests.items() for run in runs}


def dismiss(s: Cluster, running: Container[int], wanting: Container[User]) -> None:
    """Once a tick, end the loans that have served their purpose."""
    s.pool.guests = {
        (worker, user): lasting
        for (worker, user), runs in s.pool.guests.items()
        if worker in s.accepting and s.users[user] in wanting
        if (lasting := [run for run in runs if run in running])
    }


def load(s: Cluster, w: Worker, user: User) -> Load:
    """What is ahead of a guest's next task: only their own."""
    total = Load()
    for g in s.awake.values():
        if g.user is user and (own := g.loads.get(w.id)):
            total.add(own.runs, own.ahead, own.micros)
    return total
