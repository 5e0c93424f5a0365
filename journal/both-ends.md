# CI at both ends of the versions

## The problem

CI pinned what Python 3.11 gets, and Zarr had dropped that Python four minor releases earlier. A new user on 3.13 got two silent wrong answers.

## The first whole run on 3.13

56 of about 8,270 checks failed, on a machine whose load reached 450.

| Cause | Checks |
|---|---|
| Zarr 3.5: [lost hooks](safeguards.md#what-was-lost), and a handle's grid | 20 |
| xarray's shared handles, which change the serial answer too | 7 |
| Python 3.13: `Path.glob`, `__firstlineno__`, `singledispatchmethod` | 8 |
| SciPy 1.18's splines | 4 |
| fsspec 2027.1 | 3 |
| New stubs of NumPy, and pins that Python 3.11 cannot install | 2 |
| Verdicts by the clock, a lease that expired, and a test's own race with a worker | 12 |

Python 3.13 drops a class's `__firstlineno__` whenever its `__module__` is set. A class that arrived twice therefore had its attributes in another order, and an object of it other bytes. Leaving the attribute out would have broken `inspect.getsource`, so it is always sent last.

## The choices

- **One constraints file, with markers.** With two, `pip install -c constraints.txt`, which the manual and the Dockerfile use, would have failed on one Python or the other.
- **Python 3.12 takes the older set.** It had the newest at first, but the newest rioxarray needs 3.13.
- **Python 3.11's pins stay old.** `make pins` rewrites only the others, since two sets that are far apart test more.
- **A floor for numba.** Without one, uv takes the newest NumPy and an ancient numba that states no bound on it.
- **Dask is named first** when the newest is wanted. The first `make pins` took Dask back two months, for a newer cloudpickle.
- **The short run is chosen by file.** With all of `tests/graph` and `test_writers.py` it took 1,660 processor seconds, much of it in faults that do not depend on a library. It keeps the writers' test without faults, and took 1,140 on 3.13 with the installing.
- **Byte order marks are asked of fsspec,** by opening a one-byte file once, and not decided by its version. The serial answer differs between its releases, and ours must follow.
