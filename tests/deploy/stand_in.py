"""Slurm's and PBS's commands, as ``stand_in.py FOLDER COMMAND ...``. Jobs run here, at once.

A job is ``ID.sh``, with its command's arguments in ``ID.words`` and its process in ``ID.pid``.
"""

import itertools
import os
import signal
import subprocess
import sys
from pathlib import Path


def living(folder):
    for file in sorted(folder.glob("*.pid")):
        try:
            if Path(f"/proc/{file.read_text()}/stat").read_text().rpartition(") ")[2][0] != "Z":
                yield file.stem, int(file.read_text())
        except (OSError, ValueError):
            pass


def start(folder, words, output):
    job = str(100 + len(list(folder.glob("*.sh"))))
    (folder / f"{job}.sh").write_text(sys.stdin.read())
    (folder / f"{job}.words").write_text("\n".join(words))
    own = {"SLURM_JOB_ID": job, "PBS_JOBID": f"{job}.head.lab", "PBS_O_WORKDIR": os.getcwd()}
    with open(output.replace("%j", job), "w") as file:
        process = subprocess.Popen(
            ["bash", folder / f"{job}.sh"],
            env=os.environ | own | {"TIDEGRAPH_MACHINE": f"node-{job}"},
            stdin=subprocess.DEVNULL,
            stdout=file,
            stderr=file,
            start_new_session=True,
        )
    (folder / f"{job}.pid").write_text(str(process.pid))
    return job


def main(folder, command, *words):
    folder = Path(folder)
    if {"nowhere", "--partition=nowhere"} & set(words):
        sys.exit(f"{command}: unknown queue nowhere")
    if command == "srun":
        program = [*itertools.dropwhile(lambda x: x.startswith("--"), words)]
        os.execv(program[0], program)
    if command == "sbatch" and "--test-only" not in words:
        print(start(folder, words, next(x[9:] for x in words if x.startswith("--output="))))
    if command == "qsub":
        print(start(folder, words, words[words.index("-o") + 1] + "%j.head.OU") + ".head")
    for job, pid in living(folder):
        is_named = job in words or f"{job}.head" in words
        if command == "squeue":
            print(job, "RUNNING", "1:00", "29:00")
        elif command == "qselect":
            print(f"{job}.head")
        elif command == "qstat" and is_named:
            print(f"Job Id: {job}.head\n    resources_used.walltime = 00:01:00\n    job_state = R")
            print("    Resource_List.walltime = 00:30:00\n")
        elif command in ("scancel", "qsig", "qdel") and (is_named or "--me" in words):
            os.killpg(pid, signal.SIGTERM)


if __name__ == "__main__":
    main(*sys.argv[1:])
