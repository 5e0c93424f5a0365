"""Run Dask's own tests of collections on its local schedulers and on Tidegraph, and compare.

    python -m tests.compat.dask_suites [--quick] [--jobs N]

It fails if a test passes locally but not on Tidegraph, unless ``known_failures`` predicts just
that failure. It also fails if a prediction does not come true.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

import dask

from tests.compat import known_failures
from tests.compat.last_words import CRASHED

_FRAMES = ("shuffle", "multi", "groupby", "rolling")  # the modules that move rows about
WHOLE = ["dask.array.tests", "dask.bag.tests", *(f"dask.dataframe.tests.test_{n}" for n in _FRAMES)]
QUICK = [
    *(f"dask.array.tests.test_{name}" for name in ("array_core", "map_blocks", "ufunc", "xarray")),
    "dask.bag.tests",
]


class Outcome(NamedTuple):
    kind: str  # passed, failure, error or skipped
    message: str = ""


def run(modules: list[str], jobs: int, *options: str) -> dict[str, Outcome]:
    """Each case's outcome, by names such as ``bag::test_fold[1]``."""
    threads = dict.fromkeys(["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"], "1")
    root = Path(__file__).parents[2]  # this checkout, even if another one is installed
    inherited = filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep))
    paths = os.pathsep.join(map(os.path.abspath, [root / "src", root, *inherited]))
    environment = os.environ | threads | {"PYTHONPATH": paths}
    with tempfile.TemporaryDirectory() as folder:  # away from this project's pytest settings
        command = [sys.executable, "-m", "pytest", f"-n{jobs}", "--timeout=600", *options]
        command += ["-qq", "--tb=no", "-rN", "--disable-warnings", "-p", "no:cacheprovider"]
        command += [f"--rootdir={Path(dask.__file__).parent}"]  # or the report omits modules' names
        command += ["-p", "no:faulthandler", "-p", "tests.compat.last_words"]
        command += ["-m", "not network"]  # with s3fs installed, one would dial a public bucket
        command += ["--junitxml=report.xml", "--pyargs", *modules]
        if subprocess.run(command, cwd=folder, env=environment).returncode > 1:
            sys.exit("pytest could not run the suites")
        cases = list(ElementTree.parse(Path(folder, "report.xml")).iter("testcase"))
    outcomes = {}
    for case in cases:
        module = case.attrib["classname"].partition("test_")[2]
        ends = [Outcome(end.tag, _message(end)) for end in case if "system" not in end.tag]
        outcomes[f"{module}::{case.attrib['name']}"] = ends[0] if ends else Outcome("passed")
    return outcomes


def _message(end: ElementTree.Element) -> str:
    """The summary, except of a crash, whose stacks are all there is to go on."""
    text = end.text or ""
    return text if CRASHED in text else end.get("message", "")


def compare(local: dict[str, Outcome], ours: dict[str, Outcome]) -> list[str]:
    """Print the counts, and return what is wrong."""
    known = {entry.test: entry for entry in known_failures.KNOWN}
    expected = [case for case, outcome in local.items() if outcome.kind == "passed"]
    problems = [] if expected else ["nothing passed locally"]
    explained: Counter[str] = Counter()
    passed = 0
    for case in expected:
        outcome = ours.get(case, Outcome("not run"))
        entry = known.get(case.partition("[")[0])
        if outcome.kind == "passed":
            passed += 1
        elif outcome.kind == "failure" and entry and entry.error in outcome.message:
            explained[entry.test] += 1
        else:
            message = outcome.message if CRASHED in outcome.message else outcome.message[:300]
            problems.append(f"{case}: {outcome.kind}: {message}")
    for test in sorted(known.keys() & {case.partition("[")[0] for case in expected}):
        if explained[test] != known[test].cases:
            problems.append(f"{test}: {explained[test]} known failures, not {known[test].cases}")

    print(f"{len(expected)} of {len(local)} tests pass on Dask's local schedulers. Of those,")
    print(f"{passed:6} pass on Tidegraph")
    for entries, words in [
        (known_failures.IMPOSSIBLE, "cannot pass in other processes"),
        (known_failures.DELIBERATE, "differ on purpose"),
    ]:
        print(f"{sum(explained[entry.test] for entry in entries):6} {words}")
    return problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--quick", action="store_true", help="only the core modules and bags")
    parser.add_argument("--cones", action="store_true", help="make cones of the smallest graphs")
    parser.add_argument("--jobs", type=int, default=min(6, os.cpu_count() or 1))
    options = parser.parse_args()
    modules = QUICK if options.quick else WHOLE
    local = run(modules, options.jobs)
    cones = ["-p", "tests.compat.every_cone"] * options.cones
    ours = run(modules, options.jobs, "-p", "tests.compat.reroute", *cones)
    sys.exit("\n".join(compare(local, ours)) or None)


if __name__ == "__main__":
    main()
