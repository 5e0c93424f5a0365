"""Run the Dask examples of xarray's, flox's and xclim's documentation, and compare the answers.

    python -m benchmarks.parts.doc_examples FOLDER    # which has a checkout of each, by its name

Each page runs twice, a cell at a time: on Dask's threads, and on Tidegraph with only its imports
changed. After each cell, every array that it shows or assigns is computed, or a corner of it if it
is large. Data that a page would download is made up, and the largest arrays are shrunk.
"""

import ast
import contextlib
import io
import json
import os
import pickle
import re
import resource
import subprocess
import sys
import tempfile
import warnings
from pathlib import Path
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr

import tidegraph

_PAGES = [
    *(f"xarray/doc/user-guide/{name}.md" for name in ("dask", "io")),
    "xarray/doc/examples/apply_ufunc_vectorize_1d.ipynb",
    "xarray/doc/examples/ROMS_ocean_model.ipynb",
    *(f"flox/docs/source/user-stories/climatology{end}.ipynb" for end in ("", "-hourly")),
    "flox/docs/source/user-stories/large-zonal-stats.ipynb",
    *(f"xclim/docs/notebooks/{name}.ipynb" for name in ("example", "ensembles")),
]
_EDITS = {
    r"^\s*[%!].*": "",
    r"^(ds.to_netcdf.*example-data.nc.*)": r"\1; ds = ds.chunk(time=10)",  # as its text assumes
    r"np.arange\((248|86|854)\)": "np.arange(9)",
    r"xclim\.indices": "xclim.compute",  # its name since 1.0
    r'freq="H"': 'freq="h"',  # which pandas has dropped
    r"xr\.tutorial\.\w+_dataset\(|xr\.open_dataset\(\s*(?=data_url)": "made_up(",
    r"721, 1440\), chunks=\(744, 50, 1440\)": "72, 144), chunks=(744, 5, 144)",
    r"14532, 720, 1440": "14532, 9, 240",
    r'"y": 560_000, "x": 1440_000': '"y": 300, "x": 400',
    r'"y": 10_000, "x": 10_000': '"y": 100, "x": 100',
}
_THEIR_IMPORT = r"^from (dask\.)?distributed import"
_NO_CLIENT = "from unittest import mock; Client = performance_report = mock.MagicMock()  #"
_CORNER, _MOST_BYTES = 40, 100e6


def made_up(name: str, chunks: Any = None, **_: Any) -> xr.Dataset:
    def field(coords: dict[str, Any], middle: float, scale: float, **attrs: str) -> xr.DataArray:
        blocks = [(chunks or {}).get(dim, -1) for dim in coords]
        noise = da.random.default_rng(0).random([len(c) for c in coords.values()], chunks=blocks)
        return xr.DataArray(middle + scale * noise, coords, list(coords), attrs=attrs)

    if name.startswith("ROMS"):
        sizes = {"ocean_time": 2, "s_rho": 5, "eta_rho": 170, "xi_rho": 60}
        axes = {dim: np.arange(size) for dim, size in sizes.items()}
        salt = field(axes, 30, 5)
        flat = salt.isel(ocean_time=0, s_rho=0, drop=True)
        extra = {"lon_rho": flat * 0 + salt.xi_rho, "lat_rho": flat * 0 + salt.eta_rho, "h": flat}
        fixed = {"Vtransform": 2, "hc": 20.0, "Cs_r": -salt.s_rho / 5}
        return xr.Dataset({"salt": salt, "zeta": salt.isel(s_rho=0, drop=True)}, extra | fixed)
    if name.startswith("https"):
        days = xr.date_range("1950", "2100-12-31", calendar="noleap", use_cftime=True)
        axes = {"time": days, "lat": np.arange(400, 700) / 10, "lon": np.arange(-1800, -600) / 10}
        daily = {"units": "K", "standard_name": "air_temperature"}
        return xr.Dataset(
            {
                "tasmin": field(axes, 270, 30, **daily, cell_methods="time: minimum"),
                "tasmax": field(axes, 285, 30, **daily, cell_methods="time: maximum"),
                "pr": field(axes, 0, 1e-4, units="kg m-2 s-1", standard_name="precipitation_flux"),
            }
        )
    axes = {"time": xr.date_range("2013", periods=40), "lat": np.arange(75.0, 14, -2.5)}
    air = field(axes | {"lon": np.arange(200.0, 331, 2.5)}, 260, 40).load()
    if name == "rasm":
        air = air.rename(lat="y", lon="x")
        return xr.Dataset({"Tair": air}, dict.fromkeys(["xc", "yc"], air.isel(time=0, drop=True)))
    return xr.Dataset({"air": air})


