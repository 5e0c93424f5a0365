"""V183: a library that reads a variable for the analyst has the script's value, or raises."""

import json
import os
import sys

import pytest

from tests.support.shell import Shell, start_script

WORKERS = {"LAB_DIFFERS": "2", "LAB_WORKERS": "2", "LAB_SAME": "2", "SORT_KEY": "2"}
WORKERS |= {"STORE_KEY": "2", "LAB_TOKEN": "2", "AWS_PROFILE": "2", "NODE_DISK": "2"}
WORKERS |= {"SET_WORKERS": "2", "SET_DIFFERS": "2", "JOBLIB_TEMP_FOLDER": "2"}
WORKERS |= {"LAB_PASSWORD": "2", "STORE_TOKEN": "2", "PROJ_SCALE": "2", "BOTH_TOKEN": "2"}
CLIENTS = {"LAB_DIFFERS": "3", "LAB_CLIENTS": "3", "LAB_SAME": "2", "LAB_EMPTY": "", "LANG": "C"}
CLIENTS |= {"STORE_KEY": "3", "LAB_TOKEN": "3", "NO_COLOR": "3", "NODE_DISK": "3"}
CLIENTS |= {"SET_CLIENTS": "3", "SET_DIFFERS": "3", "SET_UNUSED": "stays-in-the-client"}
CLIENTS |= {"TOP_STORE__PASSWORD": "3", "BOTH_TOKEN": "3"}

LIBRARY = """
import os, subprocess
def get(name): return os.environ.get(name.upper(), "default")
def scan(name): return {k.lower(): v for k, v in os.environ.items() if v and v != "null"}.get(name)
def caught(name):
    try: return scan(name) + ""
    except Exception: return "default"
def spelt(name):
    names = "LAB_DIFFERS", "LAB_CLIENTS", "LAB_WORKERS", "LAB_SAME", "STORE_KEY", "NO_COLOR"
    names += "STORE_TOKEN", "BOTH_TOKEN"
    return get(next(x for x in names if x.lower() == name))
def program(name): return subprocess.getoutput("true") + subprocess.run(
    ["printenv", name.upper()], env=os.environ.copy(), text=True, capture_output=True).stdout
"""
SCRIPT = """
import collections, json, os, sys, click, donfig, jinja2, joblib, pydantic, pydantic_settings
import tidegraph
from installed import caught, get, program, scan, spelt

def by_click(name):
    main = click.command()(click.option("--" + name[4:], "x", default="1")(lambda x: x))
    main.params[0].envvar = name.upper()
    return main([], standalone_mode=False)

class Settings(pydantic_settings.BaseSettings, env_prefix="SET_", env_ignore_empty=True):
    workers: int = 1
    clients: int = 1
    differs: int = 1

class Store(pydantic.BaseModel):
    password: str = "1"

class Nested(pydantic_settings.BaseSettings, env_prefix="TOP_", env_nested_delimiter="__"):
    store: Store = Store()

def nested(_):
    return Nested().store.password

def declared(_):
    return Settings().model_dump()

def undeclared(name):
    body = {"__annotations__": {name: int}, name: 1}
    return type("Made", (pydantic_settings.BaseSettings,), body)().model_dump()

def by_donfig(name):
    return donfig.Config("proj").get(name[5:], 1)

def chained(name):
    return [v for k, v in collections.ChainMap({}, os.environ).items() if k.lower() == name]

def rendered(name):
    return jinja2.Template("{{ %s }}" % name.upper()).render(os.environ)

def pool(_):
    return joblib.Parallel(2)(joblib.delayed(abs)(x) for x in (-1, -2))

def usual(_):
    from joblib._memmapping_reducer import _get_temp_dir
    return os.path.basename(os.path.dirname(_get_temp_dir("x")[0]))

found = {}
with tidegraph.Client(sys.argv[1], progress=False) as client:
    for case in sys.argv[2:]:
        function, name = vars()[case.split()[0]], case.split()[1]
        future = client.submit(function, name)
        error = future.exception()
        found[case] = str(error) if error else future.result(), function(name)
print(json.dumps(found))
"""
READERS = "get", "scan", "spelt", "by_click", "undeclared"
SERIAL = [f"{x} {name}" for x in READERS for name in ("lab_workers", "lab_same")]
SERIAL += "get lab_empty", "scan lab_empty", "get sort_key", "declared -", "nested -", "pool -"
RAISING = [f"{x} {name}" for x in READERS for name in ("lab_differs", "lab_clients")]
RAISING = [*(x for x in RAISING if "scan" not in x), "caught lab_differs", "caught lab_clients"]
# V290: these look like a library's own, but the library does not spell them out.
SERIAL += [f"{x} lab_password" for x in ("get", "scan", "by_click", "undeclared", "chained")]
SERIAL += "undeclared proj_scale", "rendered lab_password", "by_donfig proj_scale"
RAISING += [f"{x} lab_token" for x in ("get", "caught", "by_click", "undeclared")]
THE_WORKERS = {"spelt store_key": "2", "spelt store_token": "2", "scan aws_profile": "2"}
THE_WORKERS |= {"get node_disk": "2", "spelt no_color": "default", "usual -": "2"}
THE_WORKERS |= {"program lab_differs": "2\n", "program lab_token": "2\n", "spelt both_token": "2"}


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("lab"))
    base = tmp_path_factory.mktemp("base")
    site = base / "lib/python{}.{}/site-packages".format(*sys.version_info)
    site.mkdir(parents=True)
    (site / "installed.py").write_text(LIBRARY)
    shell.both = {"PYTHONUSERBASE": str(base), "PYTHONPATH": str(site)}
    options = "--workers", 1, "--slots", 1, "--machine-variables", "NODE_*", "--state-dir", "state"
    try:
        shell.start("up", *options, "--http", "127.0.0.1:0", **shell.both, **WORKERS)
        shell.await_workers(1)
        yield shell
    finally:
        shell.close()


