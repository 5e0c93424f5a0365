"""A task that looks for what its script has gets the serial answer, or a clear error."""

import json
import subprocess
import sys

import pytest

LIBRARY = """
import abc, ctypes, sys
class Plugin: pass
class Shape(abc.ABC): pass
def setting(name): return getattr(sys.modules["__main__"], name, None)
def callers(name): return sys._getframe(1).f_globals.get(name, 1)
def functions(function, name): return function.__globals__.get(name, 1)
LEVELS = [0.5] * 2
def is_set(name): return name in sys._getframe(1).f_globals
def assign(text): exec(text, sys._getframe(1).f_globals)
def in_c():
    get = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyEval_GetGlobals", ctypes.pythonapi))
    return get, lambda address: ctypes.cast(address, ctypes.py_object).value
def heirs(kind): return [x.__name__ for x in kind.__subclasses__()]
"""

SCRIPT = """
import abc, collections, dataclasses, functools, inspect, json, sys, threading, typing
from typing import ClassVar, ClassVar as Shared
import typing as t
import library, tidegraph
LIMIT, LOCK, this = 500, threading.Lock(), sys.modules[__name__]
UNSET, LEVEL = None, library.LEVELS[0]
def by_c(name):
    get, found = library.in_c()
    return found(get()).get(name, 1)
class Model(abc.ABC): pass
class Ocean(Model): pass
class Land(Model): pass
class Mine(library.Plugin): pass
library.Shape.register(Land)
def memo():
    if "_table" not in globals():
        globals()["_table"] = [1]
    return _table
def evaluated(text):
    try:
        return eval(text)
    except NameError:
        return 1
def fields():
    @dataclasses.dataclass
    class Local:
        own: "int"
        shared: "typing.ClassVar[int]" = 1
        plain: "ClassVar[int]" = 1
        renamed: "Shared[int]" = 1
        short: "t.ClassVar[int]" = 1
        given: "dataclasses.InitVar[int]" = 1
    return [x.name for x in dataclasses.fields(Local)]
SEEN = collections.Counter()
class Counting(type):
    count, names = 0, {"all": []}
    def __init__(cls, *given):
        Counting.count += 1
        Counting.names["all"].append(cls.__name__)
        SEEN.update([cls.__name__])
class First(metaclass=Counting): pass
class Second(First): pass
def outcome(client, source):
    task = eval("lambda: " + source)
    try:
        got = client.submit(task).result()
    except tidegraph.TaskError as error:
        return str(error)
    return "serial" if got == task() else f"{got}, and not {task()}"
with tidegraph.Client(sys.argv[1]) as client:
    print(json.dumps({source: outcome(client, source) for source in sys.argv[2:]}))
"""

SERIAL = [
    "memo()",
    "fields()",
    "evaluated('LIMIT'), LIMIT, evaluated('NOWHERE'), evaluated('len([])')",
    "LIMIT, sys._getframe().f_globals['LIMIT'], memo.__globals__.get('LIMIT')",
    "globals().get('NOWHERE', 1), getattr(this, 'NOWHERE', 1)",
    "'LOCK' in globals(), 'LOCK' in dir(this), [x for x in globals() if x.isupper()]",
    "LIMIT, globals()['LIMIT'], sys.modules[__name__].LIMIT, vars(this)['LIMIT']",
    "LIMIT, eval('LIMIT + 1', globals()), eval('LIMIT + x', dict(globals(), x=1))",
    "LIMIT, '{LIMIT}'.format(**globals())",
    "isinstance(1, Model), isinstance(Ocean(), Model), '__subclasses__' in dir(Model)",
    "bool(Land and Ocean), library.heirs(Model)",
    "bool(Mine), library.heirs(library.Plugin)",
    "library.heirs(Mine.__base__)",
    "isinstance(Land(), library.Shape), isinstance(Ocean(), library.Shape)",
    "library.callers('UNSET') is None, library.callers('NO'), library.callers('json').__name__",
    "library.callers('a'), len(__import__('pandas').DataFrame({'LIMIT': [1]}).query('LIMIT > 0'))",
    "by_c('UNSET'), by_c('NOWHERE'), library.is_set('LEVEL')",
    "library.assign('ADDED = 2'), library.callers('ADDED')",
    "Second.count, Second.names, SEEN",
]

