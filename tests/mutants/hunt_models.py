"""Show that the model checker catches every bug in ``bugs.toml`` that names a model.

That the model passes without the bug is for `make model-check` to show.
"""

import argparse
import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from seeding import PACKAGE, Bug, NoVerdictError, catalogue, output_of

COMPLAINT_WIDTH = 100

_EXPLORE = """
import sys
from tidegraph.sim import explore

assert explore.__file__.startswith(sys.argv[1]), "the installed package was imported instead"
result = explore.explore(explore.MODELS[sys.argv[2]])
if result.complaint:
    print(f"{result.states:>10,}  {result.complaint}")
"""


def catch(bug: Bug) -> str:
    """How many states it took, and the complaint. Empty if there was none."""
    with tempfile.TemporaryDirectory(prefix="tidegraph-mutants-") as folder:
        bug.plant(PACKAGE, Path(folder))
        return output_of(Path(folder), "-c", _EXPLORE, folder, bug.model)


def hunt(bug: Bug) -> tuple[bool, str]:
    """Whether it was caught, and with which complaint or else why not."""
    try:
        found = catch(bug)
    except NoVerdictError as error:
        return False, str(error)
    return bool(found), found.rstrip()[:COMPLAINT_WIDTH] or f"NOT CAUGHT: {bug.story}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to seed; by default, all")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    bugs = [bug for bug in catalogue() if bug.model and bug.name in (arguments.names or [bug.name])]
    if unknown := set(arguments.names) - {bug.name for bug in bugs}:
        parser.error(f"no such bugs with models: {sorted(unknown)}")
    caught = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for bug, (found, verdict) in zip(bugs, pool.map(hunt, bugs), strict=True):
            caught += found
            print(f"{bug.name:<38}{bug.model:<22}{verdict}", flush=True)
    print(f"{caught} of {len(bugs)} caught")
    return int(caught < len(bugs))


if __name__ == "__main__":
    sys.exit(main())
