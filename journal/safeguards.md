# Safeguards that fail closed

## The problem

We wrap some 300 functions of other libraries, and skipped one silently if a release lacked it. CI had only Python 3.11's pins.
A review on Python 3.13 found a half-filled Zarr array passing for whole (4.0 for 10.0). With only Dask's version number raised, 1,757 of 2,000 sampled rows differed from a serial run's, because the guards of divisions were switched off together with the rewrites.

## The options

| Option | What it would have done |
|---|---|
| Bound every version in `pyproject.toml` | Dask and xarray release monthly, so every right program would soon be stopped. Not tried |
| Refuse if a target is missing | A census found that none of 238 had gone with the newest releases. Each loss [below](#what-was-lost) kept its target, so this would have caught none |
| Drill everything as a client starts | About 1 s of drills, and several more of importing libraries that the script may never use. Each executor would pay too |
| Drill in a child process, and keep the verdict on disk | It needs a place that confined executors can trust, and sees other hooks than the real process has. Not built |
| **Drill in the process, when an operation first begins, and only with an untested release** | Chosen. With the pinned releases nothing is wrapped or run |

A hook cannot notice that it is not called. So the check hangs on the library's *public* functions, its entries, and the drill runs with every hook only noting that it was reached.
The verdict is per table of hooks, since two tables may wrap one function under different names. A drill is a generator, and names after each step what that step must have reached: that `LocalStore.set` fires for metadata says nothing about chunks.

The purposes are in one file and not in each table. One target often serves several tables, and whether it fires is a fact about the library.

Where the outcome can be seen, the drill looks at that. Divisions are compared with a serial run's on the real cluster. A graph's writers are recognised by name, and not hooked at all, so their drills build a lazy graph and look for the call.

### Costs

Processor seconds in the client for one drill, with its library imported, on Python 3.13. One run on a busy machine, by `time.process_time` around `checks.fault_of`:

| Drill | Seconds |
|---|---|
| `dask.compute` | 0.001 |
| Each of Zarr's reads, writes and creation | 0.04 to 0.08 |
| xarray's `to_zarr` | 0.18 |
| Divisions of persisted data | 0.46, and a few tiny jobs |
| Iris, nearly all of it imports | 1.3 |
| Every other | under 0.05 |

## What was lost

With Python 3.13, Zarr 3.5, xarray 2026.12 and fsspec 2027.1:

| Loss | Silent | Found by |
|---|---|---|
| Zarr creates arrays without `_save_metadata` | Yes | The review |
| Zarr's `cpu.NDBuffer` overrides `all_equal`, so a wary write left empty chunks absent | Yes | The first run of the drills, and a fault test |
| Zarr's asynchronous reads skip `AsyncArray._get_selection`, in 3.1.6 too | Yes | Reading Zarr, to write a drill |
| A Zarr handle keeps a grid beside its shape | No | The review |
| fsspec no longer rewinds a file that it appends to | Yes | The review |
| fsspec's caches fetch to temporary names, and by a new asynchronous method | Yes | Reading fsspec, after a loud failure beside it |
| xarray shares handles by name, so an executor could read a replaced file by an old one | Yes | Reading xarray, after a test's serial premise failed |
| `Path.glob` holds `os.scandir` from the time of its import, and has no frame with its pattern | Yes | A test that was needlessly refused |

The last four changed what a function does, or added a way around it, and a drill that had been written beforehand would have caught only the last. **Drills are no substitute for running CI on the newest releases.** That is why its main run now has them.

## Real releases

`tidegraph doctor` on Python 3.13, with older releases put in front of the newest:

| Zarr | xarray | Dask | fsspec | Refused |
|---|---|---|---|---|
| 3.0.10 | 2025.4 | 2025.4 | 2025.3 | fsspec's caches |
| 3.2.1 | 2025.12 | 2025.12 | 2025.12 | fsspec's caches |
| 3.3.0 | 2026.4 | 2026.3 | 2026.4 | Nothing |
| 3.4.2 | newest | newest | 2024.2 | fsspec's caches |
| 2.18.7 | newest | newest | newest | Saving lazy data, as before |

Those releases of fsspec lack the method through which we see a fetch, so their caches had been unguarded all along.

## Wrong guesses

- Zarr's drills used a wrapper that fsspec 2024.2 lacks, and so refused all of Zarr there. A drill's own needs are a source of false refusals, and only real old releases showed that.
- The drill of shuffles failed for a program that had configured `"p2p"` without Dask distributed, since hooks do not act in a drill. CI's run with the oldest Dask showed it. A test now runs every drill under unusual settings.
- The drill of listings hung on `os.walk` and `Path.iterdir`, which our own code calls. Running 611 tests with every release taken for untested showed a refusal there ending an executor. It now hangs on `Path.glob` alone.
- The first test of xarray's shared handles passed without the fix, since reading a variable drops its manager. It needs `cache=False`.
- A copy of a library on `PYTHONPATH` is taken for the script's own code, so the tests' made-up releases are in a folder named `site-packages`.

## What is not shown

Hooks on public functions have no drill: the program calls them itself. A few private targets are only checked to exist (`wrapped` in the registry), such as s3fs's `_bulk_delete`, whose drill would need a server.
Executors also replace a few of Python's own functions directly, and not through `Hooks`. Those are not in the registry, and two private ones that are have no drill. So a Python newer than 3.13 is checked only for `Path.glob`.
