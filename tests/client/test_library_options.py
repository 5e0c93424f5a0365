"""The options of a library that follows a convention, or that is registered, reach tasks."""

import subprocess
import sys
import textwrap

import pytest

from tests.support.shell import start_script
from tidegraph import LocalCluster, register_options

SCRIPT = """
import sys, dask, tidegraph
{imports}
def look():
{look}
with tidegraph.Client(sys.argv[1], progress=False) as client:
    usual = look()
{change}
    serial = look()
    assert serial != usual, serial
    found = [dask.delayed(look)().compute(), client.submit(look).result()]
    found += client.gather(client.map(lambda _: look(), [0]))
    assert found == [serial] * 3, (found, serial)
{undo}
    assert (found := client.submit(look, pure=False).result()) == look() != serial, found
"""
YEARLY_MAXIMUM = """
days = xr.date_range("2001-01-01", "2001-12-31")
values = np.random.default_rng(0).normal(290, 5, len(days))
values[100:110] = np.nan
attrs = {"units": "K", "standard_name": "air_temperature", "cell_methods": "time: maximum"}
result = xclim.atmos.tx_max(xr.DataArray(values, {"time": days}, attrs=attrs), freq="YS")
return str(float(xr.merge([result]).tx_max[0]))
"""
IN_A_THREAD = """
with concurrent.futures.ThreadPoolExecutor() as pool:
    sklearn = pool.submit(__import__, "sklearn").result()
return sklearn.get_config()["assume_finite"]
"""
# What a script imports, what its task does, a change that shows there, and how it is undone.
LIBRARIES = {
    "xclim": (
        "import numpy as np, xarray as xr, xclim",
        YEARLY_MAXIMUM,
        "xclim.set_options(check_missing='pct', missing_options={'pct': {'tolerance': 0.05}})",
        "xclim.set_options(missing_options={'pct': {'tolerance': 0.01}})",
    ),
    "scikit-learn": (
        "import sklearn, sklearn.preprocessing as p",
        "return type(p.StandardScaler().fit_transform([[1], [2]])).__name__",
        "sklearn.set_config(transform_output='pandas')",
        "sklearn.set_config(transform_output='default')",
    ),
    "scikit-learn, which a task's thread imports": (
        "import concurrent.futures, sklearn",
        IN_A_THREAD,
        "sklearn.set_config(assume_finite=True)",
        "sklearn.set_config(assume_finite=False)",
    ),
    "rioxarray, which binds its table anew": (
        "import rioxarray, rioxarray._options as o",
        "return o.get_option('export_grid_mapping')",
        "with rioxarray.set_options(): pass\nrioxarray.set_options(export_grid_mapping=False)",
        "rioxarray.set_options(export_grid_mapping=True)",
    ),
    "cf_xarray": (
        "import cf_xarray, xarray as xr",
        "try: return xr.Dataset({'elev': ('x', [1])}).cf['ssh'].name\nexcept KeyError: return",
        "cf_xarray.set_options(custom_criteria={'ssh': {'name': 'elev$'}})",
        "cf_xarray.set_options(custom_criteria=[])",
    ),
    "a style of Matplotlib's": (
        "import matplotlib.pyplot as plt",
        "axes = plt.figure().gca()\nreturn axes.get_facecolor(), axes.plot(1)[0].get_color()",
        "plt.style.use('ggplot')",
        "plt.rcdefaults()",
    ),
    "a backend of Matplotlib's": (
        "import matplotlib.pyplot as plt\nplt.switch_backend('agg')",
        "return type(plt.figure().canvas).__name__",
        "plt.switch_backend('pdf')",
        "plt.switch_backend('agg')",
    ),
    "a theme of seaborn's": (
        "import matplotlib as m, seaborn",
        "return m.colors.to_hex('b'), m.rcParams['axes.grid']",
        "seaborn.set_theme()",
        "seaborn.set_color_codes('reset'); m.rcdefaults()",
    ),
    "Zarr's donfig": (
        "import zarr",
        "return zarr.create_array({}, shape=(2, 2), dtype='f8').order",
        "zarr.config.set({'array.order': 'F'})",
        "zarr.config.refresh()",
    ),
    "donfig in a submodule": (
        "import swaths.config",
        "return swaths.config.config.get('radius')",
        "swaths.config.config.set(radius=2)",
        "swaths.config.config.refresh()",
    ),
    "a registered one": (
        "import calendar as c\n"
        "read, write = lambda: {'day': c.firstweekday()}, lambda x: c.setfirstweekday(x['day'])\n"
        "tidegraph.register_options('calendar', read, write)",
        "return __import__('calendar').weekheader(2)",
        "c.setfirstweekday(6)",
        "c.setfirstweekday(0)",
    ),
}
INSTALLED = {
    "swaths/__init__.py": "",
    "swaths/config.py": "import donfig\nconfig = donfig.Config('swaths', [{'radius': 1}])",
    "keeper.py": "def get_config(): raise SystemExit('read')\ndef set_config(key, value): pass",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With some more libraries, as ``pip install --user`` leaves them."""
    base = tmp_path_factory.mktemp("base")
    folder = base / "lib" / "python{}.{}".format(*sys.version_info) / "site-packages"
    for name, text in INSTALLED.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONUSERBASE", str(base))
        patch.setenv("PYTHONPATH", str(folder), prepend=":")
        with LocalCluster(1, dashboard_address=None) as one_executor:
            yield one_executor


def succeeds(folder, cluster, source):
    script = start_script(folder, source, cluster.cluster_file, stderr=subprocess.PIPE, cwd=folder)
    errors = script.communicate()[1]
    assert script.returncode == 0, errors
    assert "IgnoredOptionWarning" not in errors


@pytest.mark.parametrize("name", LIBRARIES)
def test_options_reach_tasks_as_they_are_at_each_submission(tmp_path, cluster, name):
    imports, *parts = LIBRARIES[name]
    look, change, undo = (textwrap.indent(x, "    ") for x in parts)
    succeeds(tmp_path, cluster, SCRIPT.format(imports=imports, look=look, change=change, undo=undo))


def test_no_library_is_imported_for_its_options_and_no_namesake_is_called(tmp_path, cluster):
    source = """
        import sys, keeper, matplotlib.style, sklearn, tidegraph
        sklearn.set_config(assume_finite=True), matplotlib.style.use("ggplot")
        with tidegraph.Client(sys.argv[1]) as client:
            modules = client.submit(lambda: set(sys.modules)).result()
        assert not modules & {"cycler", "matplotlib", "sklearn"}
    """
    with LocalCluster(1, dashboard_address=None) as cold:  # which no earlier script has warmed
        succeeds(tmp_path, cold, source)


def test_the_users_matplotlibrc_reaches_tasks_in_another_folder(tmp_path, cluster):
    (tmp_path / "matplotlibrc").write_text("font.size: 7")
    source = """
        import os, sys, matplotlib, tidegraph
        os.chdir("/")
        with tidegraph.Client(sys.argv[1]) as client:
            assert client.submit(lambda: matplotlib.rcParams["font.size"]).result() == 7
    """
    succeeds(tmp_path, cluster, source)


@pytest.mark.parametrize("wrong", [(sys, dict, print), ("a b", dict, print), ("sys", {}, print)])
def test_a_wrong_registration_is_refused(wrong):
    with pytest.raises(TypeError):
        register_options(*wrong)
