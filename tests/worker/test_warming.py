"""A user's next script finds installed code imported and compiled, and nothing else."""

import os
import sys
import sysconfig
from pathlib import Path

import pytest

from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.protocol.wire import Preamble
from tidegraph.runtime.executor.messages import Compiled, Imported, WarmUp
from tidegraph.runtime.worker.warming import Script
from tidegraph.usercode.environment import Environment, pack_preamble

LIBRARY = """
import os, pathlib, numba

OPTIONS, TOKEN = {}, os.urandom(8)
pathlib.Path(os.environ["PYTHONUSERBASE"], f"imported-{os.getpid()}").touch()

@numba.njit
def scaled(x, factor=%d):
    return x.sum() * factor
"""


def script(user, packages):
    return Script(Preamble(1, pack_preamble(b"", Environment(packages=packages)), user))


def test_only_the_same_user_follows_and_only_with_the_same_packages():
    earlier, kernel = script("ada", "a b unused"), Compiled("b.fast", "f", "[]")
    earlier.note(Imported([], ["a.x", "only_in_a_task"]))
    assert earlier.warm_up() is None
    earlier.note(Imported([], [], [kernel, Compiled("only_in_a_task", "f", "[]")]))
    assert earlier.warm_up() == WarmUp(["a.x", "b.fast"], [kernel], "ada")
    assert script("ada", "b a c").may_follow(earlier)
    assert not script("ada", "a unused").may_follow(earlier)
    assert not script("bob", "a b unused").may_follow(earlier)


@pytest.mark.parametrize("data", [b"", b"\xff\n", pack_preamble(b"", Environment())[:-3]])
def test_a_preamble_that_cannot_be_read_warms_nothing(data):
    (broken := Script(Preamble(1, data))).note(Imported([], [], [Compiled("a", "f", "[]")]))
    assert broken.warm_up() is None


@pytest.mark.slow
def test_the_next_script_is_warm_and_has_none_of_the_last_ones_state(tmp_path, monkeypatch):
    pytest.importorskip("numba")
    site = Path(sysconfig.get_path("purelib", "posix_user", {"userbase": str(tmp_path)}))
    site.mkdir(parents=True)
    (site / "warm_library.py").write_text(LIBRARY % 2)
    monkeypatch.setenv("PYTHONUSERBASE", str(tmp_path))
    monkeypatch.setenv("PYTHONPATH", str(site))

    def use():
        was_imported = "warm_library" in sys.modules
        library = __import__("warm_library")
        found = was_imported, len(library.scaled.signatures), dict(library.OPTIONS)
        library.OPTIONS["changed"] = True
        (ones := __import__("numpy").ones(3)).setflags(write=False)
        return (*found, library.scaled(ones), len(library.scaled.signatures)), library.TOKEN

    def run(function, imports_by_then):
        with Client(cluster) as client:
            answer = client.get({"call": (function,)}, "call")
        eventually(lambda: len(list(tmp_path.glob("imported-*"))) == imports_by_then)
        return answer

    with LocalCluster(1, memory_limit="4GB") as cluster:
        monkeypatch.setitem(sys.modules, "warm_library", type(os)("warm_library"))
        (cold, first), (warm, second) = run(use, 2), run(use, 3)
        assert (cold, warm) == ((False, 0, {}, 6, 1), (True, 1, {}, 6, 1))
        assert first != second

        with monkeypatch.context() as without:
            without.delitem(sys.modules, "warm_library")
            assert not run(lambda: "warm_library" in sys.modules, 3)

        (site / "upgrade").write_text(LIBRARY % 10)
        (site / "upgrade").replace(site / "warm_library.py")
        assert run(use, 5)[0] == (False, 0, {}, 30, 1)
