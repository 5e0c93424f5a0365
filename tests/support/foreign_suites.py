"""Run somebody else's tests serially and inside tasks, with their package as the analyst's own.

    python -m tests.support.foreign_suites FOLDER [PYTEST'S ARGUMENTS]

FOLDER is a copy of the project outside ``site-packages``. The script collects the tests, which
imports them and the package. So tasks get both as an image. Each file's tests are one task.
Prints how many tests gave their serial result or were refused, and exits with 1 if any did neither.
"""

import collections
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

OPTIONS = ["-qq", "--assert=plain", "--capture=sys", "-o", "addopts=", "-W", "ignore"]
OPTIONS += [f"-pno:{x}" for x in ("cacheprovider", "faulthandler")]

SCRIPT = """
import json, os, sys
import pytest

mode, output, options, arguments = json.loads(sys.argv.pop())
sys.path[:0] = [os.path.abspath("src"), os.getcwd()]

def run(file):
    from tidegraph.values.unsent import refusals
    found = {}

    class Outcomes:
        def pytest_runtest_logreport(self, report):
            if refusals or "so tasks cannot use it" in report.longreprtext:
                found[report.nodeid] = "refused", "".join(refusals) or report.longreprtext[-400:]
            elif found.get(report.nodeid, ["passed"])[0] == "passed":
                found[report.nodeid] = report.outcome, report.longreprtext[-1500:]
            refusals.clear()

        def pytest_collectreport(self, report):
            if refusals or report.failed:
                why = "".join(refusals) or report.longreprtext[-1500:]
                found[file] = "refused" if refusals else "failed", why
            refusals.clear()

    pytest.main([*options, file], [Outcomes()])
    return found

class Files(dict):
    def pytest_collection_finish(self, session):
        self.update((os.path.relpath(x.path), None) for x in session.items)

pytest.main([*options, "--collect-only", *arguments], [files := Files()])
found = {}
if mode == "serial":
    found = {file: run(file) for file in files}
else:
    import tidegraph
    with tidegraph.Client(n_workers=1, threads_per_worker=1, progress=False) as client:
        for file in files:
            try:
                found[file] = client.submit(run, file).result(timeout=150)
            except Exception as error:
                outcome = "refused" if "GraphError" in str(error) else "failed"
                found[file] = {file: (outcome, str(error))}
with open(output, "w") as written:
    json.dump(found, written)
"""


def outcomes(folder, mode, arguments):
    """Both have one seed, since a set's order may name the tests. Executors have another."""
    env = os.environ | {"PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1", "PYTHONHASHSEED": "1"}
    with tempfile.TemporaryDirectory() as own:
        (script := Path(own, "suite.py")).write_text(SCRIPT)
        question = json.dumps([mode, f"{own}/found", OPTIONS, arguments])
        command = [sys.executable, script, question]
        done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr[-3000:]
        return json.loads(Path(own, "found").read_text())


def compare(folder, *arguments):
    """The tests that pass serially, by whether they are the "same", "refused" or "different"."""
    serial, in_tasks = (outcomes(folder, x, arguments) for x in ("serial", "tasks"))
    found = collections.defaultdict(dict)
    for file, tests in serial.items():
        for test in (name for name, (outcome, _) in tests.items() if outcome == "passed"):
            came = in_tasks.get(file, {})
            outcome, text = came.get(test) or came.get(file) or ("missing", "")
            found[{"passed": "same", "refused": "refused"}.get(outcome, "different")][test] = text
    return found


if __name__ == "__main__":
    verdicts = compare(*sys.argv[1:])
    for verdict in "refused", "different":
        for text, test in {x[-200:]: k for k, x in verdicts[verdict].items()}.items():
            print(f"--- {verdict}: {test}\n{verdicts[verdict][test] or text}")
    print(*(f"{len(verdicts[x])} {x}" for x in ("same", "refused", "different")), sep=", ")
    sys.exit(bool(verdicts["different"]))
