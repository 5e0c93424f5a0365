"""Which of the shell's variables reach a script's tasks, and where their values never go."""

import itertools
import json
import os
import re
import urllib.request
from pathlib import Path

import dask
import pytest

from tests.support.shell import Shell, start_script
from tests.support.waiting import eventually
from tidegraph import Client
from tidegraph.graph.recipes import inherited, readers
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.credentials import http_token

WORKERS = {"BOTH": "same", "DIFFERS": "worker's", "ONLY_THERE": "worker's", "SLURM_JOB_ID": "1"}
WORKERS |= {"STRAY": "worker's", "stray": "worker's", "NODE_DISK": "/node"}
CLIENTS = {"BOTH": "same", "NODE_DISK": "/login", "NODE_RACK": "3", "DIFFERS": "client's"}
CLIENTS |= {"SCENARIO": "ssp585", "LAB_YEAR": "2050"}
CLIENTS |= {"SLURM_JOB_ID": "2", "SLURM_ARRAY_TASK_ID": "7", "USER": "ada", "COLUMNS": "17"}
SCRIPT = """
import os, shutil, subprocess, sys, tidegraph
{}
with tidegraph.Client(sys.argv[1], progress=False) as client:
    try:
        print(client.submit(task, *sys.argv[2:]).result())
    except tidegraph.TaskError as error:
        print("raised", error)
"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("lab"))
    options = "--workers", 1, "--http", "127.0.0.1:0", "--message-level", "debug"
    options += "--machine-variables", "ONLY_THERE,NODE_*"
    try:
        shell.start("up", *options, "--state-dir", "state", USER="service", **WORKERS)
        shell.await_workers(1)
        for name in ("ada", "eve"):
            shell.succeed("user", "add", name)
        yield shell
    finally:
        shell.close()


def run(lab, folder, source, *arguments, **more):
    shell = os.environ | CLIENTS | more
    script = start_script(folder, source, lab.folder / "ada.json", *arguments, env=shell)
    shown = script.communicate()[0]
    assert script.returncode == 0
    return shown.strip()


@pytest.mark.parametrize(
    ("code", "answer"),
    [
        ("task = lambda: os.environ.get('SCENARIO', 'historical')", "ssp585"),
        ("task = lambda: os.environb[b'SCENARIO'].decode()", "ssp585"),
        ("NAME = 'SCENARIO'\ntask = lambda: os.getenv(NAME)", "ssp585"),
        ("task = lambda: [os.getenv(x) for x in ('SCENARIO', 'LAB_YEAR')]", "['ssp585', '2050']"),
        ("task = lambda: os.path.expandvars('/data/${SCENARIO}/$LAB_YEAR')", "/data/ssp585/2050"),
        ("task = lambda: subprocess.getoutput('echo $SCENARIO')", "ssp585"),
        ("from helper import task", "ssp585"),
        ("task = lambda: os.environ['DIFFERS']", "client's"),
        ("task = lambda: os.environ['SLURM_ARRAY_TASK_ID']", "7"),
        ("task = lambda: os.environ['NODE_RACK']", "3"),
        ("os.environ['NODE_DISK'] = 'set'\ntask = lambda: os.environ['NODE_DISK']", "set"),
        # These are the worker's.
        ("task = lambda: os.environ['USER'] + os.environ['SLURM_JOB_ID']", "service1"),
        ("task = lambda: os.environ['ONLY_THERE']", "worker's"),
        ("task = lambda: os.environ['NODE_DISK']", "/node"),
        ("task = lambda: os.environ['node_disk'.upper()]", "/node"),
        ("task = lambda: shutil.get_terminal_size().columns != 17", "True"),
        # Nothing here asks for a variable that is withheld.
        ("task = lambda: subprocess.call('true', env={**os.environ, 'A': ''})", "0"),
        ("task = lambda: os.spawnve(os.P_WAIT, '/bin/true', ['x'], dict(os.environ))", "0"),
        ("task = lambda: os.waitpid(os.posix_spawn('/bin/true', ['x'], os.environ), 0)[1]", "0"),
        ("task = lambda: len(os.environ.copy()) == len(dict(os.environ.items()))", "True"),
        ("task = lambda: os.getenv('both'.upper())", "same"),
        ("task = lambda: [x for x in os.environ if x.lower().startswith('lab')]", "['LAB_YEAR']"),
        (
            "task = lambda: subprocess.check_output('env | grep -c"
            " -e ^LAB -e ^DIFFERS=w', env=dict(os.environ.items()), shell=True, text=True)",
            "1",
        ),
        (
            "def task():\n old = os.environ.copy()\n os.environ.clear()\n"
            " os.environ.update(old)\n return os.getenv('ONLY_THERE')",
            "worker's",
        ),
        ("task = lambda: os.getenv('nowhere'.upper())", "None"),
        ("task = lambda: os.environ.copy()['scenario'.upper()] == 'historical'", "False"),
        ("def task(x='scenario'.upper()):\n os.environ[x] = 'own'\n return os.environ[x]", "own"),
    ],
)
def test_a_variable_that_own_code_names_travels(lab, tmp_path, code, answer):
    (tmp_path / "helper.py").write_text("import os\ndef task(): return os.getenv('SCENARIO')")
    assert run(lab, tmp_path, SCRIPT.format(code)) == answer


@pytest.mark.parametrize(
    ("code", "name"),
    [
        ("task = lambda name: os.environ.get(name, 'historical')", "SCENARIO"),
        ("task = lambda name: name in os.environ", "SCENARIO"),
        ("task = lambda name: os.environb.get(name.encode())", "SCENARIO"),
        ("task = lambda name: os.path.expandvars(f'${name}')", "SCENARIO"),
        ("task = os.getenv", "SCENARIO"),
        ("task = lambda name: os.environ[name]", "DIFFERS"),
        ("task = lambda _: [v[:] for k, v in os.environ.items() if k[:3] == 'LAB']", "LAB_YEAR"),
        ("task = lambda name: ('{%s}' % name).format(**os.environ)", "DIFFERS"),
        ("task = lambda name: os.environ.copy().get(name) == 'ssp585'", "SCENARIO"),
        ("from os import environ\ntask = lambda name: environ.get(name)", "SCENARIO"),
    ],
)
def test_own_code_that_asks_for_another_raises(lab, tmp_path, code, name):
    shown = run(lab, tmp_path, SCRIPT.format(code), name)
    assert shown.startswith("raised") and f"environment variable {name}" in shown
    assert CLIENTS[name] not in shown


@pytest.mark.parametrize(
    "code",
    [
        "return os.getenv('STRAY', 0), os.getenv('stray'), subprocess.getoutput('echo $STRAY')",
        "return os.getenv(X), X in os.environ, os.environb.get(X.encode()), X in {**os.environ}",
        "return os.path.expandvars('$' + X), len(os.environ) == len(os.environ.copy())",
        "return os.environ.setdefault(X, 'own'), os.environ[X], os.environ.pop(X), os.getenv(X)",
        "os.environ[X] = 'worker\\'s'\n return os.environ[X]",
        "return os.environ.pop(X, None), subprocess.getoutput('printenv ' + X)",
        "from unittest.mock import patch\n with patch.dict(os.environ): pass\n return os.getenv(X)",
    ],
)
def test_own_code_lacks_what_only_the_worker_has(lab, tmp_path, code):
    source = SCRIPT.format(f"X = 'Stray'.upper()\ndef task():\n {code}") + "print(task())"
    ours, serial = run(lab, tmp_path, source).splitlines()
    assert ours == serial


def test_its_error_names_the_remedy_and_programs_keep_it(lab, tmp_path):
    code = """def task():
    try: os.environ['stray']
    except KeyError as error: return error.__notes__, subprocess.getoutput('printenv stray')"""
    assert re.search("--machine-variables.*worker's", run(lab, tmp_path, SCRIPT.format(code)))


def test_a_notebooks_earlier_cell_names_one(lab, tmp_path):
    source = """
        import sys
        from IPython.core.interactiveshell import InteractiveShell
        name = "scenario".upper()
        for cell in (
            f"import dask, os, tidegraph; call = dask.delayed(lambda: os.getenv({name!r}))()",
            f"with tidegraph.Client({sys.argv[1]!r}, progress=False): print(call.compute())",
        ):
            InteractiveShell.instance().run_cell(cell, store_history=True).raise_error()
    """
    assert run(lab, tmp_path, source, IPYTHONDIR=str(tmp_path)) == "ssp585"


def test_values_reach_no_log_page_or_other_user(lab, tmp_path):
    named, unnamed = "key-that-travels", "key-that-stays"
    source = """
        import os, sys, dask, tidegraph
        # UNNAMED_KEY is only in a comment.
        from os import environ
        import helper
        size = dask.delayed(lambda get=os.environ.get: helper.size(environ, get))()
        with tidegraph.Client(sys.argv[1], progress=False) as client:
            client.publish_dataset(size=size.persist(), readers="eve")
            failing = client.submit(dask.delayed(divmod)(size, 0))
            try:
                failing.result()
            except ZeroDivisionError:
                job = client.submit(size, detach=True)
                job.wait()
                print(failing.id, job.id)
    """
    (tmp_path / "helper.py").write_text(
        "from os import environ\ndef size(one, get, other=environ): return len(one['NAMED_KEY'])"
    )
    jobs = run(lab, tmp_path, source, NAMED_KEY=named, UNNAMED_KEY=unnamed).split()
    assert len(jobs) == 2

    def held_in(folder):
        return b"".join(x.read_bytes() for x in folder.rglob("*") if x.is_file())

    eventually(lambda: named.encode() in held_in(lab.folder / "state"))  # with its graph
    assert unnamed.encode() not in held_in(lab.folder)

    with Client(lab.folder / "eve.json") as eve:
        size = eve.get_dataset("size", owner="ada")
        everything = dask.delayed(lambda x: (x, dict(vars(os.environ)["_data"])))(size).compute()
    assert everything[0] == len(named)
    shown, said = "", repr(everything) + json.dumps(lab.status()) + lab.messages()
    site = lab.status()["scheduler"]["dashboard"].rstrip("/")
    pages = ["metrics", "api/overview", "api/history", *(f"api/job?job={x}" for x in jobs)]
    for file, page in itertools.product(("cluster.json", "ada.json"), pages):
        credential = ClusterFile.read(lab.folder / file).credential
        headers = {"Authorization": f"Bearer {http_token(credential.principal, credential.key)}"}
        with urllib.request.urlopen(urllib.request.Request(f"{site}/{page}", None, headers)) as got:
            shown += got.read().decode()
    logs = eventually(lambda: held_in(lab.log_dir))
    assert ("divmod" in shown, named in shown, named in said) == (True, False, False)
    assert named.encode() not in logs


def test_the_manual_lists_the_machines_own():
    manual = (Path(__file__).parents[2] / "docs/your-code.md").read_text()
    (line,) = [x for x in manual.splitlines() if "`LD_*`" in x]
    assert set(inherited.MACHINES_OWN.split()) <= set(re.findall("`(.+?)`", line))
    listed = f"{readers.LIBRARIES_OWN} {readers.IF_SPELT_OUT}".split()
    assert set(listed) <= set(re.findall("`(.+?)`", manual))
