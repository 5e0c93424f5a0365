"""Sets of text have the script's order in tasks, and only scripts that could tell pay for that."""

import os
import subprocess
import sys
import textwrap

import pytest

from tests.bugs.marks import expect, open_bug
from tidegraph import LocalCluster
from tidegraph.client.shown_orders import Text, first_doubt

BLIND = [
    "S = {'a', 'b'}\ndef f(x): return x in S and len(S) > 1",
    "COLUMNS = sorted(set(RAW) - {'time'}, reverse=True)",
    "def f(xs):\n seen: set[str] = set()\n for x in xs:\n  if x not in seen: seen.add(x)",
    "def f(a):\n if lacking := {'x', 'y'} - a.keys(): raise ValueError(f'lacks {lacking}')",
    "def f(a, b): return set(a).issubset(set(b).union({'c'}))",
    "def f():\n s = set(RAW)\n return any(x.islower() for x in s)\ndef g(s): return s",
    "class C:\n def __init__(self): self.a, self.b = [], set()\n def f(self): self.b |= {'x'}",
    "def f(x: set[str]) -> frozenset: return isinstance(x, (list, set))",
    "for month in {12, 1, 2}: pass",
    "for key in d.keys(): dask.config.set(key)",
]
SHOWN = [
    "COLUMNS = list(set(RAW))",
    "S = {x for x in RAW}\nT = S | OTHER\nFIRST = next(iter(T))",
    "for x in {'a', 'b'}: pass",
    "def f(): return frozenset(RAW)",
    "X = sorted(set(RAW), key=len)",
    "X = [x for x in set(RAW)] == RAW",
    "[out.append(x) for x in set(RAW)]",
    "X = {x: 0 for x in set(RAW)}",
    "X = sum(WEIGHTS[x] for x in set(RAW))",
    "X = ','.join(a.keys() & b)",
    "view = a.keys()\nX = [*(view - b)]",
    "X = set(RAW).pop()",
    "X = sorted((x, rng.random()) for x in set(RAW))",
    "X = len({(x, next(counter)) for x in set(RAW)})",
    "X = f'{set(RAW)}'",
    "first, second = set(RAW)",
    "counter.update(set(RAW))",
    "GROUPS = collections.defaultdict(set)",
    "X = list(set[str](RAW))",
    "D = {'a': {'x', 'y'}}",
    "def f():\n global S\n S = set(RAW)\ndef g(): return list(S)",
    "class C:\n def f(self): self.a = set()\ndef g(c): return list(getattr(c, 'a'))",
]


@pytest.mark.parametrize("source", BLIND + SHOWN)
def test_only_a_set_whose_every_use_is_blind_to_order_is_acquitted(source):
    assert bool(first_doubt([Text("a", source)])) == (source in SHOWN)


@pytest.mark.parametrize("use", ["list(a.S)", "from a import S as T", "from a import S\nprint(S)"])
def test_a_set_is_followed_into_other_sources(use):
    assert first_doubt([Text("a", "S = set(RAW)"), Text("b", use)]).startswith("b, line")
    assert first_doubt([Text("b", use, may_make_sets=False)], ["S"]).startswith("b, line")


RAW = "RAW = ['v%d' % i for i in range(300)]\n"
LIBRARY = f"""__tidegraph_library__ = True
{RAW}
KNOWN = set(RAW)
def unique(names): return list(set(names))
"""
BEGIN = """import dask, library, pathlib, sys, tidegraph
client = tidegraph.Client(sys.argv[1])
def run(function, *arguments): return client.submit(function, *arguments).result()
def has_secret(): return bool(sys.flags.hash_randomization)
"""


@pytest.fixture(scope="module")
def lone():
    with LocalCluster(1, dashboard_address=None) as cluster:
        yield cluster


