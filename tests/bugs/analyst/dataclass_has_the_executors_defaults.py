"""A module's dataclass has the defaults of the executor's import, and not the script's.

Its field ``out`` defaults to this run's folder, whose name has the time. Tasks that call
``Config()`` save their results in other folders, one for each executor. With --scenario, the script
is run as ``SCENARIO=ssp585 python ...``, and in one task ``Config.scenario`` is "ssp585" and
``Config().scenario`` is "historical". In the control the script makes the object.
"""

import sys

from kit import CONTROL, main
from lab import Lab, unless_refused

HELPER = """
import dataclasses, datetime, os, pathlib

@dataclasses.dataclass
class Config:
    out: pathlib.Path = pathlib.Path("runs", datetime.datetime.now().isoformat())
    scenario: str = os.environ.get("SCENARIO", "historical")

def save(year, config=None):
    config = config or Config()
    config.out.mkdir(parents=True, exist_ok=True)
    (config.out / f"{year}.txt").write_text("done")
    return Config.scenario, config.scenario
"""
SCRIPT = """
import helper
got = dask.compute(*[dask.delayed(helper.save)(year, GIVEN) for year in range(3)])
print(got if "--scenario" in sys.argv else sorted(x.name for x in helper.Config().out.glob("*")))
"""


def story(project):
    project.env["SCENARIO"] = "ssp585"
    project.write("helper.py", HELPER)
    return project.run(
        SCRIPT.replace("GIVEN", "helper.Config()" if CONTROL else "None"), *sys.argv[1:]
    )


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)
