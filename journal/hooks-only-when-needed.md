# Hook libraries only when that is needed

**The problem.** `import dask` imported Tidegraph and wrapped Dask's functions in every program (K11's cost). After `close()`, readers and writers still had our code, and could not be pickled (T86).

| Option | Outcome |
|---|---|
| No plugin | Dask keeps no trace of a dropped annotation, so a mark would be lost silently |
| Wrap `dask.annotate` | A public function would not be Dask's own |
| **Stand before its private context variable, until the first mark** | Chosen. It is one change, and not none. A layer that is annotated by hand is not seen |

Hooks now come later than `from dask import optimize as o`, so those of marks change the function's code, and not its name.

A diverted function now stays in its module, and gets its own code back when the last client closes. With the wrapper among its keyword defaults, as before, a decorator that copies those could not be pickled, since the wrapper no longer has a name. It is a constant of the code instead.

Icechunk's and fsspec's hooks still act after `close()`. Without them a commit could be lost in a power cut, or a stale copy read.

**Cost.** A diverted call has one more frame. Importing Tidegraph was 10 ms of `import dask`'s 295, in one run.
