"""What the modelled drivers of both cores share: batching, the timer, and checks on each step.

Stimuli reach the core through a generator, which therefore runs between one ``apply`` and the
next. That is where the state is compared before and after a stale message.
"""

import io
import pickle
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.eventlog import flat_pickle
from tidegraph.protocol.scheduler_io import WakeAt
from tidegraph.sim.model import moves
from tidegraph.sim.model.environment import Environment
from tidegraph.sim.model.timeline import NEVER, Process, Violation, check

_TWIN_STEPS: Final = 12


def _snapshot(state: object) -> bytes:
    file = io.BytesIO()
    flat_pickle.dump(state, file)
    return file.getvalue()


class Driver(Process, ABC):
    kind: str  # of core, for the report
    core: Any
    barrier: tuple[Any, ...] = ()  # empty stimuli that make the core apply what it has batched

    def __init__(self, world: Environment, name: str, clock_offset: float) -> None:
        super().__init__(world.timeline, name)
        self.world = world
        self.wake_at = NEVER
        self._offset = clock_offset
        self._clock = -NEVER
        self._inbox: list[Any] = []
        self._stepping = False
        self._unaudited = 0
        self._twin: Any = None
        self._twin_steps = 0

    def clock(self) -> float:
        self._clock = max(self._clock, self.timeline.now + self._offset)
        return self._clock

    def post(self, stimulus: object) -> None:
        self._inbox.append(stimulus)
        self._step_soon()

    @abstractmethod
    def is_stale(self, stimulus: Any) -> bool:
        """Judged from what this driver has seen, and never from the core's state."""

    @abstractmethod
    def note(self, stimulus: Any) -> None:
        """The core has just applied this, and it was not stale."""

    @abstractmethod
    def forge(self) -> Any:
        """A stimulus that might be stale by now, or None."""

    @abstractmethod
    def echo(self, stimulus: Any) -> Any:
        """Something stale that is as like this current stimulus as it can be, or None."""

    def pad(self, stimulus: Any) -> Any:
        """This current stimulus, with stale rows among its own if it has any."""
        return stimulus

    @abstractmethod
    def perform(self, instructions: list[Any]) -> None: ...

    @abstractmethod
    def audit(self) -> None: ...

    def owed(self, stimulus: Any) -> tuple[str, ...]:
        """The core's fields that may change because even a stale message must be answered."""
        return ()

    def set_timer(self, wake: WakeAt) -> None:
        self.wake_at = wake.time
        self.after(max(0.0, wake.time - self.clock()), self._ring, wake.time)

    def _ring(self, time: float) -> None:
        if time == self.wake_at:
            self.wake_at = NEVER
            self._clock = max(self._clock, time)  # whatever the rounding, a timer is never early
            self._step_soon()

    def _step_soon(self) -> None:
        if not self._stepping:
            self._stepping = True
            self.after(self.world.turn(), self._step)

    def _step(self) -> None:
        world, now = self.world, self.clock()
        conditions = world.conditions
        stimuli, self._inbox, self._stepping = self._inbox, [], False
        forged, chance = None, world.rng.random()
        if chance < conditions.forgery_rate:
            forged = self.forge()
            if forged is not None and self.is_stale(forged):
                stimuli.insert(0, forged)
        elif 1 - chance < conditions.snapshot_rate and self._twin is None:
            self._twin = flat_pickle.load(io.BytesIO(_snapshot(self.core)), trusted=True)
            self._twin_steps = _TWIN_STEPS
            world.tally["snapshots restored"] += 1

        if world.observer is not None:
            world.observer.heard(self, stimuli)
        given: list[Any] = []
        instructions = self.core.step(now, self._screen(stimuli, forged, given))
        if world.observer is not None:
            world.observer.decided(self, instructions)
        if self._twin is not None:
            self._step_twin(now, given, instructions)
        self.perform(instructions)

        world.steps += 1
        self._unaudited += 1
        if self._unaudited >= conditions.audit_stride and self.alive:
            self._unaudited = 0
            world.audits += 1
            self.audit()

    def _screen(self, stimuli: list[Any], forged: object, given: list[Any]) -> Iterator[Any]:
        """``given`` is for the twin, which gets no padding and must decide the same."""
        world = self.world
        for stimulus in stimuli:
            if self.is_stale(stimulus):
                counts = world.injected if stimulus is forged else world.natural
                yield from self._offer_stale(stimulus, counts, given)
                continue
            doubled = self._deserves_echo(stimulus)
            if doubled and (echo := self.echo(stimulus)) is not None and self.is_stale(echo):
                yield from self._offer_stale(echo, world.injected, given)
            given.append(stimulus)
            yield self.pad(stimulus) if doubled or self._twin is not None else stimulus
            self.note(stimulus)
            if doubled and self.is_stale(stimulus):
                yield from self._offer_stale(stimulus, world.injected, given)

    def _deserves_echo(self, stimulus: Any) -> bool:
        """The chance falls as a type recurs, so that the rare types get as many as the common."""
        world, key = self.world, (self.kind, _type_of(stimulus))
        if not world.conditions.echo_rate:
            return False
        world.heard[key] += 1
        return world.heard[key] * world.rng.random() < world.conditions.echo_rate

    def _offer_stale(self, stimulus: Any, counts: Counter[str], given: list[Any]) -> Iterator[Any]:
        given += *self.barrier, stimulus, *self.barrier
        yield from self.barrier
        before = self._image(stimulus)
        yield stimulus
        yield from self.barrier
        if self._image(stimulus) != before:
            raise Violation(f"a stale message changed {self.name}: {stimulus}")
        counts[f"{self.kind}: {_type_of(stimulus).__name__}"] += 1

    def _image(self, stimulus: object) -> bytes:
        state = dict(vars(self.core))
        for name in ("counters", *self.owed(stimulus)):
            del state[name]
        try:
            return pickle.dumps(state, pickle.HIGHEST_PROTOCOL)
        except RecursionError:
            return _snapshot(state)  # slower, but it copes with a worker's long chains of runs

    def _step_twin(self, now: float, stimuli: list[Any], instructions: list[Any]) -> None:
        with moves.uncounted():
            theirs = self._twin.step(now, stimuli)
        check(theirs == instructions, "a snapshot decided otherwise:", self.name, theirs)
        self._twin_steps -= 1
        if not self._twin_steps:
            self._twin = None


def _type_of(stimulus: Any) -> type:
    return type(stimulus.messages[0] if hasattr(stimulus, "messages") else stimulus)
