"""What jobs cost when they were last recorded. That decides their order and never a verdict.

A command has a line, as does each long test, with its peak of memory. The other tests of a file
share one, with their mean, since dozens of such batches run at once and do not peak together.
"""

from pathlib import Path
from typing import NamedTuple

RECORD = Path(".ci/costs.tsv")
_HEADING = "# seconds, processor seconds, MB, tests, name. Written by tests/runner."
_USUAL_CORES, _USUAL_MEGABYTES = 0.7, 600


class Cost(NamedTuple):
    seconds: float
    processor_seconds: float
    megabytes: float
    tests: int = 1

    @property
    def cores(self) -> float:
        return self.processor_seconds / max(self.seconds, 0.1)

    def plus(self, other: "Cost") -> "Cost":
        """That of one after the other."""
        seconds = self.seconds + other.seconds
        return Cost(
            seconds,
            self.processor_seconds + other.processor_seconds,
            (self.megabytes * self.seconds + other.megabytes * other.seconds) / (seconds or 1),
            self.tests + other.tests,
        )

    def part(self, share: float, tests: int) -> "Cost":
        return Cost(self.seconds * share, self.processor_seconds * share, self.megabytes, tests)


def unrecorded(seconds: float, tests: int = 1) -> Cost:
    return Cost(seconds * tests, seconds * tests * _USUAL_CORES, _USUAL_MEGABYTES, tests)


def read() -> dict[str, Cost]:
    rows = (line.split("\t") for line in RECORD.read_text().splitlines()[1:])
    return {name: Cost(*map(float, figures), int(tests)) for *figures, tests, name in rows}


def write(costs: dict[str, Cost], path: Path = RECORD) -> None:
    rows = ("{:.1f}\t{:.1f}\t{:.0f}\t{}\t{}".format(*costs[name], name) for name in sorted(costs))
    path.write_text("\n".join([_HEADING, *rows, ""]))
