"""Tasks do not mix their contents of a file whose name their module drew as it was imported."""

import subprocess

import pytest

from tests.support.shell import start_script
from tidegraph import LocalCluster

pytestmark = pytest.mark.slow

MODULE = """
import contextlib, fcntl, functools, numpy, os, pathlib, sqlite3, subprocess, tempfile, time, uuid
{}
def query(text):
    with contextlib.closing(sqlite3.connect(PATH, isolation_level=None)) as database:
        return database.execute(text).fetchone()
def meet(step, k, patience):
    os.mkdir(f"{{step}}{{k}}")
    deadline = time.monotonic() + patience
    while not os.path.exists(f"{{step}}{{1 - k}}") and time.monotonic() < deadline:
        time.sleep(0.01)
    return os.path.exists(f"{{step}}{{1 - k}}")
def start(k):
    return meet("began", k, 60)
def model(k):
    {}
    has_met = meet("written", k, {})  # which is in vain if they take turns
    return int({})
"""
SCRIPT = """
    import h, sys, tidegraph

    with tidegraph.Client(sys.argv[1], progress=False) as client:
        client.gather(client.map(h.start, range(2)))
        try:
            print(client.gather(client.map(h.model, range(2))))
        except tidegraph.TidegraphError as error:
            print("raised", error)
"""
PID = "PATH = f'scratch_{os.getpid()}'\n"
FILLED = f"{PID}numpy.zeros(1, int).tofile(PATH)\n"
DATABASE = "query(f'pragma user_version = {k}')", "query('pragma user_version')[0]"
ADDS = "with open(PATH, 'a') as file: print(k, file=file)"

IN_TURN = {
    "a new database": (PID, *DATABASE),
    "an id that is kept as a number": (
        "ID = os.getpid()\nclass Name:\n def __fspath__(self): return f'a{ID}.db'\nPATH = Name()",
        *DATABASE,
    ),
    "a temporary folder": ("PATH = pathlib.Path(tempfile.mkdtemp(dir='.'), 'a.db')", *DATABASE),
    "a random id": ("PATH = f'tmp_{uuid.uuid4().hex[:8]}.db'", *DATABASE),
    "a temporary name": ("PATH = tempfile.mktemp('.db', 'a', '.')", *DATABASE),
    "a map": (FILLED, "numpy.memmap(PATH, int)[0] = k", "numpy.fromfile(PATH, int)[0]"),
    "a program": (
        PID,
        "subprocess.check_call(f'echo {k} 1<> {PATH}', shell=True)",
        "pathlib.Path(PATH).read_text()",
    ),
    "a rename": (
        PID,
        "pathlib.Path(f'a{k}').write_text(str(k)); os.replace(f'a{k}', PATH)",
        "pathlib.Path(PATH).read_text()",
    ),
}
OPEN_ALREADY = {
    "a connection": (
        f"{PID}DB = sqlite3.connect(PATH, isolation_level=None)\n"
        "DB.execute('pragma journal_mode = wal').fetchall()",
        "DB.execute(f'pragma user_version = {k}')",
        "DB.execute('pragma user_version').fetchall()[0][0]",
    ),
    "a map that is kept": (f"{FILLED}MAP = numpy.memmap(PATH, int)", "MAP[0] = k", "MAP[0]"),
}
TOGETHER = {
    "a log": (PID, ADDS),
    "a database of a fixed name": (f"{PID}PATH = 'results.db'", DATABASE[0]),
    "an input that is opened for writing": (
        f"{PID}sqlite3.connect(PATH).execute('pragma user_version = 1')\nos.utime(PATH, (0, 0))",
        DATABASE[1],
    ),
    "an update under a lock": (
        PID,
        f"with open('lock', 'a') as lock: fcntl.flock(lock, fcntl.LOCK_EX); {DATABASE[0]}",
    ),
}


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1, slots=2, dashboard_address=None) as shared:
        yield shared


@pytest.fixture
def outcome(tmp_path, cluster):
    def outcome(top, write, read, patience=1, script=SCRIPT):
        (tmp_path / "h.py").write_text(MODULE.format(top, write, patience, read))
        options = {"cwd": tmp_path, "stderr": subprocess.PIPE}
        process = start_script(tmp_path, script, cluster.cluster_file, **options)
        shown, errors = process.communicate()
        assert process.returncode == 0, errors
        return shown.strip()

    return outcome


@pytest.mark.parametrize("kind", IN_TURN)
def test_each_task_reads_back_its_own_update(outcome, kind):
    assert outcome(*IN_TURN[kind]) == "[0, 1]"


@pytest.mark.parametrize("kind", OPEN_ALREADY)
def test_so_it_does_through_what_its_module_keeps_open(outcome, kind):
    script = SCRIPT.replace("client.gather(client.map(h.start, range(2)))", "")
    assert outcome(*OPEN_ALREADY[kind], 3, script) == "[0, 1]"


@pytest.mark.parametrize("read", ["open(PATH).readlines()[-1]", "os.remove(PATH) or k"])
def test_a_task_raises_if_it_relies_on_what_both_have_added_to(outcome, read):
    assert "Give each task a file of its own" in outcome(PID, ADDS, read, 60)


@pytest.mark.parametrize("kind", TOGETHER)
def test_tasks_run_together_with_a_file_that_they_share_on_purpose(outcome, kind):
    assert outcome(*TOGETHER[kind], "has_met", 60) == "[1, 1]"
