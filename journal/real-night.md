# The real night

`python -m benchmarks real-night`: sixty users' analyses at once on 16 workers of 2 GB, with a fault every 5 s.
[The yardstick](yardstick.md) has the method. The gates are 1.5 times the speed of both Dask distributed and 577b56e,
and 1.3 times the calm run, allowing for lost slots.

## It was nearly all compiling

The first run was a small one: 12 users, 4 workers, a quarter of the data, on a busy machine. It took 37 s, against a floor of 5.5 s
and Dask's 42 s. `py-spy` found 72 s of the executors' 101 in numba's compiler, and 14 in imports. xarray and flox hand reductions to numbagg,
whose `nanquantile` alone takes over 10 s to compile. Dask pays that once for each worker. With [an executor for each client](executor-per-client.md),
we paid it once for each client on each worker, and again after each death.

| Option | Result |
|---|---|
| Keep each user on few workers | The small night's median wait went from 21 to 16 s, and its makespan stayed at 38 s. Kept |
| Numba's own cache on disk | Not built. Any task could put machine code there for another analyst to run |
| A cache for each client | Not built. Each of 35 clients would still compile, with its other slots waiting |
| Compile in the fork server | Not built. Every worker would compile, and start no executor meanwhile |
| **A clean process compiles, once for a machine** | With the first option, 26 s. Kept |

An executor describes a kernel by its name and types, and by every setting that bears on its code. The compiler refuses if its own settings differ,
and the executor then compiles for itself. Loading took 0.3 to 1.6 s at first, because the wrapper that shares a loop among threads is never cached. A slot
has one thread, so it now gets the plain wrapper, and loading takes 40 ms, or 260 ms for `nanquantile`.

At full size on a quiet machine, with shared kernels, in one run each:

| | Makespan | Median wait | Peak memory |
|---|---|---|---|
| Any user on any worker | 47.5 s | 31.5 s | 26.0 GB |
| Each kept to twice their share of the workers | 41.3 s | 22.6 s | 22.9 GB |

The price is that fair shares hold only to within 20 s of slot time, and that a small graph among many users gets fewer workers at once.

## Small medians ended last

At c6d81b6 the night missed its gate against its own calm run, and the last analyses to end were the smallest medians. A log of the executors' requests for kernels showed why,
in a calm night of 24 users on 6 workers with a quarter of the data, on a busy machine. `nanquantile` takes 13 s to compile, where the others take 1 s at most. That began only
with the first merge, 11 s into the night. Idle workers then took the other merges, and each waited too, until two tiny graphs held all six slots: 46 of the night's 170 slot-seconds.
A fault that hits the compiler's worker starts it again.

| Option | Result |
|---|---|
| A waiting task gives up its slot | Not built. The worker's core would need runs that are neither queued nor running |
| The client says which kernels it will need | Not built. It would have to watch numbagg before a client exists |
| **That one kernel is compiled as soon as a worker preloads numbagg** (cab990f) | It began 3 s into the night. Tasks waited 35 and 16 slot-seconds, and makespans were 27 and 24 s against 28 |

It costs a shared worker's machine 13 s of one core, once for each spill folder, whether or not anyone takes a median.

## Results

Two sittings, on two machines of 32 cores, with `--timeout 200` and then 150. The floor was 25.8 and 26.4 s. It comes from eight serial runs at once,
and overstates the least possible time: one calm night beat it. Every run is in `benchmarks/results/real-night.csv`, and every answer that came was right.

| | With faults, s | Calm, s | Faulty over calm, on the live slots |
|---|---|---|---|
| First sitting: c6d81b6 | 65.4, 60.1, 50.0 | 40.2, 52.8, 35.3 | 1.49, 1.04, 1.31; of the medians **1.37** |
| ... 577b56e | 197, 118 | Not run | |
| ... Dask distributed | Cut off, with 39 and 28 of 60 unfinished | Not run | |
| ... without P2P | Cut off, with 19 unfinished | Not run | |
| Second sitting: e86efc0 | 34.6, 28.0, 28.8 | 31.0, 31.5, 25.5 | 1.05, 0.84, 1.07 |

Within the first sitting, c6d81b6 was 2.6 times as fast as 577b56e and over 3.3 times as fast as Dask, and missed the third gate. e86efc0 meets that too.
Across the sittings it is 5.5 times as fast as 577b56e and over 6.9 times as fast as Dask.

- The peers ran twice and not three times, for lack of time. Dask logged errors from its P2P barrier in both runs.
- The first machine waited for its host's processors for up to an eighth of its processor time, except in the last pair of nights. The second hardly did.
  So some of the gain between the sittings is the machine's.
- A night of 29 s meets five faults, and is over before the sixth, the freeze of 20 s. Dask's met forty.

## Left

- Kernels of xclim and of analysts' own are still compiled in each executor.
- Workers with no `--spill-dir` share kernels among their own executors, but not with each other.
- The compiler's memory is not counted against the worker's limit.
- These nights last under a minute, so a worker's first seconds weigh far more than they would in the lab's.
