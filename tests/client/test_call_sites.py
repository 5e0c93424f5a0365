"""Bytecode differs between Pythons, so this needs only pytest and the one file that it tests."""

import runpy
import textwrap
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace

import pytest

SOURCE = Path(__file__).parents[2] / "src" / "tidegraph" / "client" / "call_sites.py"
call_sites = SimpleNamespace(**runpy.run_path(str(SOURCE)))  # tidegraph: script only

COMPLETE = [
    "return x.compute()",
    "return x.compute(*[], **{'a': 1})",
    "return x.compute(a=1)",
    "return (\n  x\n  .compute()\n)",
    "return x.values",
    "x.compute()",
    "y = x.compute()\nreturn y",
    "f = x.compute\nreturn f(a=1)",
    "if x:\n  x.compute()",
    "return x.compute() if x else None",
    "if x:\n  y = x.compute()\nelse:\n  y = 1\nreturn y",
    "try:\n  return x.compute()\nexcept KeyError:\n  return 1",
    "try:\n  y = x.compute()\nexcept KeyError:\n  y = 1\nreturn y",
    "try:\n  return x.compute()\nfinally:\n  str(x)",
    "with xr.open_dataset('a') as d:\n  return x.compute()",
    "with xr.open_dataset('a') as d:\n  y = x.compute()\nreturn y",
    "with xr.open_dataset('a'), xr.open_dataset('b'):\n  x.compute()",
]
INCOMPLETE = [
    "return x.compute() + 1",
    "return (\n  x.compute()\n  + 1\n)",
    "return (\n  x.compute()\n  .real\n)",
    "return (\n  x.compute()\n  .sum()\n)",
    "return x.compute() or 1",
    "return x.compute(), 1",
    "return list(map(x.compute, [1]))",
    "f = list; return f(map(x.compute, [1]))",
    "return sorted([1], key=x.compute)",
    "x.compute()\nstr(x)",
    "y = x.compute()\nreturn x",
    "for _ in 'ab':\n  x.compute()",
    "while x:\n  x.compute()",
    "try:\n  x.compute()\nexcept KeyError:\n  pass\nelse:\n  str(x)",
    "y = 0\ntry:\n  y = x.compute()\nfinally:\n  str(y)\nreturn y",
    "with transaction():\n  return x.compute()",
    "with transaction(), xr.open_dataset('a'):\n  return x.compute()",
    "with xr.open_dataset('a'), transaction():\n  x.compute()",
    "with transaction(xr.open_dataset('a')):\n  x.compute()",
    "with xr.open_dataset('a'):\n  x.compute()\nstr(x)",
]


class Lazy:
    def compute(self, *_, **__):
        raise ValueError

    @property
    def values(self):
        raise ValueError


@pytest.mark.parametrize("body", COMPLETE + INCOMPLETE)
def test_a_caller_is_complete_only_if_it_had_nothing_left_to_do(body):
    space = {"xr": SimpleNamespace(open_dataset=nullcontext), "transaction": nullcontext}
    exec(f"def caller(x):\n{textwrap.indent(body, '  ')}", space)
    with pytest.raises(ValueError) as caught:
        space["caller"](Lazy())
    frame, place = caught.tb.tb_next.tb_frame, caught.tb.tb_next.tb_lasti
    is_direct = call_sites.is_direct(frame, place, {"compute", "values"})
    assert (is_direct and call_sites.only_returns(frame, place)) == (body in COMPLETE)
