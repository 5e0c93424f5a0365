"""A decorator around a reader that was named before the client is silently dropped in tasks.

The ``decorator`` package (under ``retry`` and others) gives its function the ``__kwdefaults__`` of
the one it wraps, as ``keeping_defaults`` does here. ``--real`` uses that package.
No fault is needed. ``--control`` names the reader after the client has opened.
"""

import functools
import sys
import tempfile

from kit import CONTROL, main_with_exit_hooks

import xarray as xr
from xarray import open_dataset as open_early

from tidegraph import Client


def in_celsius(reader, *given, **named):
    return reader(*given, **named).load() - 273


def keeping_defaults(caller, function):
    @functools.wraps(function)
    def decorated(*given, **named):
        return caller(function, *given, **named)

    decorated.__defaults__ = function.__defaults__
    decorated.__kwdefaults__ = function.__kwdefaults__
    return decorated


def check():
    decorate = __import__("decorator").decorator if "--real" in sys.argv else keeping_defaults
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1, progress=False) as client:
        xr.Dataset({"t": ("x", [293])}).to_netcdf(path := f"{folder}/a.nc")
        read = decorate(in_celsius, xr.open_dataset if CONTROL else open_early)
        wanted = int(read(path).t.sum())
        got = client.submit(lambda: int(read(path).t.sum())).result()
    return [] if got == wanted else [f"a task gives {got}, and the script {wanted}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