@pytest.fixture
def script(lone, tmp_path):
    """Runs one with a secret that Python has drawn, and gives the words that it prints."""

    def script(text, command=("script.py",), **modules):
        modules |= {"library": LIBRARY, "script": BEGIN + textwrap.dedent(text)}
        for name, source in modules.items():
            (tmp_path / f"{name}.py").write_text(source)
        unset = "PYTHONHASHSEED", "PYTHONDONTWRITEBYTECODE"
        environment = {k: x for k, x in os.environ.items() if k not in unset}
        command = [sys.executable, *command, str(lone.cluster_file)]
        how = {"cwd": tmp_path, "env": environment, "input": modules["script"], "text": True}
        return subprocess.check_output(command, **how).split()

    return script


@pytest.mark.slow
def test_tasks_have_the_order_that_a_module_has_lent_even_after_a_crash(script):
    text = """
        import h, os, subprocess
        def position(): return library.unique(h.RAW).index("v7"), type(h.NAMES), list(h.NAMES)
        def crash_once():
            if not os.path.exists("crashed"):
                pathlib.Path("crashed").touch()
                tidegraph.keep_files()
                os._exit(1)
            return position()
        print(run(position) == position(), run(crash_once) == position())
        print(dask.delayed(list)(dask.delayed(set)(h.RAW)).compute() == library.unique(h.RAW))
        print(run(lambda: subprocess.getoutput("echo $PYTHONHASHSEED")))
        print(run(lambda: "fork_server" in " ".join(sys.orig_argv)))
    """
    helper = RAW + "NAMES = set(RAW)\nAT = list(NAMES).index('v7')"
    assert script(text, h=helper) == ["True", "True", "True", "0", "True"]


@pytest.mark.slow
def test_a_script_gets_its_secret_only_once_its_code_may_show_an_order(script):
    text = """
        import blind
        print(run(has_secret))
        import shown
        print(run(has_secret), run(library.unique, library.RAW) == shown.COLUMNS)
    """
    modules = {"blind": BLIND[0], "shown": "import library\nCOLUMNS = list(library.KNOWN)"}
    assert script(text, **modules) == ["False", "True", "True"]


@pytest.mark.slow
@pytest.mark.parametrize("command", [("script.py",), ("-",)])
def test_tasks_have_the_order_that_the_script_itself_has_seen(script, command):
    text = "print(run(library.unique, library.RAW) == list(set(library.RAW)))"
    assert script(text, command) == ["True"]


@pytest.mark.slow
def test_a_notebooks_cells_are_read_with_their_magics(script):
    text = """
        _ih = ["", "1 +", "len(set(RAW))"]
        print(run(has_secret))
        _ih.append("get_ipython().run_cell_magic('time', '', 'list(set(RAW))')")
        print(run(has_secret))
    """
    assert script(text) == ["False", "True"]


@pytest.mark.slow
def test_an_edit_that_was_not_reloaded_hides_no_order(script):
    text = """
        import h
        pathlib.Path("h.py").write_text(pathlib.Path("h.py").read_text().replace("list", "sorted"))
        print(run(library.unique, h.RAW) == h.COLUMNS)
    """
    assert script(text, h=RAW + "COLUMNS = list(set(RAW))") == ["True"]


@pytest.mark.slow
def test_a_set_of_objects_is_lent_its_order_or_asks_for_a_reload(script):
    helper = """class Model: pass
MODELS = {Model() for _ in range(12)}
LISTED = list(MODELS)
def pairs(): return list(set(MODELS)) == LISTED
def closure(h): return lambda: list(set(h().MODELS)) == h().LISTED
again = closure(lambda: __import__(__name__))
"""
    text = """
        import edited, h
        pathlib.Path("edited.py").write_text("")
        print(run(h.pairs), run(h.again))
        for function in edited.pairs, edited.again:
            try:
                run(function)
            except tidegraph.TidegraphError as error:
                print("importlib.reload(edited)" in str(error))
    """
    assert script(text, h=helper, edited=helper) == ["True"] * 4


@pytest.mark.slow
@open_bug("V106: the analyst's own code never sees a set")
def test_an_order_that_only_a_library_has_seen_is_the_same_in_tasks(script):
    text = "print(run(library.unique, library.RAW) == library.unique(library.RAW))"
    expect(script(text) == ["True"], "it had another order")
