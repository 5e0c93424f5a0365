"""What is explored: one small graph, a few workers with a slot each, and a budget of faults."""

import enum
from dataclasses import dataclass
from typing import Final


class Fault(enum.IntEnum):
    DEATH = enum.auto()  # a worker's process is killed
    SILENCE = enum.auto()  # a worker is cut off from the scheduler, perhaps past its lease
    SEGFAULT = enum.auto()  # an executor dies in a run
    REFUSAL = enum.auto()  # a living peer fails a fetch, directly and through the relay
    PAUSE = enum.auto()  # seconds pass, so timers fire and workers forget their old reports
    JOIN = enum.auto()  # one more worker comes
    CRASH = enum.auto()  # the scheduler restarts, without any of its last steps that need no sync


@dataclass(frozen=True)
class Model:
    graph: str  # in the notation of ``sim.scenario.graphs``
    faults: tuple[Fault, ...]  # any of these may happen, in any order and at any moment
    workers: int = 2
    slice_size: int = 3000  # 1 lets messages in between the steps of a repair
    detached: bool = False
    reduced: bool = True  # skip orders of events that cannot differ in effect


# Placement is the production policy's, so the order of a graph's tasks decides who runs what.
NEAR: Final = """
    x = random()
    saved = write(x)
    y = f(x)
"""
FAR: Final = """
    x = random()
    y = f(x)
    saved = write(x)
"""
AFTER: Final = """
    x = random()
    saved = write(x)
    y = f(x, saved)
"""
CHAIN: Final = """
    x = random()
    saved = f(x)  write
    y = f(saved)
"""
FORK: Final = """
    saved = random()  write
    y = f(saved)
    z = f(saved)
"""
ONCE: Final = """
    x = random()
    sent = f(x)  at_most_once
    y = f(x)
"""
ALL: Final = """
    x = random()
    sent = f()  at_most_once
    y = f(x, sent)
    saved = write(x)
"""

DEATH, SILENCE, SEGFAULT, REFUSAL, PAUSE, JOIN, CRASH = Fault

# Seconds each, for the tests.
SMALL: Final = {
    "far-death": Model(FAR, (DEATH,), workers=3, slice_size=1),
    "near-crash": Model(NEAR, (CRASH,)),
    "once-crash": Model(ONCE, (CRASH,), detached=True),
    "once-silence": Model(ONCE, (SILENCE, SEGFAULT)),
    "after-crash-death": Model(AFTER, (CRASH, DEATH)),
}
# Up to a few minutes each.
MEDIUM: Final = {
    "near-crash-crash": Model(NEAR, (CRASH, CRASH)),
    "after-crash-silence": Model(AFTER, (CRASH, SILENCE)),
    "chain-crash-silence": Model(CHAIN, (CRASH, SILENCE)),
    "once-crash-death": Model(ONCE, (CRASH, DEATH)),
    "near-crash-death": Model(NEAR, (CRASH, DEATH), detached=True),
    "near-crash-pause": Model(NEAR, (CRASH, PAUSE)),
    "fork-crash-refusals": Model(FORK, (CRASH, REFUSAL, REFUSAL, REFUSAL)),
    "far-crash-join": Model(FAR, (CRASH, JOIN), workers=1),
}
# Up to a quarter of an hour and several gigabytes each.
LARGE: Final = {
    "all-crash-death": Model(ALL, (CRASH, DEATH), workers=3),
    "all-crash-silence": Model(ALL, (CRASH, SILENCE)),
    "all-crash-death-sliced": Model(ALL, (CRASH, DEATH), slice_size=1),
    "all-death-death": Model(ALL, (DEATH, DEATH), workers=3, slice_size=1),
    "all-silence-death": Model(ALL, (SILENCE, DEATH), workers=3),
    "far-crash-death": Model(FAR, (CRASH, DEATH), workers=3),
    "after-crash-crash-death": Model(AFTER, (CRASH, CRASH, DEATH)),
    "once-crash-crash": Model(ONCE, (CRASH, CRASH)),
    "once-crash-silence": Model(ONCE, (CRASH, SILENCE)),
    "near-crash-pause-death": Model(NEAR, (CRASH, PAUSE, DEATH)),
}
GROUPS: Final = {"small": SMALL, "medium": MEDIUM, "large": LARGE}
MODELS: Final = SMALL | MEDIUM | LARGE
