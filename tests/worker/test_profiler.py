"""py-spy may run unconfined, so a task must have no say in what is run, or in whom it reads."""

import asyncio
import subprocess
import sys

import pytest

from tidegraph.runtime.worker import profiler

# Its frame is named like the one under which executors run tasks.
_SLEEPER = """
code = "def _run(): print(flush=True); __import__('time').sleep(60)\\n_run()"
exec(compile(code, "tidegraph/runtime/executor/runner.py", "exec"))
"""


@pytest.fixture
def sleeper(tmp_path):
    for package in ("tidegraph", "tidegraph/runtime", "tidegraph/runtime/executor"):
        (tmp_path / package).mkdir()
        (tmp_path / package / "__init__.py").touch()  # or py-spy shortens the name
    program = _SLEEPER.replace('"tidegraph/', f'"{tmp_path}/tidegraph/')
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        yield process
        process.kill()


def test_a_program_on_the_path_is_not_taken_for_py_spy(sleeper, tmp_path, monkeypatch):
    planted = tmp_path / "py-spy"
    planted.write_text(f"#!/bin/sh\n: > {tmp_path}/ran\n")
    planted.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr("sysconfig.get_path", lambda *_, **__: "/nowhere")  # installed elsewhere
    asyncio.run(profiler.profile(1, [sleeper.pid]))
    assert not (tmp_path / "ran").exists()


@pytest.mark.parametrize("ends", [False, True])
def test_stacks_are_dropped_if_the_id_may_have_passed_to_another(sleeper, ends, monkeypatch):
    record = profiler._record

    def record_and_end(pid):
        stacks = record(pid)
        if ends:
            sleeper.kill()
            sleeper.wait()
        return stacks

    monkeypatch.setattr(profiler, "_SECONDS", 1)
    monkeypatch.setattr(profiler, "_record", record_and_end)
    assert bool(asyncio.run(profiler.profile(1, [sleeper.pid])).stacks) != ends
