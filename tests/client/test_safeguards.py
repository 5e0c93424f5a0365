"""With a release that nobody has tested, an operation is either shown to be guarded or refused."""

import importlib
import operator
import os
import re
import shutil
import subprocess
import sys
import textwrap
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from dask.dataframe.dask_expr import _shuffle

from tidegraph import Client, GraphError, library_hooks
from tidegraph.integrations.dask.frames import serial_names
from tidegraph.integrations.safeguards import checks, drills, registry
from tidegraph.integrations.writers import writers

ROOT = Path(__file__).parents[2]


def test_the_tested_releases_are_the_pinned_ones():
    """After ``make pins``, copy them to ``registry.TESTED``, once this file's other tests pass."""
    pins = (ROOT / "constraints.txt").read_text()
    for library, versions in registry.TESTED.items():
        package = registry.PACKAGES.get(library, library)
        pinned = tuple(re.findall(rf"^{package}==(\S+)", pins, re.I | re.M))
        assert versions == pinned or library == "python"


def test_every_entry_exists():
    for safeguard in registry.SAFEGUARDS:
        for module, _, name in (entry.partition(":") for entry in safeguard.entries):
            if not name.endswith("_async"):  # which older releases lack
                assert callable(operator.attrgetter(name)(importlib.import_module(module)))


def test_every_hook_is_in_the_registry(client, tmp_path):
    def hooked():
        import gc

        from tidegraph.integrations.writers.zarr import zarr_fences

        zarr_fences.install()
        tables = [x for x in gc.get_objects() if type(x) is library_hooks.Hooks]
        return {
            target
            for table in {*tables, *library_hooks.Hooks.all_active()}
            for target in table.targets
        }

    gains = (x for speedup in registry.SPEEDUPS for x in speedup.targets)
    known = {*registry.PUBLIC, *(name for x in gains for name in x.split(" | "))}
    known |= {f"fsspec.{x}CacheFileSystem._download_async" for x in ("WholeFile", "Simple")}
    known |= {"fsspec._tempfile"}  # these three are drilled in the releases that have them
    known |= {"dask.Layer"}  # whose drill looks at the outcome
    known |= {"zarr.Array._get_selection", "zarr.Array._get_basic_selection_zd"}  # of Zarr 2
    for number, safeguard in enumerate(registry.SAFEGUARDS):
        known.update(safeguard.wrapped)
        if safeguard.drill != "divisions":  # which names none
            (folder := tmp_path / str(number)).mkdir()
            with library_hooks.noting(set()):
                steps = list(getattr(drills, safeguard.drill)(folder))
            known.update(x for step in steps for wanted in step for x in wanted.split(" | "))
    targets = {x for table in library_hooks.Hooks.all_active() for x in table.targets}
    unknown = (targets | client.submit(hooked).result()) - known
    assert not unknown, f"say in the registry what these are for: {' '.join(sorted(unknown))}"


def test_no_drill_depends_on_what_the_program_has_configured(client):
    of_dask = {"dataframe.shuffle.method": "p2p", "array.rechunk.method": "p2p"}
    of_zarr = {"default_zarr_format": 2, "array.read_missing_chunks": False}
    with dask.config.set(of_dask), zarr.config.set(of_zarr | {"array.write_empty_chunks": True}):
        assert [fault for x in registry.SAFEGUARDS if (fault := checks.fault_of(x))] == []


def run(*arguments, path=""):
    variables = os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, [str(path), str(ROOT)]))}
    command = [sys.executable, *map(str, arguments)]
    return subprocess.run(command, env=variables, capture_output=True, text=True)


def doctor(path=""):
    ran = run("-c", "from tidegraph.cli import main; main()", "doctor", path=path)
    return ran.returncode, ran.stdout.splitlines()[1:]


def test_the_doctor_finds_everything_guarded_here():
    status, lines = doctor()
    assert [line for line in lines if not line.startswith("guarded")] == [] and status == 0
    assert len(lines) == sum(len(safeguard.processes) for safeguard in registry.SAFEGUARDS)


