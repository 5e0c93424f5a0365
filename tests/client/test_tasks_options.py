"""An option that a task sets does not outlast its graph, and one that an import sets does."""

# ruff: noqa: F811

import decimal

import dask
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from tests.client.test_module_values import load, lone, run  # noqa: F401

OPTIONS = {
    "xarray": (lambda: xr.set_options(display_width=9), lambda: xr.get_options()["display_width"]),
    "dask": (lambda: dask.config.set({"array.svg.size": 9}), lambda: dask.config.get("array.svg")),
    "errors": (lambda: np.seterr(divide="raise"), np.geterr),
    "printing": (lambda: np.set_printoptions(precision=1), lambda: str(np.ones(1) / 3)),
    "pandas": (lambda: pd.set_option("display.width", 9), lambda: pd.get_option("display.width")),
    "decimal": (lambda: setattr(decimal.getcontext(), "prec", 2), lambda: decimal.Decimal(1) / 3),
}


@pytest.mark.parametrize("library", OPTIONS)
def test_the_next_graph_has_the_scripts(run, library):
    change, look = OPTIONS[library]
    expected = run(look)
    assert run(lambda: (change(), look())[1]) != expected
    assert run(look) == expected == look()


def test_what_a_set_up_sets_is_in_every_graph_and_it_is_not_called_needlessly(run, load):
    helper = load("""
        import numpy
        CALLS = []
        def __tidegraph_setup__(): CALLS.append(numpy.seterr(divide="raise"))
        def get(): return numpy.geterr()["divide"], len(CALLS)
        def change(): numpy.seterr(divide="ignore")
    """)
    assert [run(helper.get) for _ in range(3)] == [("raise", 1)] * 3
    run(helper.change)
    assert run(helper.get) == ("raise", 2)


def test_what_a_tasks_import_sets_stays(run, load, tmp_path):
    (tmp_path / "strict.py").write_text("import numpy\nnumpy.seterr(divide='raise')")

    def look():
        return __import__("strict") and np.geterr()["divide"]

    assert [run(look) for _ in range(3)] == ["raise"] * 3
