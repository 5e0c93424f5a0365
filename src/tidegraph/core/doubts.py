"""Remember the turns whose requests may yet arrive, where no fence can stop them.

A turn leaves a *doubt* if its graph failed, or one of its writers died or fell silent. A silent
writer may only be frozen, so it stays in the doubt until it returns, is known dead or is released.
A doubt with no such writer lasts while a request that has been sent can still be obeyed.

A later turn at the same targets is refused if nothing that it could do would stop a silent writer.
Otherwise it is told to be wary: see ``integrations.writers.remote.uploads``.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

from tidegraph.protocol.turns import (
    Caution,
    DoubtBegan,
    DoubtChanged,
    DoubtEnded,
    Exposure,
    Risk,
    TurnEntry,
    TurnNote,
    Writer,
)

STRAY_SECONDS: Final = 20 * 60.0
"""S3 refuses a request that was signed over 15 minutes ago."""


@dataclass
class _Doubt:
    turn: TurnEntry
    silent: dict[str, tuple[Writer, Risk]]
    quiet: float = 0.0  # seconds since it last had a writer who could send anything
    settling: float = 0.0  # seconds for which later turns still wait


class Doubts:
    def __init__(self, notes: list[TurnNote]) -> None:
        self._notes = notes
        self._doubts: dict[str, _Doubt] = {}  # by turn

    def restore(self, doubt: DoubtBegan) -> None:
        self._doubts[doubt.name] = _Doubt(doubt.turn, dict(doubt.silent))

    def begin(self, turn: TurnEntry) -> None:
        if turn.name not in self._doubts:
            self._doubts[turn.name] = _Doubt(turn, {})
            self._notes.append(DoubtBegan(turn.name, turn))
        self._doubts[turn.name].quiet = 0.0

    def add(self, turn: TurnEntry, writer: Writer, risk: Risk) -> None:
        self.begin(turn)
        silent = self._doubts[turn.name].silent
        if risk > silent.get(writer.name, (writer, Risk.NONE))[1]:
            silent[writer.name] = writer, risk
            self._notes.append(DoubtChanged(turn.name, dict(silent)))

    def clear(self, writer: str, settling: float = 0.0) -> None:
        """It sends nothing more. What it has just sent is given so many seconds to arrive."""
        for name, doubt in self._doubts.items():
            if writer in doubt.silent:
                if doubt.silent.pop(writer)[1] is Risk.CERTAIN:
                    doubt.settling = max(doubt.settling, settling)
                self._notes.append(DoubtChanged(name, dict(doubt.silent)))

    def tick(self, seconds: float) -> None:
        for name, doubt in list(self._doubts.items()):
            doubt.settling -= seconds
            doubt.quiet = 0.0 if doubt.silent else doubt.quiet + seconds
            if doubt.quiet > STRAY_SECONDS:
                del self._doubts[name]
                self._notes.append(DoubtEnded(name))

    def writers(self) -> Iterator[tuple[TurnEntry, Writer]]:
        for doubt in list(self._doubts.values()):
            yield from [(doubt.turn, writer) for writer, _ in doubt.silent.values()]

    def are_settling(self, exposure: Exposure) -> bool:
        return any(doubt.settling > 0 for doubt in self._about(exposure))

    def forbid(self, exposure: Exposure) -> bool:
        own = exposure.targets
        for doubt in self._about(exposure):
            # A request to make an object that is absent is stopped only by making that object.
            is_left_absent = own.covers(doubt.turn.targets) and not (
                doubt.turn.exposure.targets.boxes.keys() <= own.boxes.keys()
            )
            if any(risk is Risk.CERTAIN or is_left_absent for _, risk in doubt.silent.values()):
                return True
        return False

    def caution(self, exposure: Exposure) -> Caution:
        doubts = self._about(exposure)
        writers = {writer: None for doubt in doubts for writer, _ in doubt.silent.values()}
        return Caution(bool(doubts), tuple(writers))

    def _about(self, exposure: Exposure) -> list[_Doubt]:
        doubts = self._doubts.values() if exposure.targets else ()
        return [doubt for doubt in doubts if exposure.targets.meets(doubt.turn.targets)]