def _cells(page: Path) -> list[str]:
    if page.suffix == ".ipynb":
        cells = json.loads(page.read_text())["cells"]
        return ["".join(cell["source"]) for cell in cells if cell["cell_type"] == "code"]
    found = re.findall(r"^```\{code-cell\}[^\n]*\n(.*?)^```", page.read_text(), re.M | re.S)
    return [re.sub(r"\A(---.*?---|(:[^\n]*\n)+)", "", cell, flags=re.S) for cell in found]


def _computed(value: Any) -> Any:
    if isinstance(value, da.Array):
        value = xr.DataArray(value)
    if not isinstance(value, xr.DataArray | xr.Dataset):
        return None
    if value.nbytes > _MOST_BYTES:
        value = value.isel(dict.fromkeys(value.dims, slice(_CORNER)))
    return value.compute().copy(deep=True).drop_encoding()


def _run_cell(cell: str, scope: dict[str, Any]) -> dict[str, Any]:
    before, tree = dict(scope), ast.parse(cell)
    if tree.body and isinstance(last := tree.body[-1], ast.Expr):
        tree.body[-1] = ast.Assign([ast.Name("shown", ast.Store())], last.value)
    exec(compile(ast.fix_missing_locations(tree), "cell", "exec"), scope)
    return {name: _computed(x) for name, x in list(scope.items()) if before.get(name) is not x}


def _run_page(page: Path, ours: bool) -> tuple[list[Any], int]:
    """Each cell's arrays or its error, and how many graphs the page's last cluster was given."""
    edits = _EDITS | {_THEIR_IMPORT: "from tidegraph import" if ours else _NO_CLIENT}
    scope: dict[str, Any] = {"__name__": "__main__", "made_up": made_up}
    outcomes: list[Any] = []
    np.random.seed(0)
    with tidegraph.Client(n_workers=2) if ours else contextlib.nullcontext():
        for cell in _cells(page):
            for old, new in edits.items():
                cell = re.sub(old, new, cell, flags=re.M)
            try:
                with contextlib.redirect_stdout(io.StringIO()):
                    outcomes.append(_run_cell(cell, scope))
            except Exception as error:
                outcomes.append(f"{type(error).__name__}: {str(error)[:200]}")
        counters = tidegraph.get_client().status().cluster.counters if ours else {}
    return outcomes, counters.get("graphs submitted", 0)


def _difference(theirs: dict[str, Any], ours: Any) -> str:
    if isinstance(ours, str):
        return ours
    for name, value in theirs.items():
        if value is not None and not (ours.get(name) is not None and value.equals(ours[name])):
            return f"{name} differs"
    return ""


def main() -> None:
    if len(sys.argv) == 3:
        warnings.simplefilter("ignore")
        resource.setrlimit(resource.RLIMIT_DATA, (8 << 30, 8 << 30))  # rather than take the machine
        outcome = _run_page(Path(sys.argv[1]), sys.argv[2] == "tidegraph")
        Path("outcome").write_bytes(pickle.dumps(outcome))
        return
    variables = {"MPLBACKEND": "agg", "DASK_NUM_WORKERS": "4", "PYTHONPATH": os.getcwd()}
    for page in _PAGES:
        runs = []
        for engine in ("threads", "tidegraph"):
            with tempfile.TemporaryDirectory() as folder:
                command = [sys.executable, "-m", __spec__.name, Path(sys.argv[1], page), engine]
                subprocess.run(command, cwd=folder, env=os.environ | variables, check=True)
                runs.append(pickle.loads(Path(folder, "outcome").read_bytes()))
        (theirs, _), (ours, graphs) = runs
        working = [number for number, outcome in enumerate(theirs) if not isinstance(outcome, str)]
        wrong = {n: text for n in working if (text := _difference(theirs[n], ours[n]))}
        same = len(working) - len(wrong)
        print(f"{page}: {len(theirs)} cells, {len(working)} run, {same} the same; {graphs} graphs")
        for number, outcome in enumerate(theirs):
            if number in wrong or number not in working:
                where = "ONLY HERE" if number in wrong else "on threads too"
                print(
                    f"    cell {number}, {where}: {wrong.get(number, outcome)!r:.150}", flush=True
                )


if __name__ == "__main__":
    main()
