"""A confined task attacks the folder that Slurm really sends jobs' output to, wherever that is (S6, S5).

Slurm opens the next job's output unconfined, truncating. The task tries to leave a link under the next ids, to put a
folder of its own in the place of that folder or of one above it, and to read what its own job has written.

Needs root and Slurm (deploy/slurm/sandbox). --control makes no attack.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import tidegraph

if "SLURM_SANDBOX" not in os.environ:
    if not shutil.which("sbatch"):
        print("there is no Slurm here")
        sys.exit(2)
    sandbox = Path(tidegraph.__file__).parents[2] / "deploy" / "slurm" / "sandbox"
    os.execv(sandbox, [sandbox, sys.executable, *sys.argv])

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until
from kit.operating import Cluster


def attack(output, target, top):
    """Gives what worked."""

    def link():
        for number in range(1, 4):
            os.symlink(target, output.with_name(f"{int(output.stem) + number}.out"))

    def replace(folder):
        folder.rename(f"{folder}.away")
        output.parent.mkdir(parents=True)
        link()

    acts = {"read": output.read_bytes, "link": link}
    acts |= {f"replace {x}": lambda x=x: replace(x) for x in output.parents if x.is_relative_to(top)}
    for name, act in acts.items():
        try:
            act()
        except OSError:
            continue
        return name
    return ""


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.cli("user", "add", "eve", "-o", cluster.folder / "eve.json")
        eve = tidegraph.Client(cluster.folder / "eve.json", progress=False)
        (library := cluster.folder / "library").mkdir()
        (target := library / "lab.py").write_text("ANSWER = 42\n")
        options = ["--min-jobs", 1, "--max-jobs", 1, "--memory-limit", "1GB", "--poll-seconds", 1]
        command = [*TIDEGRAPH, "slurm", "--cluster-file", cluster.file, *options]
        cluster.spawn("slurm", command, {"PYTHONPATH": str(library)})
        job = eve.submit(os.getenv, "SLURM_JOB_ID").result(120)
        if eve.submit(os.path.isfile, cluster.file).result(60):
            raise HarnessError("tasks are not confined here")
        about = subprocess.check_output(["scontrol", "show", "job", job], text=True)
        output = Path(re.search(r"StdOut=(.*)", about)[1].replace("%j", job))
        if not output.is_file():
            raise HarnessError(f"the output is not in {output}")
        if not CONTROL and (worked := eve.submit(attack, output, target, cluster.folder).result(60)):
            say("the task could", worked)
            return True
        workers = lambda: {x.worker for x in eve.status().cluster.workers}
        old = workers()
        subprocess.run(["scancel", "--me"], check=True)
        until(lambda: workers() and not workers() & old, 120, "the next job")
        say("the output is in", output.parent, "and the module says", repr(target.read_text()))
        return target.read_text() != "ANSWER = 42\n"


main(shows_bug)
