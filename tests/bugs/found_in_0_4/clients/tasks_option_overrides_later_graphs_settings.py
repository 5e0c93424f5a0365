"""An option that a task once set stays in force for later graphs, though the script has reset it.

A helper calls xarray.set_options(arithmetic_join="outer"). The script sets "inner" again, and its
next graph still joins the outer way, with no error. pandas' options and np.seterr do the same.
Promises: P28, P1. Tasks see these settings as they were when their graph was submitted. The manual
says that a task's change to a module stays in its process, but not that it beats the script's.
Cause: executor.settings.Settings.switch returns early if the new graph's capture equals the last
one's, whatever tasks have set since. pandas and NumPy are sent only where they differ from their
defaults.
Rule: apply a graph's settings, defaults too, whenever an executor turns to another graph.
Control: the helper sets its options in a with block.
"""

import kit

SCRIPT = """
import contextlib, dask, numpy as np, pandas as pd, xarray as xr
if client is None:
    dask.config.set(scheduler="sync")

def helper():
    if CONTROL:
        with xr.set_options(arithmetic_join="outer"), np.errstate(divide="raise"):
            with pd.option_context("display.precision", 1):
                return
    xr.set_options(arithmetic_join="outer")
    np.seterr(divide="raise")
    pd.set_option("display.precision", 1)

def anomaly():
    tas = xr.DataArray([281.0, 282.0], {"year": [2000, 2001]})
    return (tas - tas[:1]).values.tolist()

dask.delayed(helper)().compute()
xr.set_options(arithmetic_join="inner")
np.seterr(divide="warn")
pd.reset_option("display.precision")
say("xarray", dask.delayed(anomaly)().compute)
say("numpy", dask.delayed(lambda: np.geterr()["divide"])().compute)
say("pandas", dask.delayed(lambda: pd.Series([1 / 3]).to_string())().compute)
"""

try:
    kit.compare({}, SCRIPT)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise
