# Starting a user's next script warm

An executor ends with its client, so each script paid again for its libraries. In a small quantile mapping with xsdba, whose second `compute()` takes 0.6 s,
the first took 7 to 10 s. About 60% of that was one `@njit` function with no cache, and the rest importing xclim, scikit-learn and flox.

| Option | Why not |
|---|---|
| Keep the executor for the user's next script | Whatever a task changed would reach it |
| Preload more in the fork server | Such libraries register accessors and set options as they are imported, for every user |
| A fork server for each user | An arbitrary library may seed a generator or make an id as it is imported, and all its forks would share that. It would also run outside confinement |
| **New executors that repeat the imports and compilations by name** | Chosen. It costs the processor time of a cold start after each such script, used or not, and so takes only idle slots |

A warm executor goes only to a script that has itself imported the same packages, so their effects are ones that its serial run has too. A package that only
a task imported is left out, since that task may have set it up first. The comparison is by top-level name: a submodule that the earlier script's tasks imported is there too.
The first test found that a library which was upgraded *during* the warming went unnoticed. Such an executor now ends.

Seconds for the first `compute()`, and the second. One run each, on 4 slots of a machine with a load of 60 to 220:

| | Script 1 | Script 2 | Script 3 |
|---|---|---|---|
| Before | 38, 0.5 | 10.4, 0.6 | 6.7, 0.6 |
| Warmed | 44, 0.7 | 5.6, 0.8 | 2.3, 1.1 |
| Dask | 62, 2.1 | 1.5, 1.4 | 1.9, 2.2 |
| Warmed, with flox preloaded, at a load of 20 to 70 | 37, 0.4 | **1.3**, 0.5 | **1.0**, 0.5 |
| Dask, at a load of 20, but with tests on its cores | 18, 2.1 | 2.0, 1.8 | 2.3, 2.0 |

A cluster's very first script is still slow, since each of its four executors compiles the same functions.

These scripts follow each other at once, so the warming has only the next one's own start in which to finish. Dask needs no such time.