def release(folder, library, *renamed):
    """A copy of the library, as release 99.1.0, in which some private names have changed."""
    source = Path(importlib.import_module(library).__file__).parent
    shutil.copytree(source, copy := folder / library, ignore=shutil.ignore_patterns("tests"))
    for path in copy.rglob("*.py") if renamed else ():
        text, count = re.subn(rf"\b({'|'.join(renamed)})\b", r"\1_anew", path.read_text())
        if count:
            path.write_text(text)
    for path in copy.glob("_version.py"):
        path.write_text(path.read_text().replace(checks.version_of(library), "99.1.0"))
    (about,) = source.parent.glob(f"{library}-*.dist-info")
    about = shutil.copytree(about, folder / f"{library}-99.1.0.dist-info") / "METADATA"
    about.write_text(re.sub(r"(?m)^Version: .*", "Version: 99.1.0", about.read_text()))


def outcomes(path, tmp_path, *statements):
    """Of each statement, in a script with a client and that release: "ok", or its refusal."""
    (script := tmp_path / "script.py").write_text(
        textwrap.dedent(f"""
            import os, warnings
            import dask, dask.array as da, numpy as np, tidegraph, xarray as xr, zarr
            warnings.simplefilter("error")
            os.chdir({str(tmp_path)!r})
            data = xr.Dataset({{"v": ("time", da.arange(4.0, chunks=2))}})
            plain = dict(consolidated=False)
            with tidegraph.Client(n_workers=1) as client:
                for statement in {statements!r}:
                    try:
                        exec(statement)
                        print("ok")
                    except tidegraph.GraphError as error:
                        print(" ".join(str(error).split()))
        """)
    )
    ran = run(script, path=path)
    assert ran.returncode == 0, ran.stderr
    return ran.stdout.splitlines()


@pytest.fixture
def site(tmp_path_factory):
    """Named so that its packages are not taken for the script's own modules."""
    (folder := tmp_path_factory.mktemp("release") / "site-packages").mkdir()
    return folder


def test_a_release_that_has_kept_our_targets_stops_nothing(site, tmp_path):
    for library in ("zarr", "xarray", "fsspec"):
        release(site, library)
    statements = (
        "data.to_zarr('a', **plain)",
        "data.to_zarr('a', append_dim='time', **plain)",
        "assert xr.open_zarr('a', **plain).v.sum() == 12",
        "client.submit(lambda: zarr.create_array('b', data=np.ones(2))).result()",
        "assert list(zarr.open('b')) == [1, 1]",
        "data.to_netcdf('c.nc'); assert xr.load_dataset('c.nc').v.sum() == 6",
        "import fsspec; fsspec.open(f'simplecache::file://{os.getcwd()}/c.nc').open().close()",
    )
    assert outcomes(site, tmp_path, *statements) == ["ok"] * len(statements)


def test_only_the_operation_that_lost_its_safeguard_is_refused(site, tmp_path):
    release(site, "zarr", "_save_metadata", "_write_metadata")
    saved, read, made = outcomes(
        site,
        tmp_path,
        "data.to_zarr('a', **plain)",
        "assert xr.open_zarr('a', **plain).v.sum() == 6",
        "client.submit(zarr.zeros, 2, store=os.path.abspath('b')).result()",
    )
    assert saved == read == "ok" and not (tmp_path / "b").exists()
    assert "making a Zarr array is refused with zarr 99.1.0" in made
    assert f"Install zarr=={registry.TESTED['zarr'][sys.version_info >= (3, 13)]}" in made


def test_a_refused_save_leaves_the_previous_store(site, tmp_path):
    xr.Dataset({"v": ("time", [7.0])}).to_zarr(tmp_path / "a", consolidated=False)
    release(site, "xarray", "_open_existing_array")
    saved, other = outcomes(
        site, tmp_path, "data.to_zarr('a', mode='w', **plain)", "data.to_netcdf('b.nc')"
    )
    assert "to_zarr is refused with xarray 99.1.0" in saved and other == "ok"
    assert zarr.open_array(tmp_path / "a/v")[:].tolist() == [7]


@pytest.mark.slow
def test_the_doctor_says_what_is_slowed_and_what_is_refused(site):
    release(site, "fsspec", "_get_cached_file_before_open", "async_fetch_range")
    release(site, "dask")
    status, lines = doctor(site)
    refused, slowed = ([x for x in lines if x.startswith(kind)] for kind in ("refused", "slowed"))
    assert status == 1 and len(refused) == len(slowed) == 2
    assert all("using fsspec's caches" in x and "fsspec 99.1.0" in x for x in refused)
    assert re.search("rechunks.*dask 99.1.0", slowed[0]) and "web servers" in slowed[1]


