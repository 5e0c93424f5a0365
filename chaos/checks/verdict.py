"""What the checker found."""

import enum


class Promise(enum.Enum):
    RIGHT_ANSWER = "1. the serial answer, or an error naming the task"
    NO_BLAME = "2. a missing input is never a task's failure"
    STALENESS = "3. stale messages change nothing"
    NO_IDLING = "4a. 60 s after the last fault, no slot idles while a task waits"
    ENDS_IN_TIME = "4b. graphs end within 60 s plus their compute"
    REFUSAL = "5. submissions are refused while the scheduler is down"
    EFFECTS = "side effects: tokens grow, leases bind, at_most_once holds"
    ISOLATION = "a hostile or careless analyst reaches nobody else"
    SURVIVAL = "nothing is given up or fails without cause"
    REPLAY = "every log replays"
    NO_LEAKS = "nothing is left behind"


class Verdict:
    def __init__(self) -> None:
        self.violations: dict[Promise, list[str]] = {promise: [] for promise in Promise}
        self.evidence: dict[Promise, list[str]] = {promise: [] for promise in Promise}
        self.summary: list[str] = []

    def violated(self, promise: Promise, how: str) -> None:
        self.violations[promise].append(how)

    def tested(self, promise: Promise, count: float, what: str) -> None:
        """Say how much a pass rests on."""
        self.evidence[promise].append(f"{count:,.0f} {what}")

    @property
    def broken(self) -> set[Promise]:
        return {promise for promise, found in self.violations.items() if found}

    @property
    def passed(self) -> bool:
        return not self.broken

    def text(self, most: int | None) -> str:
        lines = list(self.summary)
        for promise, found in self.violations.items():
            lines.append(f"{f'BROKEN x{len(found)}' if found else 'ok':<10} {promise.value}")
            lines += [f"{'':<13}{'; '.join(self.evidence[promise])}"] * bool(self.evidence[promise])
            lines += [f"{'':<11}! {how}" for how in found[:most]]
        return "\n".join([*lines, "PASSED" if self.passed else "FAILED", ""])
