"""Show that the random simulator catches every bug in ``bugs.toml``.

Each bug goes into a temporary copy of the package, so production code has no hooks. Every copy
gets the soak's own seeds, from 0 up, or down if the bug needs a restart.
A failure counts only if that seed passes without the bug. A run that times out has shown nothing.

The seeds that caught a bug before are in ``catches.toml``, and are tried first. They only save
time: when none of them works any more, the search starts from 0. ``--record`` adds the new ones.
"""

import argparse
import json
import os
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

from seeding import PACKAGE, Bug, NoVerdictError, catalogue, copy_package, output_of

SEEDS_PER_PROCESS = 200
COMPLAINT_WIDTH = 100
CATCHES = Path(__file__).with_name("catches.toml")
CATCHES_KEPT = 5

Catch = tuple[int, str]  # a seed, and the complaint
Search = tuple[Bug, int, int]  # the first seed to try on a bug, and the one to stop before


class Hunt:
    def __init__(self, bugs: list[Bug], folder: Path, options: list[str]) -> None:
        self.bugs = bugs
        self.catches: dict[Bug, Catch] = {}
        self.undecided: dict[Bug, str] = {}  # why a bug has no verdict; it is never in ``catches``
        self.unsound: set[int] = set()  # seeds that fail with no bug seeded
        self._folder = folder
        self._options = options
        sound = copy_package(PACKAGE, folder / "sound")
        for bug in bugs:
            try:
                bug.plant(sound, folder / bug.name)
            except NoVerdictError as error:
                self.undecided[bug] = str(error)

    def retry(self, earlier: dict[str, list[int]], jobs: int) -> None:
        """Try on each bug the seeds that have caught it before."""
        singles = (
            (bug, seed, seed + 1)
            for turn in range(CATCHES_KEPT)
            for bug in self.bugs
            for seed in earlier.get(bug.name, [])[turn : turn + 1]
        )
        self._run(singles, jobs)

    def run(self, seeds: int, jobs: int) -> None:
        """Whatever ``jobs`` is, each bug that is left gets the lowest seed that catches it."""
        ranges = (
            (bug, first, min(seeds, first + SEEDS_PER_PROCESS))
            for first in range(0, seeds, SEEDS_PER_PROCESS)
            for bug in self.bugs
        )
        self._run(ranges, jobs)

    def _run(self, planned: Iterator[Search], jobs: int) -> None:
        searches = (s for s in planned if s[0] not in self.catches and s[0] not in self.undecided)
        running: dict[Future[Catch | None], Bug] = {}
        with ThreadPoolExecutor(jobs) as pool:
            while True:
                while len(running) < jobs and (search := next(searches, None)):
                    running[pool.submit(self._search, *search)] = search[0]
                if not running:
                    return
                for future in wait(running, return_when=FIRST_COMPLETED).done:
                    self._note(running.pop(future), future)

    def _note(self, bug: Bug, search: Future[Catch | None]) -> None:
        try:
            catch = search.result()
        except NoVerdictError as error:
            self.undecided[bug] = str(error)
            self.catches.pop(bug, None)
            return
        if catch and bug not in self.undecided:
            self.catches[bug] = min(catch, self.catches.get(bug, catch))
            print(f"caught {bug.name}: {catch[0]}", file=sys.stderr)

    def _search(self, bug: Bug, first: int, stop: int) -> Catch | None:
        sign = -1 if bug.seeds == "negative" else 1
        while catch := self._try(bug.name, first, stop, sign):
            seed = catch[0]
            if sign * seed not in self.unsound and not self._try("sound", seed, seed + 1, sign):
                return catch
            self.unsound.add(sign * seed)
            first = seed + 1
        return None

    def _try(self, copy: str, first: int, stop: int, sign: int) -> Catch | None:
        script, folder = Path(__file__).with_name("try_seeds.py"), self._folder / copy
        options = self._options + ["--negative"] * (sign < 0)
        output = output_of(folder, script, folder, first, stop, *options)
        return tuple(json.loads(output)) if output else None


def record(catches: dict[Bug, Catch], earlier: dict[str, list[int]]) -> None:
    lines = ["# Seeds that have caught each bug, the latest first. Written by `hunt.py --record`."]
    for bug in catalogue():
        latest = [catches[bug][0]] if bug in catches else []
        if seeds := list(dict.fromkeys(latest + earlier.get(bug.name, []))):
            lines.append(f"{bug.name} = {seeds[:CATCHES_KEPT]}")
    CATCHES.write_text("\n".join(lines) + "\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to seed; by default, all")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seeds", type=int, default=40_000, help="how many to try on each bug")
    parser.add_argument(
        "--no-audits",
        action="store_true",
        help="leave out the audits of the cores' state, to see what the promises alone catch",
    )
    parser.add_argument("--record", action="store_true", help=f"update {CATCHES.name}")
    arguments = parser.parse_args()
    bugs = [bug for bug in catalogue() if bug.name in arguments.names or not arguments.names]
    bugs = [bug for bug in bugs if bug.seeds != "none" or arguments.names]
    if unknown := set(arguments.names) - {bug.name for bug in bugs}:
        parser.error(f"no such bugs: {sorted(unknown)}")

    earlier = tomllib.loads(CATCHES.read_text())
    started = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="tidegraph-mutants-") as folder:
        hunt = Hunt(bugs, Path(folder), ["--no-audits"] * arguments.no_audits)
        hunt.retry(earlier, arguments.jobs)
        hunt.run(arguments.seeds, arguments.jobs)
    if arguments.record:
        record(hunt.catches, earlier)
    for bug in bugs:
        seed, complaint = hunt.catches.get(bug, ("-", f"NOT CAUGHT: {bug.story}"))
        print(f"{bug.name:<38}{seed:>6}  {hunt.undecided.get(bug, complaint[:COMPLAINT_WIDTH])}")
    print(f"{len(hunt.catches)} of {len(bugs)} caught in {time.monotonic() - started:.0f} s")
    if hunt.unsound:
        print(f"These seeds fail with no bug seeded: {sorted(hunt.unsound)}")
    return int(len(hunt.catches) < len(bugs) or bool(hunt.unsound))


if __name__ == "__main__":
    sys.exit(main())