def run(lab, source, *arguments, **more):
    shell = os.environ | lab.both | more
    script = start_script(lab.folder, source, lab.folder / "cluster.json", *arguments, env=shell)
    shown = script.communicate()[0]
    assert script.returncode == 0
    return json.loads(shown)


@pytest.fixture(scope="module")
def found(lab):
    return run(lab, SCRIPT, *SERIAL, *RAISING, *THE_WORKERS, **CLIENTS)


def test_it_has_the_serial_answer_where_that_is_known(found):
    assert {x: found[x][0] for x in SERIAL} == {x: found[x][1] for x in SERIAL}
    assert found["declared -"][0] == {"workers": 1, "clients": 3, "differs": 3}


def test_it_raises_for_a_value_that_stayed_in_the_client(found, lab):
    remedies = {x: f'Put "{x.split()[1].upper()}" in your script' for x in RAISING}
    assert {x: found[x][0] for x in RAISING if remedies[x] not in str(found[x][0])} == {}
    kept = b"".join(x.read_bytes() for x in lab.folder.rglob("*") if x.is_file())
    assert CLIENTS["SET_UNUSED"].encode() not in kept


def test_credentials_and_libraries_own_settings_are_the_workers(found):
    assert {x: found[x][0] for x in THE_WORKERS} == THE_WORKERS


def test_a_library_that_was_imported_beforehand_has_not_taken_the_workers(lab):
    """It has enough modules for the worker to warm an executor with it when a script ends."""
    (package := lab.folder / lab.both["PYTHONPATH"] / "large").mkdir()
    for number in range(100):
        (package / f"m{number}.py").touch()
    (package / "__init__.py").write_text(
        f"import os\nfrom . import {', '.join(f'm{n}' for n in range(100))}\n"
        "SCALE = os.getenv('LAB_WORKERS', '1')\ndef scale(): return SCALE"
    )
    source = """
        import json, sys, large, tidegraph
        with tidegraph.Client(sys.argv[1], progress=False) as client:
            print(json.dumps(client.submit(large.scale).result()))
    """
    assert [run(lab, source) for _ in range(2)] == ["1", "1"]
