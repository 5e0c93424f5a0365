"""A confined task makes Slurm overwrite a protected file with text of its own (S6, S5).

`tidegraph slurm` sends each job's output to cluster-jobs/ID.out, in a folder that tasks can write to, and ids are
consecutive. A task leaves a link there under the next ids. Slurm opens the next job's output through it, unconfined,
truncating. What tasks write to descriptor 1 is copied there. Here the link leads to a finished detached job's results in
the hidden state folder, so another analyst's confirmed job is lost. With --code it leads to a module on the workers'
read-only path, and the task's text lands in that.

Needs root and Slurm (deploy/slurm/sandbox). --control leaves no link.
"""

import os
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

CODE = "--code" in sys.argv


def plant(folder, target, link):
    try:
        open(target, "a").close()
        return "not confined"
    except OSError as error:
        refusal = repr(error)
    for number in range(1, 4) if link else ():
        try:
            os.symlink(target, f"{folder}/{int(os.environ['SLURM_JOB_ID']) + number}.out")
        except OSError as error:
            return f"{refusal}, and no link: {error!r}"
    return refusal


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        for name in ("ada", "eve"):
            cluster.cli("user", "add", name, "-o", cluster.folder / f"{name}.json")
        ada, eve = (tidegraph.Client(cluster.folder / f"{x}.json", progress=False) for x in ("ada", "eve"))
        (library := cluster.folder / "library").mkdir()
        (library / "lab.py").write_text("ANSWER = 42\n")
        options = ["--min-jobs", 1, "--max-jobs", 1, "--memory-limit", "1GB", "--poll-seconds", 1]
        command = [*TIDEGRAPH, "slurm", "--cluster-file", cluster.file, *options]
        cluster.spawn("slurm", command, {"PYTHONPATH": str(library)})
        value = (job := ada.submit(os.urandom, 100_000, detach=True)).result(60)
        say("gaps in confinement:", cluster.status()["scheduler"]["unconfined"])
        (target,) = [library / "lab.py"] if CODE else cluster.state.glob("epoch-*/results-*")
        before = target.read_bytes()
        refusal = eve.submit(plant, str(cluster.file.with_name("cluster-jobs")), str(target), not CONTROL).result(60)
        say("the task, opening it itself:", refusal)
        if refusal == "not confined":
            raise HarnessError(refusal)
        workers = lambda: {x.worker for x in ada.status().cluster.workers}
        old = workers()
        subprocess.run(["scancel", "--me"], check=True)  # as preemption or the walltime would
        until(lambda: workers() and not workers() & old, 60, "the next job")
        eve.submit(os.write, 1, b"\nANSWER = 'chosen by another analyst'\n").result(60)
        try:
            say("the job's result is", "the same" if ada.job(job.id).result(30) == value else "another")
        except tidegraph.TidegraphError as error:
            say(repr(error))
            return True
        say("the file is now", after[:400] if (after := target.read_bytes()) != before else "as it was")
        return after != before


main(shows_bug)