@pytest.mark.slow
def test_the_first_mark_is_checked_though_tidegraph_was_not_yet_imported(site):
    release(site, "dask", "Layer")
    code = """if True:
        import dask
        for annotation in ("retries", "at_most_once"):
            with dask.annotate(**{annotation: 1}):
                print("ok")
    """
    ran = run("-c", code, path=site)
    assert ran.stdout == "ok\n" and "at_most_once is refused with dask 99.1.0" in ran.stderr


@pytest.fixture
def next_dask(cluster, monkeypatch):
    monkeypatch.setattr(dask, "__version__", "2031.1.0")
    monkeypatch.setattr(checks, "_passed", set())
    with Client(cluster) as client:
        yield client


def sampled(**options):
    table = pd.DataFrame({"k": np.random.default_rng(0).random(20_000), "x": np.arange(20_000)})
    _shuffle.divisions_lru.clear()
    kept = (dd.from_pandas(table, npartitions=8) * 2).persist()
    return set(kept.set_index("k", **options).sample(frac=0.1, random_state=1).x.compute())


def test_the_next_dask_draws_the_serial_rows(cluster, monkeypatch):
    with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
        serial = sampled()
    monkeypatch.setattr(dask, "__version__", "2031.1.0")
    with Client(cluster):
        assert sampled() == serial


def test_a_dask_that_names_frames_otherwise_must_be_given_divisions(next_dask, monkeypatch):
    monkeypatch.setattr(serial_names, "as_named_serially", lambda expression: expression)
    with pytest.raises(GraphError, match=r"without divisions= is refused with dask 2031\.1\.0"):
        sampled()
    assert len(sampled(divisions=[0, 1, 2])) == 2000
    unkept = dd.from_pandas(pd.DataFrame({"k": [2, 0, 1]}), 2).set_index("k")
    assert unkept.index.compute().tolist() == [0, 1, 2]


def test_a_writer_that_dask_has_renamed_is_refused(next_dask, monkeypatch, tmp_path):
    """Or it would be taken for an ordinary task, which may be run twice."""
    module, name = writers.CSV
    monkeypatch.setattr(getattr(importlib.import_module(module), name), "__qualname__", "anew")
    with pytest.raises(GraphError, match=r"saving a dataframe is refused with dask 2031\.1\.0"):
        dd.from_pandas(pd.DataFrame({"k": [1]}), 1).to_csv(tmp_path / "*.csv")
    assert not os.listdir(tmp_path)


def test_a_target_that_exists_but_is_no_longer_called_is_noticed(next_dask, monkeypatch):
    monkeypatch.setattr(_shuffle.RearrangeByColumn, "_lower", lambda shuffle: shuffle.frame)
    with pytest.raises(GraphError, match=r"dask\.Shuffle\._lower is not reached"):
        dd.from_pandas(pd.DataFrame({"k": [1]}), 1)


def test_a_drill_runs_once_and_only_when_it_is_needed(next_dask, monkeypatch):
    drilled, fault_of = [], checks.fault_of
    monkeypatch.setattr(checks, "fault_of", lambda x: drilled.append(x.drill) or fault_of(x))
    for _ in range(2):
        assert da.ones(4, chunks=2).sum().compute() == 4
    assert drilled == ["computing"]


def test_a_tested_release_is_not_drilled(client, monkeypatch, tmp_path):
    monkeypatch.setattr(checks, "TESTED", {x: [checks.version_of(x)] for x in registry.TESTED})
    monkeypatch.setattr(checks, "fault_of", lambda _: "it was drilled")
    da.ones(4, chunks=2).to_zarr(tmp_path / "a")
    assert da.from_zarr(tmp_path / "a").sum().compute() == 4


def test_drills_need_no_thread_of_zarrs_own(site, tmp_path):
    """Copying an array begins many reads at once, and each of them finds a drill due."""
    release(site, "zarr")
    zarr.create_array(tmp_path / "a", data=np.ones(40), chunks=(1,))
    statements = (
        "zarr.config.set({'threading.max_workers': 2})",
        "assert zarr.from_array('b', data=zarr.open('a'))[:].sum() == 40",
    )
    assert outcomes(site, tmp_path, *statements) == ["ok"] * 2