REFUSED = {
    "evaluated('LIMIT + 1')": "the global LIMIT",
    "memo.__globals__.get('LIMIT', 1) * 2": "the global LIMIT",
    "sys._getframe().f_globals.get('LIMIT', 1) * 2": "the global LIMIT",
    "globals().get('LIMIT', 1)": "the global LIMIT",
    "[x for x in globals().values() if type(x) is int]": "the global",
    "'{LIMIT}'.format(**globals())": "the global LIMIT",
    "getattr(this, 'LIMIT', 1)": "the global LIMIT",
    "vars(sys.modules['__main__']).get('LIMIT')": "the global LIMIT",
    "inspect.getmembers(sys.modules[__name__], inspect.isclass)": "the global",
    "library.callers('LIMIT') * 2": "the global LIMIT",
    "library.functions(memo, 'LIMIT') * 2": "the global LIMIT",
    "by_c('LIMIT') * 2": "the global LIMIT",
    "library.callers('LEVEL') is library.LEVELS[0]": "the global LEVEL",
    "library.setting('LIMIT')": "any global LIMIT of the script",
    "len(Ocean.__base__.__subclasses__())": "Model's subclass Land",
    "library.heirs(Model)": "Model's subclass Ocean",  # Land comes with library.Shape
    "library.heirs(library.Plugin)": "Plugin's subclass Mine",
}


@pytest.fixture(scope="module")
def outcomes(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("reflection")
    (folder / "library.py").write_text(LIBRARY)
    (folder / "script.py").write_text(SCRIPT)
    sources = [f"({source})" for source in (*SERIAL, *REFUSED)]
    command = [sys.executable, folder / "script.py", cluster.cluster_file, *sources]
    return json.loads(subprocess.check_output(command, timeout=240))


def test_what_was_sent_gives_the_serial_answer(outcomes):
    assert {x: outcomes[f"({x})"] for x in SERIAL} == dict.fromkeys(SERIAL, "serial")


def test_what_was_not_raises(outcomes):
    for source, what in REFUSED.items():
        assert what in outcomes[f"({source})"]
        assert "was not sent to this task" in outcomes[f"({source})"]


PUBLISHES = """
import sys, dask, library, tidegraph
LIMIT, SEEN = 500, []
def limit(name): return library.callers(name) * 2
def used(name): return SEEN and library.callers(name) * 2
def use(): return SEEN.append(1) or used
with tidegraph.Client(sys.argv[1]) as client:
    client.publish_dataset(plain=limit, used=dask.delayed(use)().persist())
    job = client.submit(dask.delayed(lambda: limit)(), detach=True)
    job.wait()
    print(job.id)
"""
WITHOUT_NAMES = """
from tidegraph.values import roll_calls
roll_calls.Names.__reduce__ = lambda _: (int, ())
"""
OPENS = """
import json, sys, dask, library, tidegraph
def outcome(call):
    try: return call()
    except Exception as error: return str(error)
with tidegraph.Client(sys.argv[1]) as client:
    found = [client.get_dataset(x) for x in sys.argv[3:]] or [client.job(sys.argv[2]).result()]
    calls = [dask.delayed(lambda f, name: f(name))(f, x) for f in found for x in ("LIMIT", "NO")]
    here = [lambda: found[0]("LIMIT"), lambda: found[0]("NO")]
    print(json.dumps([outcome(x) for x in [*(x.compute for x in calls), *here]]))
    for name in sys.argv[3:]:
        client.unpublish_dataset(name)
"""


@pytest.mark.parametrize("has_names", [True, False])
def test_a_helper_does_not_miss_a_global_of_another_scripts_function(cluster, tmp_path, has_names):
    """Tidegraph 0.3.0 stored none, so that even a global that is absent must raise."""

    def run(source, *arguments):
        (tmp_path / "script.py").write_text(source)
        command = [sys.executable, tmp_path / "script.py", cluster.cluster_file, *arguments]
        return subprocess.check_output(command, timeout=240, text=True).strip()

    (tmp_path / "library.py").write_text(LIBRARY)
    job = run(WITHOUT_NAMES * (not has_names) + PUBLISHES)
    found = json.loads(run(OPENS, job)) + json.loads(run(OPENS, job, "plain", "used"))
    if not has_names:
        in_tasks = found[:2] + found[4:8]
        assert ["there is no telling whether" in str(x) for x in in_tasks] == [True] * 6, found
        return
    assert ["the global LIMIT was not sent" in str(x) for x in found[::2]] == [True] * 5, found
    assert found[1::2] == [2] * 5
