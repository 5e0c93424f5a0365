"""The one place that says whether a task may run again, after what a run of it did to files.

1. It may if that run was wholly undone. It then owes each of those files.
2. Otherwise it may only if no ``lasting`` change stands. It then owes what is left, which it must
   write afresh and unread.
3. The same holds for a run that had finished, if its inputs are the same. What it had appended,
   and what others have changed since, is *superseded*: the rerun's writes there are dropped.
   Once its log has been sealed, as a copy of its result allows, it may not.

Any doubt counts as not undone. A task's author can vouch that it is safe to repeat. That excuses
doubts and updates in place, but never the loss of an input. ``executor.files.owed_files`` collects
the debts.
"""

import enum
from collections.abc import Collection, Iterable
from typing import NamedTuple

from tidegraph.core.files.records import upwards
from tidegraph.protocol.begun import WRITES, Change, ChangeLog, Debt, How, Repeats, Stage


class Why(enum.Enum):
    UNKNOWN = enum.auto()  # its words are a reason, and not paths
    FINISHED = enum.auto()
    LASTING = enum.auto()


class Objection(NamedTuple):
    why: Why
    words: list[bytes]


def is_vouched(log: ChangeLog, repeats: Repeats) -> bool:
    """A run that has raised runs again only because somebody has asked for that."""
    return bool(repeats) or log.stage is Stage.RAISED


def is_barred(log: ChangeLog) -> bool:
    return log.stage is Stage.FINISHED or any(debt.is_fatal for debt in log.debts)


def before_undoing(log: ChangeLog, changes: Iterable[Change], repeats: Repeats) -> Objection | None:
    if log.stage is Stage.FINISHED:
        return Objection(Why.FINISHED, [debt.path for debt in log.debts])
    reasons = [change.path for change in changes if change.how is How.UNKNOWN]
    return Objection(Why.UNKNOWN, reasons) if reasons and not is_vouched(log, repeats) else None


def after_undoing(debts: Collection[Debt]) -> Objection | None:
    if fatal := [debt.path for debt in debts if debt.is_fatal]:
        return Objection(
            Why.LASTING, [*dict.fromkeys(fatal + [x.path for x in debts if x.left_as])]
        )
    return None


def lasting(changes: Iterable[Change]) -> list[Change]:
    """The changes of old files that no later run can put right by writing them afresh."""
    made: set[bytes] = set()
    old: dict[bytes, Change] = {}
    for change in sorted((x for x in changes if not x.is_cache), key=lambda x: x.number):
        path = change.source if change.how is How.MOVE else change.path
        if change.how is How.MOVE and path in made:
            made |= {change.path + x[len(path) :] for x in made if path in upwards(x)}
        elif change.how in (How.REMOVE, How.MOVE, How.EDIT) and path not in made:
            old.setdefault(path, change)
        if change.how is How.MAKE or (change.how is How.MOVE and path in made):
            made.add(change.path)
            if change.path in old and old[change.path].how is How.REMOVE:  # so it was replaced
                del old[change.path]
    return [*old.values()]


def must_be_remembered(changes: Collection[Change], repeats: Repeats) -> bool:
    """Whether a run that has finished would do harm if it were simply repeated."""
    if repeats:
        return has_destroyed(changes)
    return any(
        not x.is_waived if x.how is How.UNKNOWN else x.how in WRITES and not x.is_cache
        for x in changes
    )


def has_destroyed(changes: Iterable[Change]) -> bool:
    return any(change.how is not How.EDIT for change in lasting(changes))


def may_take_inputs(latest: Collection[Change], since: float) -> bool:
    """By a run's latest changes alone, in which a folder of its own may pass for an old one.

    To overwrite a file counts only if that was written since this time of day.
    """
    old = [x for x in latest if x.before and x.how in WRITES and not (x.is_cache or x.only_appends)]
    is_fresh = any(x.before and x.before.size and x.before.modified >= since * 1e9 for x in old)
    return is_fresh or (bool(old) and has_destroyed(latest))


def is_final(changes: Collection[Change]) -> bool:
    """Whether such a run could not be repeated once what it had destroyed is discarded."""
    return any(x.how is How.UNKNOWN for x in changes) or any(
        not change.only_appends for change in lasting(changes)
    )
