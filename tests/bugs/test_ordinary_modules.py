"""Ordinary modules that give another answer than a serial run, or none."""

import subprocess
import sys

import pytest

from tests.bugs.marks import expect, open_bug
from tests.bugs.test_module_copies import (  # noqa: F401
    COMPARES,
    cluster,
    expect_right_or_a_remedy,
    outcome,
)
from tests.support.shell import start_script
from tidegraph import LocalCluster

# ruff: noqa: F811

pytestmark = pytest.mark.slow

EXCUSED = {
    "numba": "import numba\nnumba.config.DISABLE_JIT = True\n"
    "def get(): return numba.njit(lambda x: x + x)(2**62)",
    "logging": "import logging, os, warnings\nlogging.basicConfig(filename='log')\n"
    "logging.captureWarnings(True)\ndef get():\n    size = os.path.getsize('log')\n"
    "    warnings.simplefilter('always'), warnings.warn('a bad station')\n"
    "    return os.path.getsize('log') > size",
    "sys": "import sys\nsys.modules['wave'] = None\ndef get():\n    try: import wave\n"
    "    except ImportError: return 'without'",
}


@pytest.mark.parametrize("library", EXCUSED)
def test_a_set_up_of_a_library_that_partly_travels_is_right_or_raises(outcome, library):
    expect_right_or_a_remedy(outcome(EXCUSED[library]))


@open_bug("V180: all of `signal` is taken to be of no concern to a task")
def test_a_modules_handler_of_a_signal_is_right_or_raises(outcome):
    module = "import signal\nsignal.signal(signal.SIGALRM, signal.SIG_IGN)\n"
    expect_right_or_a_remedy(outcome(module + "def get(): signal.raise_signal(signal.SIGALRM)"))


def test_a_class_that_its_base_registers_is_right_or_raises(outcome):
    module = "import yaml\nclass Site(yaml.YAMLObject): yaml_tag = '!Site'\n"
    module += "SITE = Site()\nSITE.height = 2\n"
    expect_right_or_a_remedy(outcome(module + "def get(): return yaml.dump(SITE)"))


def test_a_change_to_a_librarys_class_through_an_instance_is_right_or_raises(outcome):
    module = "from pandas.tseries.holiday import USFederalHolidayCalendar as C\nDAYS = C()\n"
    module += "DAYS.rules.pop(0)\ndef get(): return len(C().holidays('2020', '2021'))"
    expect_right_or_a_remedy(outcome(module))


@pytest.mark.parametrize("whose", ["the operator's", "the script's"])
def test_variables_that_own_code_hands_to_a_library_are_the_scripts(tmp_path, monkeypatch, whose):
    (tmp_path / "h.py").write_text(
        "import configparser, os\ndef get():\n"
        "    return configparser.ConfigParser(os.environ, strict=False).defaults().get('scenario')"
    )
    monkeypatch.setenv("SCENARIO", "the operator's")
    with LocalCluster(1, slots=1, dashboard_address=None) as own:
        monkeypatch.delenv("SCENARIO")
        if whose == "the script's":
            monkeypatch.setenv("SCENARIO", whose)
        script = start_script(tmp_path, COMPARES.format(""), own.cluster_file, cwd=tmp_path)
        shown = script.communicate()[0].strip()
    assert script.returncode == 0
    expect(not shown.startswith("('wrong'"), shown)


def test_a_variable_that_a_library_names_from_a_prefix_is_the_scripts(tmp_path, monkeypatch):
    (tmp_path / "h.py").write_text(
        "import click\n@click.command()\n@click.option('--scale', default=1)\n"
        "def main(scale): return scale\n"
        "def get(): return main([], auto_envvar_prefix='LAB', standalone_mode=False)"
    )
    with LocalCluster(1, slots=1, dashboard_address=None) as own:
        monkeypatch.setenv("LAB_SCALE", "10")
        script = start_script(tmp_path, COMPARES.format(""), own.cluster_file, cwd=tmp_path)
        shown = script.communicate()[0].strip()
    assert script.returncode == 0
    expect(not shown.startswith("('wrong'"), shown)


@open_bug("N210: any call of an unknown library with compiled code may be a set-up")
def test_a_constant_that_a_compiled_library_works_out_is_not_refused(outcome):
    module = "import google_crc32c\nSUM = google_crc32c.value(b'a')\ndef get(): return SUM"
    shown = outcome(module)
    expect(shown == "right", shown)


@open_bug("N211: a copy of a class is made without what its library demands")
def test_a_declarative_model_can_be_used(outcome):
    module = "import sqlalchemy as s, sqlalchemy.orm\nBase = s.orm.declarative_base()\n"
    module += "class Site(Base): __tablename__, id = 'site', s.Column(s.Integer, primary_key=True)"
    shown = outcome(module + "\ndef get(): return str(s.select(Site))")
    expect(shown == "right", shown)


@open_bug("N213: a script's `ctypes` library is pickled, and fails without naming the cause")
def test_a_scripts_ctypes_library_is_right_or_named(outcome):
    script = """
        import ctypes, sys, dask, tidegraph
        LIBC = ctypes.CDLL("libc.so.6")
        with tidegraph.Client(sys.argv[1], progress=False):
            try:
                print(dask.delayed(lambda: LIBC.abs(-2))().compute())
            except Exception as error:
                print(error)
    """
    shown = outcome("", script)
    expect(shown == "2" or "LIBC" in shown, shown)


COUNTS_CALLS = """
import cProfile, h
from tidegraph.client import set_ups
with cProfile.Profile() as profile:
    set_ups.refusals({"h": h})
print(sum(x.callcount for x in profile.getstats()))
"""


def test_judging_an_unknown_library_is_linear_in_its_size(tmp_path):
    def calls(size):
        (library := tmp_path / str(size) / "lab").mkdir(parents=True)
        for i in range(size):
            source = "MEMO = {}\ndef of(x):\n    if x not in MEMO: MEMO[x] = x\n    return MEMO[x]"
            (library / f"m{i}.py").write_text(source)
        names = ", ".join(f"m{i}" for i in range(size))
        (library / "__init__.py").write_text(
            f"__tidegraph_library__ = True\nfrom . import {names}\n"
            f"def total(): return sum(x.of(1) for x in ({names}))"
        )
        (library.parent / "h.py").write_text("import lab\nX = lab.total()")
        return int(
            subprocess.check_output([sys.executable, "-c", COUNTS_CALLS], cwd=library.parent)
        )

    few, many = calls(20), calls(60)
    expect(many < 4 * few, f"{many} calls for {few}")
