# Several cores for a task

**The problem.** Executors have one thread for each library, and numba refuses to raise its limit once it is loaded.

## Threads

`threadpoolctl` could raise OpenBLAS and OpenMP in an ordinary executor, but not numba, libraries that are loaded later, or subprocesses. Starting every executor with
numba's limit at the worker's slots would cost all tasks threads, and the shared kernels. So a task with cores gets a fresh Python that was started with that many,
by the route of [own environments](own-environments.md). Its sums matched a serial run's bit for bit. The cost is one set of imports for each client and count.
On four cores, a numba loop took 0.29 and 0.32 s against 1.14 and 1.15 s with one, and a matrix product 0.29 and 0.50 s against 1.04 and 1.05 s.

OpenBLAS keeps to the processors that it sees. That is overridden for NumPy's copy, but not for SciPy's, which matters only on a worker with more slots than processors.

## Slots

The scheduler treats slots as a resource, so queues, reservations and warnings came for nothing. Weighting every run in its loads would have touched the hot path.
Instead the other slots are added where loads, caps and shares are read, and only for workers that have such a task.

| When the slots are not all free | |
|---|---|
| Start at once, and take the others as they end | Nothing idles, but a busy worker would overlap every such task |
| Wait for them all | One task of an hour would idle the rest for an hour. And after 10 s a starved user's queue is asked back, so the wait would start again |
| **Keep slots for 5 s, and then start** | Chosen. None of the three was measured |

It is an annotation, and no keyword of `submit`, since functions have arguments called `cores`. Nor is it the resource `"cores"`, which clusters may be using already.
