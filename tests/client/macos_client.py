"""A script for a client that lacks what macOS lacks. It is given a cluster file and a folder.

This only imitates that system, by hiding Linux's files, calls and constants from Tidegraph.
"""

import ctypes
import fcntl
import mmap
import os
import socket
import sys
import tempfile
import time

os.environ["SET_BEFORE_IMPORT"] = "yes"

import dask.array as da
import h5netcdf  # noqa: F401 (these libraries must go on seeing the real system)
import netCDF4
import psutil  # noqa: F401
import uvloop  # noqa: F401
import xarray as xr
import zarr  # noqa: F401

LINUXES = {
    os: "getxattr setxattr listxattr removexattr sched_getaffinity memfd_create pidfd_open eventfd "
    "fdatasync posix_fallocate posix_fadvise O_PATH O_TMPFILE copy_file_range pipe2 RWF_NOWAIT",
    socket: "TCP_KEEPIDLE TCP_INFO TCP_USER_TIMEOUT SO_PEERCRED MSG_MORE MSG_NOSIGNAL",
    fcntl: "F_OFD_SETLK F_OFD_GETLK F_ADD_SEALS F_SETPIPE_SZ",
    mmap: "MADV_HUGEPAGE MADV_NOHUGEPAGE MAP_POPULATE",
    time: "CLOCK_BOOTTIME",
}
GLIBCS = "fallocate prctl memfd_create statx malloc_trim mallopt getauxval process_vm_readv clone"


def imitate():
    def refuse(path, depth):
        caller = sys._getframe(depth + 1).f_globals.get("__name__", "")
        if str(path).startswith(("/proc", "/sys/")) and not caller.startswith("psutil"):
            raise FileNotFoundError(2, "No such file or directory", path)

    def audit(event, arguments):
        if event in ("open", "os.listdir", "os.scandir"):
            refuse(arguments[0], 1)
        elif event == "ctypes.dlsym" and arguments[1] in GLIBCS.split():
            raise AttributeError(f"symbol not found: {arguments[1]}")

    def without_proc(function):
        return lambda path, *more, **named: refuse(path, 1) or function(path, *more, **named)

    def control(file, command, *more, real=fcntl.fcntl, readlink=os.readlink):
        if command != fcntl.F_GETPATH:
            return real(file, command, *more)
        return readlink(b"/proc/self/fd/%d" % file).ljust(1024, b"\0")

    for module, names in LINUXES.items():
        for name in names.split():
            vars(module).pop(name, None)
    os.process_cpu_count, tempfile._O_TMPFILE_WORKS = os.cpu_count, False
    os.readlink, os.stat = without_proc(os.readlink), without_proc(os.stat)
    fcntl.F_GETPATH, fcntl.fcntl, sys.platform = 50, control, "darwin"
    sys.addaudithook(audit)
    assert not hasattr(ctypes.CDLL(None), "fallocate") and not os.path.exists("/proc/self")


def main(cluster_file, folder):
    import tidegraph
    from tidegraph.cli import tidegraph as command
    from tidegraph.values.imaging import open_files

    assert all(getattr(tidegraph, name) for name in tidegraph.__all__)
    for start in (tidegraph.LocalCluster, lambda: command(["worker"], standalone_mode=False)):
        try:
            start()
        except tidegraph.ClusterError as error:
            print(error)
    os.umask(0o027)
    with tidegraph.Client(cluster_file) as client:
        assert client.submit(lambda: os.umask(0o027)).result() == 0o027
        assert client.submit(lambda: os.getenv("set_before_import".upper())).result() == "yes"
        ones = xr.DataArray(da.ones((40, 100_000), chunks=(20, -1)), name="a")
        assert ones.persist().values.sum() == 4_000_000
        ones = ones[:, :10]
        for _ in range(2):  # the second time, over the first
            ones.to_zarr(f"{folder}/a.zarr", mode="w", consolidated=False)
            ones.to_netcdf(f"{folder}/a.nc")
        assert xr.open_zarr(f"{folder}/a.zarr", consolidated=False).a.sum() == 400
        assert xr.open_dataarray(f"{folder}/a.nc", chunks={}).sum() == 400
        assert client.submit(ones.sum(), detach=True, keep=1).result() == 400
    with open(f"{folder}/a.nc", "rb") as file, netCDF4.Dataset(file.name):
        assert open_files.reduce_file(file)[1][0] == file.name
        assert len(open_files._descriptors_named("a.nc")) >= 2
    command(["status", "--cluster-file", cluster_file], standalone_mode=False)


if __name__ == "__main__":
    imitate()
    main(*sys.argv[1:])
