"""A task's warnings meet the script's filters."""

import warnings

import dask
import pytest

from tests.support.shell import start_script
from tidegraph import TaskError


def test_tasks_follow_the_filters_of_their_own_submission(client):
    class Own(RuntimeWarning):
        pass

    def is_raised(text, category):
        try:
            warnings.warn(text, category, stacklevel=1)
        except Warning:
            return True
        return False

    def outcomes():
        cases = [("a", Own), ("a", Own), ("harmless", Own), ("a", UserWarning)]
        return client.compute(*(dask.delayed(is_raised)(*case) for case in cases))

    with warnings.catch_warnings(action="ignore"):
        with warnings.catch_warnings(action="error", category=RuntimeWarning):
            warnings.filterwarnings("ignore", "harmless")
            assert outcomes() == (True, True, False, False)
            with pytest.raises(TaskError, match="uncaught"):
                client.compute(dask.delayed(warnings.warn)("uncaught", RuntimeWarning))
        assert outcomes() == (False,) * 4


def warn_as(module, category):
    try:
        warnings.warn_explicit("old", category, "library.py", 1, module)
    except Warning:
        return "raised"
    return "passed"


@pytest.mark.parametrize("category", [DeprecationWarning, ImportWarning, ResourceWarning])
def test_one_that_python_ignores_is_raised_too(client, category):
    with warnings.catch_warnings(action="error", category=category):
        assert client.submit(warn_as, "library", category).result() == "raised"


@pytest.mark.parametrize(("action", "times"), [("ignore", 0), ("default", 1)])
def test_an_exception_for_one_module_holds(client, action, times):
    with warnings.catch_warnings(action="error", category=FutureWarning, record=True) as shown:
        warnings.filterwarnings(action, module="noisy")
        calls = [dask.delayed(warn_as)(x, FutureWarning) for x in ("noisy", "other")]
        assert client.compute(*calls) == ("passed", "raised")
    assert [x.category for x in shown].count(FutureWarning) == times


def test_an_import_that_the_script_has_behind_it_neither_warns_nor_adds_filters(cluster, tmp_path):
    source = """
        import sys, warnings, numpy as np, scipy.special, sre_parse, tidegraph

        def task():
            import scipy.special, sre_parse  # which is deprecated
            try:
                with scipy.special.errstate(singular="warn"):
                    scipy.special.gammaln(0)
            except scipy.special.SpecialFunctionWarning:  # which its import has always shown
                try:
                    import sre_compile
                except DeprecationWarning:
                    return "both"

        with tidegraph.Client(sys.argv[1], progress=False) as client:
            warnings.simplefilter("error")
            print(client.submit(task).result(), task())
    """
    assert start_script(tmp_path, source, cluster.cluster_file).communicate()[0] == "both both\n"
