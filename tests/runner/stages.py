"""Everything that a change must pass."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Tests:
    """A stage of pytest's tests. ``plugin.stage_of`` puts each test in one."""

    unrecorded_seconds: float  # what a test is taken to last until it has been recorded
    options: tuple[str, ...] = ()
    variables: dict[str, str] = field(default_factory=dict)
    fills_slack: bool = False  # it reads no clock, so it runs only when nothing else wants to


@dataclass(frozen=True)
class Command:
    """A stage that is one shell command."""

    line: str
    own_cores: int = 0
    needs_packages: bool = False
    own_disk: bool = False  # it runs last, beside only the ``QUIET`` jobs


QUIET = (
    "lint",
    *(f"tests/{x}/" for x in ("sim", "scenarios", "graph", "rewrites", "values", "fuzz")),
)
"""How the names begin of jobs that write next to nothing."""

PACKAGES = "packages"
STAGES: dict[str, Tests | Command] = {
    PACKAGES: Command("bash .ci/packages"),
    "lint": Command("make lint"),
    "quick": Tests(2),
    "slow": Tests(12, ("--timeout=900",)),
    "bugs": Tests(12),
    "fuzz": Tests(60, ("--timeout=700",), {"FUZZ_EXAMPLES": "100", "FUZZ_SEED": "0"}),
    "dask": Command("make test-dask ARGS=--quick"),
    "dask-versions": Command("bash .ci/dask-versions"),
    "oldest": Command("make test-oldest JOBS=4"),
    "smoke": Command("make smoke"),
    "soak": Tests(200, fills_slack=True),
    "core-mutants": Command("make core-mutants CORES=8"),
    "driver-mutants": Command("make driver-mutants CORES=4", needs_packages=True),
    "docs": Command("make docs"),
    "demo": Command("make demo"),
    "chaos": Command(
        "make chaos ARGS='--seconds 90 --faults 28 --restarts 3 --clients 3 --workers 6'",
        own_cores=6,
        needs_packages=True,
        own_disk=True,  # slots idle while the scheduler waits for a sync, and may for only 2 s
    ),
}
