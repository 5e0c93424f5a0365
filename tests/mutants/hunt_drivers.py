"""Show that the tests catch every bug in ``driver_bugs.toml``.

The simulator runs only the cores. Each of these bugs goes into a temporary copy of the package, on
which pytest then runs. A failure counts only if that test passes without the bug. A test that runs
out of time has shown nothing.
"""

import argparse
import os
import re
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from seeding import (
    PACKAGE,
    Bug,
    NoVerdictError,
    copy_package,
    crashed,
    driver_catalogue,
    run_python,
)

VIRTUAL_CLUSTER = "tests/drivers/test_seeded_cluster.py"
TEST_SECONDS = 60


def first_failure(tests: str, copy: Path) -> str | None:
    """The id of the first of these tests to fail when ``tidegraph`` is imported from ``copy``."""
    options = ["-xq", "--tb=no", "-pno:cacheprovider"]
    # Where CI is set, pytest explains a failed comparison in full: minutes, for a few megabytes.
    options += ["--assert=plain"]
    # This method ends the process. The other raises inside the test, which passes for a failure.
    options += [f"--timeout={TEST_SECONDS}", "--timeout-method=thread"]
    with tempfile.TemporaryDirectory(dir=copy.parent, ignore_cleanup_errors=True) as scratch:
        ran = run_python(copy, "-m", "pytest", *options, f"--basetemp={scratch}", tests)
    if ran.returncode == 0:
        return None
    if "+ Timeout +" in ran.stdout:
        raise NoVerdictError(f"TIMED OUT: {copy.name}, in {tests}")
    failed = re.search(r"^FAILED (.+?)( - .*)?$", ran.stdout, re.MULTILINE)
    if failed and ran.returncode == 1:
        return failed[1]
    raise crashed(copy, ran)


def hunt(bug: Bug, folder: Path) -> tuple[bool, str]:
    """Whether it was caught, and by which test or else why not."""
    try:
        bug.plant(folder / "sound" / "tidegraph", folder / bug.name)
        test = first_failure(bug.tests or VIRTUAL_CLUSTER, folder / bug.name)
        if test is None:
            return False, f"NOT CAUGHT: {bug.story}"
        if first_failure(test, folder / "sound"):
            return False, f"FAILS WITH NO BUG SEEDED: {test}"
    except NoVerdictError as error:
        return False, str(error)
    return True, test.partition("::")[2]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to seed; by default, all")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    bugs = [bug for bug in driver_catalogue() if bug.name in arguments.names or not arguments.names]
    if unknown := set(arguments.names) - {bug.name for bug in bugs}:
        parser.error(f"no such bugs: {sorted(unknown)}")

    started, total = time.monotonic(), 0
    with (
        tempfile.TemporaryDirectory(prefix="tidegraph-mutants-") as folder,
        ThreadPoolExecutor(arguments.jobs) as pool,
    ):
        copy_package(PACKAGE, Path(folder, "sound"))
        outcomes = pool.map(lambda bug: hunt(bug, Path(folder)), bugs)
        for bug, (caught, outcome) in zip(bugs, outcomes, strict=True):
            total += caught
            print(f"{bug.name:<38}{outcome}", flush=True)
    print(f"{total} of {len(bugs)} caught in {time.monotonic() - started:.0f} s")
    return int(total < len(bugs))


if __name__ == "__main__":
    sys.exit(main())
