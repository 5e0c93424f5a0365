"""A numba function is sent only while its globals are those that it was compiled with."""

import runpy

import numpy as np
import pytest

from tidegraph import GraphError
from tidegraph.values.codec import SuppliedPickler, encode

numba = pytest.importorskip("numba")
pytestmark = pytest.mark.slow

SOURCES = {
    "njit": "f = numba.njit(lambda i: SCALE * WEIGHTS[i])",
    "folded": "f = numba.vectorize(['f8(i8)'])(lambda i: i * SCALE * WEIGHTS[1])",
    "called": "g = numba.njit(lambda i: SCALE * WEIGHTS[i]); f = numba.njit(lambda i: g(i))",
    "generalised": """
@numba.guvectorize(["(i8, f8[:])"], "()->()")
def f(i, out):
    out[0] = SCALE * WEIGHTS[i]
""",
    "parallel": """
@numba.njit(parallel=True)
def f(i):
    if i < 0:
        raise ValueError("negative")
    total = 0.0
    for j in numba.prange(3):
        total += SCALE * WEIGHTS[j] + LARGE[j]
    return total + np.sort(WEIGHTS * 2)[i]
""",
}


def compiled(kind):
    named = {"numba": numba, "np": np, "SCALE": 2.5, "WEIGHTS": np.arange(5.0, 8)}
    named["LARGE"] = np.ones(200_000)
    exec(SOURCES[kind], named)
    named["f"].compile("(i8,)") if kind == "parallel" else named["f"](1)
    return named


@pytest.mark.parametrize("change", ["SCALE = 5.0", "WEIGHTS[1] = 9"])
@pytest.mark.parametrize("kind", list(SOURCES)[:-1])
def test_one_whose_global_has_changed_is_refused(client, kind, change):
    exec(change, named := compiled(kind))
    with pytest.raises(GraphError, match=f"{change[:5]}.* has changed since numba compiled"):
        client.submit(eval("lambda: f(1)", named))


@pytest.mark.parametrize("kind", SOURCES)
def test_an_equal_value_is_no_change(kind):
    exec("SCALE, WEIGHTS = SCALE + 0, WEIGHTS.copy()", named := compiled(kind))
    assert encode(named["f"], None, SuppliedPickler)


def test_one_that_only_tasks_have_compiled_counts_too(client):
    named = {"numba": numba, "SCALE": 2}
    scaled = eval("numba.njit(lambda x: x * SCALE)", named)
    assert client.submit(scaled, 1).result() == 2
    named["SCALE"] = 5
    with pytest.raises(GraphError, match="SCALE has changed"):
        client.submit(scaled, 2)


@pytest.mark.parametrize("change", ["", "SCALE = 5.0", "WEIGHTS[1] = 9"])
def test_so_does_one_that_came_from_numbas_cache(tmp_path, change):
    (script := tmp_path / "script.py").write_text("""
import numba, numpy as np
SCALE, WEIGHTS = 2.5, np.arange(5.0, 8)
@numba.njit(cache=True)
def g(i): return np.sort(WEIGHTS * 2)[i]
@numba.njit(cache=True)
def f(i):
    if i < 0: raise ValueError("below 0")
    return SCALE * WEIGHTS[i] + g(i)
f(1)
""")
    _, f = (runpy.run_path(str(script), run_name="__main__")["f"] for _ in range(2))
    assert f.stats.cache_hits
    exec(change, f.py_func.__globals__)
    if change:
        with pytest.raises(ValueError, match="has changed since numba compiled"):
            encode(f, None, SuppliedPickler)
    else:
        assert encode(f, None, SuppliedPickler)
