"""Tidegraph changes nothing in a process, or on a machine, that docs/footprint.md does not list."""

import os
import shutil
import signal
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

import tidegraph
from tests.support.shell import start_script


def succeeds(folder, source):
    with start_script(folder, source) as script:
        assert script.wait() == 0


def test_a_program_that_makes_no_mark_has_dasks_own_functions(tmp_path):
    source = """
        import sys
        import dask, dask.array as da

        with dask.annotate(priority=1, at_most_once=False):
            assert dask.get_annotations()["priority"] == 1
            assert dask.optimize(da.ones(2))[0].sum().compute() == 2
        assert "tidegraph" not in sys.modules
        assert "tidegraph" not in repr(sys.meta_path)
    """
    succeeds(tmp_path, source)


def test_the_first_mark_is_kept_by_functions_that_were_named_before_it(tmp_path):
    source = """
        from concurrent.futures import ThreadPoolExecutor
        import dask, dask.array as da

        def mark():
            with dask.annotate(at_most_once=True):
                return da.ones(2, chunks=1).map_blocks(abs)

        early = dask.optimize, da.Array.to_delayed
        array = ThreadPoolExecutor().submit(mark).result()
        optimized = [list(function(array)) for function in early]
        from tidegraph.client.compile.compiler import compile_graph
        from tidegraph.integrations.dask.collections import Arguments

        for collections in optimized:
            assert len(compile_graph(*Arguments(collections, True).graph()).at_most_once) == 2
    """
    succeeds(tmp_path, source)


def test_a_closed_client_leaves_libraries_as_they_behaved(tmp_path):
    source = """
        import inspect, os, pickle, shutil
        import dask, dask.array as da
        from tidegraph import Client, LocalCluster

        def behaviour(early=da.to_zarr):
            array = da.ones((200, 200), chunks=(1, 200))
            early(array[:2], "out.zarr", compute=False)
            written = sorted(os.listdir()), os.listdir("out.zarr")
            shutil.rmtree("out.zarr")
            layers = [type(x) for x in array.rechunk((200, 1)).dask.layers.values()]
            function = da.to_zarr, early.__code__, inspect.getfullargspec(early), dict(vars(early))
            return written, layers, function, pickle.dumps(early), repr(dask.config.config)

        before = behaviour()
        with LocalCluster(workers=1) as cluster:
            for _ in range(2):
                with Client(cluster):
                    assert da.to_zarr.__code__ not in before[2]
                    assert da.ones(2).sum().compute() == 2
                assert behaviour() == before
    """
    succeeds(tmp_path, source)


ANALYSIS = """
import sys, dask.array as da
from tidegraph import Client, LocalCluster

def analyse(cluster):
    with Client(cluster):
        da.ones((40, 40), chunks=10).persist().rechunk(20).to_zarr("out.zarr")
        assert da.from_zarr("out.zarr").sum().compute() == 1600

if sys.argv[1:]:
    analyse(sys.argv[1])
else:
    with LocalCluster(workers=2) as cluster:
        analyse(cluster)
"""


@pytest.mark.parametrize("shared", [False, True])
def test_nothing_is_made_but_in_the_folders_that_are_documented(shell, tmp_path_factory, shared):
    """Python is in the home folder, and is started by a link, as with uv."""
    machine = tmp_path_factory.mktemp("machine")
    for name in ("home/tools/python/bin", "home/local/bin", "tmp"):
        (machine / name).mkdir(parents=True)
    (machine / "home/tools/python/lib").symlink_to(Path(sys.base_prefix, "lib"))
    program = shutil.copy(os.path.realpath(sys.executable), machine / "home/tools/python/bin")
    (python := machine / "home/local/bin/python3").symlink_to(program)
    packages = sysconfig.get_path("purelib"), str(Path(tidegraph.__file__).parents[1])
    variables = {"HOME": machine / "home", "TMPDIR": machine / "tmp", "PATH": os.defpath}
    options = {"cwd": shell.folder, "env": variables | {"PYTHONPATH": os.pathsep.join(packages)}}
    before, made = set(machine.rglob("*")), {"out.zarr"}

    if shared:
        with subprocess.Popen([python, "-Pm", "tidegraph", "up", "--workers=2"], **options) as up:
            try:
                shell.await_workers(2)
                shell.succeed("user", "add", "ada")
                subprocess.run([python, "-c", ANALYSIS, "ada.json"], check=True, **options)
            finally:
                up.send_signal(signal.SIGINT)
        made |= {"ada.json", "cluster.json", "cluster.json.private", "cluster-logs"}
        made |= {".tidegraph"} & {*os.listdir(shell.folder)}  # if it is the top of their data
    else:
        subprocess.run([python, "-c", ANALYSIS], check=True, **options)
    assert set(machine.rglob("*")) == before
    assert set(os.listdir(shell.folder)) == made
