"""Run the scripts in ``cases.toml``, each of which shows a bug on the real programs.

A script exits 1 while its bug shows, 0 if the system behaves, and 2 if it could not tell. With
``--control`` it leaves the trigger out. Choose one bug with ``-k J1-``.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
import tempfile
import tomllib
from pathlib import Path

import psutil
import pytest

from tests.bugs.marks import BugShows, open_bug
from tests.support import forks
from tests.support.namespaces import own_network

HERE = Path(__file__).parent
BUGS = tomllib.loads((HERE / "cases.toml").read_text())
PATH = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"], "/usr/sbin"])
MOST_LOGS, LOG_LINES = 12, 40
BY_HAND = pytest.mark.skipif(not os.environ.get("BY_HAND"), reason="run by hand: set BY_HAND=1")


def succeeds(*command):
    found = shutil.which(command[0], path=PATH)
    return found and not subprocess.run([found, *command[1:]], capture_output=True).returncode


def may_unshare(flag):
    return succeeds("unshare", flag, *["--map-root-user"] * bool(os.geteuid()), "true")


def has_early_python():
    probe = "import sys; sys.exit(not (3, 11) <= sys.version_info < (3, 11, 5))"
    pythons = sys.executable, "/usr/bin/python3", "/usr/bin/python3.11"
    return sys.version_info < (3, 12) and any(succeeds(name, "-c", probe) for name in pythons)


def is_for_anybody():
    paths = [str(HERE.parents[1] / "src"), sysconfig.get_path("purelib")]
    probe = f"import sys; sys.path += {paths}; import tidegraph.cli, msgspec"
    nobody = "--reuid=65534", "--regid=65534", "--clear-groups"
    return succeeds("setpriv", *nobody, "/usr/bin/python3", "-c", probe)


# What some scripts need, how to tell that it is there, and how those scripts' names begin.
NEEDS = [
    ("pint", lambda: succeeds(sys.executable, "-c", "import pint"), ("pint_",)),
    (
        "root and a loop device",
        lambda: not os.geteuid() and may_unshare("--mount") and succeeds("losetup", "--find"),
        ("power_cut_", "failing_state_disk_"),
    ),
    (
        "a mount namespace",
        lambda: may_unshare("--mount"),
        (
            "full_disk_",
            "full_spill_disk_",
            "hung_spill_disk_",
            "restart_on_full_spool_",
            "second_copies_",
            "short_spill_",
            "slow_spill_",
            "small_loop_rewrites_",
            "ended_graphs_",
            "hung_home_",
            "append_that_fills_",
            "overwrite_empties_",
            "former_state_",
            "confined_task_finds_",
        ),
    ),
    ("Zarr 2", lambda: succeeds(sys.executable, "-c", "import zarr.hierarchy"), ("zarr_2_",)),
    ("mkfs.xfs", lambda: succeeds("mkfs.xfs", "-V"), ("power_cut_in_an_append_",)),
    ("root and Slurm", lambda: not os.geteuid() and shutil.which("sbatch"), ("slurm_output_",)),
    (
        "a network namespace",
        lambda: may_unshare("--net") and succeeds("ip", "-V"),
        (
            "relative_zarr_source_",
            "relative_sources_",
        ),
    ),
    (
        "root, and a Python of this version that another user can run",
        lambda: not os.geteuid() and is_for_anybody(),
        ("revoke_as_root_", "task_still_runs_unconfined_"),
    ),
    (
        "root and a mount namespace",
        lambda: not os.geteuid() and may_unshare("--mount"),
        (
            "one_upload_",
            "submit_confirms_",
            "small_storage_",
            "cancel_and_revoke_",
            "interrupted_start_",
            "storage_mounted_",
            "storage_away_for_",
            "mirror_mounted_",
            "hung_mirror_",
            "failed_mount_",
            "state_disk_mounted_",
            "cluster_file_mounted_",
            "second_mount_",
            "results_are_not_offered_",
            "results_stay_in_",
            "results_wait_behind_",
            "scratch_volume_",
            "stalled_mirror_passes_",
            "old_state_without_its_",
            "unsaved_values_are_",
            "full_state_disk_makes_",
            "lost_list_is_",
            "small_results_fill_",
            "spool_on_the_",
            "event_logs_fill_",
            "deleted_files_are_",
            "drained_values_are_",
        ),
    ),
    (
        "FUSE",
        lambda: os.access("/dev/fuse", os.R_OK | os.W_OK),
        (
            "hung_mirror_",
            "stalled_mirror_passes_",
            "hung_spill_disk_",
            "hung_home_",
            "short_spill_",
            "slow_spill_",
            "failed_mount_",
        ),
    ),
    (
        "a C compiler",
        lambda: succeeds("cc", "--version"),
        (
            "read_error_at_restart_",
            "spool_read_error_",
            "results_stay_in_a_mirror_",
            "failing_state_disk_then_unreadable_",
            "refused_submission_runs_on_slow_",
        ),
    ),
    ("16 GB of free memory", lambda: psutil.virtual_memory().available > 16e9, ("huge_value_",)),
    (
        "32 GB of free memory and a dozen cores",
        lambda: psutil.virtual_memory().available > 32e9 and len(os.sched_getaffinity(0)) >= 12,
        ("busy_scheduler_",),
    ),
    ("a Python from 3.11.0 to 3.11.4", has_early_python, ("restart_loses_everything_on_python_",)),
    ("40 minutes: set LONG_BUGS=1", lambda: os.environ.get("LONG_BUGS"), ("long_tasks_are_",)),
]


def cases():
    for name, bug in BUGS.items():
        marks = [open_bug(bug["open"], varies="varies" in bug)] if "open" in bug else []
        marks += [pytest.mark.own_cores(bug["cores"])] if "cores" in bug else []
        marks += [BY_HAND] if "by_hand" in bug else []
        for command in bug["scripts"]:
            words = Path(command).name.replace(".py", "").replace(" ", "")
            yield pytest.param(command, id=f"{name}-{words}", marks=marks)


def run(script, arguments, logs, seconds):
    """Gives the script's status, or None if it took too long, and its output."""
    env = os.environ | {"PATH": PATH, "PYTHONDONTWRITEBYTECODE": "1", "BUG_LOGS": str(logs)}
    env |= {"TIDEGRAPH_READ_ONLY": str(HERE)}
    if script.parent.parent == HERE:  # the others' kits choose their own slots
        env |= {"TIDEGRAPH_SLOTS": os.getenv("BUG_SLOTS", "1")}
    # Not tmp_path, which is too long for the sockets that a cluster puts under it.
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
        tempfile.TemporaryFile("w+", errors="replace") as output,
    ):
        process = subprocess.Popen(
            [*own_network(script.name), sys.executable, script, *arguments],
            cwd=folder,
            env=env | {"BUG_PARENTS": forks.prepare(env)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        try:
            status = process.wait(seconds)
        except subprocess.TimeoutExpired:
            status = None
        finally:
            if process.poll() is None:
                stop(process)
        output.seek(0)
        return status, output.read()


def stop(process):
    family = psutil.Process(process.pid).children(recursive=True)
    process.send_signal(signal.SIGINT)  # so that it stops its own cluster
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(30)
    for member in [*family, process]:
        with contextlib.suppress(psutil.Error):
            member.kill()
    process.wait()


def print_logs(folder):
    """pytest shows them if the test fails. The folder may be gone by the time anybody looks."""
    texts = (x for x in folder.rglob("*") if "events" not in x.relative_to(folder).parts)
    for log in sorted(filter(Path.is_file, texts))[:MOST_LOGS]:
        if lines := log.read_text(errors="replace").splitlines():
            print(f"--- {log.relative_to(folder)}", *lines[-LOG_LINES:], sep="\n")


@pytest.mark.slow
@pytest.mark.timeout(0)  # each script has its own limit
@pytest.mark.parametrize("command", list(cases()))
def test_the_system_behaves(command, tmp_path):
    path, *arguments = command.split()
    script = HERE / path
    for need, is_met, names in NEEDS:
        if script.name.startswith(names) and not is_met():
            pytest.skip(f"needs {need}")
    is_long = os.environ.get("LONG_BUGS") or os.environ.get("BY_HAND")
    status, output = run(script, arguments, tmp_path, 3000 if is_long else 600)
    print_logs(tmp_path)
    print(f"--- {command}, which ended with status {status}\n{output}")
    # Python exits 1 for an uncaught exception too.
    crashed = re.search(r"^(Traceback|SyntaxError)", output, re.M) and "BUG" not in output
    if status == 1 and not crashed:
        raise BugShows(command)
    assert status == 0, "the script could not tell"


def test_the_known_issues_are_the_bugs_whose_tests_are_expected_to_fail():
    known, worst = (
        set(re.findall(r"^- \*\*([A-Z]\d+)\*\*", (HERE.parents[1] / page).read_text(), re.M))
        for page in ("docs/known-issues.md", "README.md")
    )
    assert worst <= known
    shown = {name.partition("-")[0] for name, bug in BUGS.items() if "open" in bug}
    for file in HERE.parent.glob("*/test_*.py"):
        shown.update(re.findall(r'open_bug\(\s*"([A-Z]\d+)', file.read_text()))
    assert shown == known
