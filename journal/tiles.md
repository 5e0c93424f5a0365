# Tiles: a task's calls, on a part of the chunk at a time

## The problem

With every slot busy, executors took 8.5 processor seconds a GB of the night of 80 GB, against a roofline near 1. Ufuncs, means, variances and concatenations were 190 s of 680.
Each makes an array as large as its chunk, and `nanmean` makes five.

[Shortcuts](shortcuts.md) had been taken out, since a second copy of a library's arithmetic could part from it with no error. So the libraries' own functions must still do the work.

## Options

| Option | Outcome |
|---|---|
| Hook `mean_chunk` and `moment_chunk`, and give them a few rows at a time | A first trial: 35.7 to 31.8 s. It leaves the steps before them whole, and cannot see a chain |
| Find chains in the client, and write a recipe for each | Not built. The right cut depends on a chunk's strides, and old recipes would not gain |
| numexpr, or a loop compiled by numba | Not built. They have arithmetic of their own |
| **The interpreter puts off known calls, and makes them together** | Kept. It needs no new form of recipe, and reaches across the steps of chains, branches and cones |

A call that has a rule returns a promise. Any other call, or the task's end, first makes all that wait. So no code can change an argument or `errstate` meanwhile, and warnings come in their order.
A value whose promise has been dropped by then is never made whole. If a tile raises a flag that NumPy would report, or fails a check, the calls are made again on the whole arrays, under their own tasks' names.

numbagg's reductions by groups call their kernel once for each cell of a map, and its maximum allocates memory each time. A tile is now given to the same kernel as one series, with labels for each cell.

## What could change the bits

| | What was done |
|---|---|
| NumPy adds along the innermost axis in pairs, and along the others in order | The innermost run is never cut, and has no cast |
| `nan + -nan` keeps the first NaN in the body of a loop, and the second in its last few cells. A mean of no values is `-nan`, so this is no oddity | Each tile of a sum or product is checked for two kinds of NaN. A reduction that gives a NaN is left whole |
| `exp`, `power` and the like have a loop for each kind of stride | Their arguments must lie together along the same axis |
| A float that an integer cannot hold; `fmax` of zeros of both signs; complex products | These have no rule |
| A result's strides decide the order of later sums | A tile keeps two cells of each axis, so it shows their order |

`tests/graph/test_tiles.py` draws programs, and compares every task's encoded value, strides, warnings and error with and without tiles. `TILE_SEEDS=0:20000` with `--timeout 0` draws more. Over 30,000 have agreed, some with NumPy 2.0 and 2.4, and some without AVX-512.

## What it gains

The night of 80 GB with seed 2, sampled, on 3 workers of 8 slots and 32 quiet cores, in turns. Every run had the same digest.

| | Before | With tiles of 512, 256 and 1,024 kB |
|---|---|---|
| The night, s | 46.1, 40.5, 37.9 | 31.2, 32.3, 30.3 |
| Executors' processor seconds | 821, 691, 680 | 553, 580, 550 |
| ... in the kernel | 248, 113, 108 | 81, 82, 81 |
| Variances; heat index; changes; rolling means, s | 41; 27; 41; 96 | 21; 18; 27; 73 |
| numbagg's groups, s | 47 | 31 |

Small tiles lose to Python's cost for each call, so a tile is 768 kB for the average call.

With [cones](cones.md) and the rest of that day's work, seed 12 took 22.6 (sampled), 21.4 and 16.1 s, in turns with f2495060 at 38.9, 34.9 and 38.4. Nothing had been tuned to it.

**Tiles lose where the arrays would have stayed in the cache.** Repeated on one core, short formulas took up to twice as long on chunks of 1 to 4 MB, and a sum down narrow columns 2.8 times.
So only chunks of 2 MB are put off, a series must spare 6 MB of temporaries, and a tile's runs are 8 kB at least. Both nights above ran before those limits.
A series whose last tile warns is made twice.

By groups, in seconds a GB on one core, as numbagg's and then in tiles:

| | 31 maps of float32 | 16 of float64 | 2 of float64 |
|---|---|---|---|
| Sum | 0.72, 0.34 | 0.36, 0.21 | 1.03, 0.22 |
| Count | 0.36, 0.34 | 0.19, 0.20 | 1.03, 0.18 |
| Maximum | 0.85, 0.71 | 0.85, 0.44 | 2.27, 0.40 |

## Wrong guesses

**New pages were not ours to save.** They were the largest item on 100 machines, at 2,857 s. A segment's pages cost 0.09 s a GB if they were freed a moment ago, and 1.7 to 2.4 if the virtual machine has given them back to its host.
A hundred machines that each grow by 14 GB pay just that sum. So only a lower peak helps, and recycling more segments would not. On the quiet machine they are 15 s of 550.

**A transposing copy must be cut along an axis that is outer on both sides.** Cut along its source's outermost axis, a month's concatenation took 0.84 s against 0.33 whole. It now takes 0.21.

**Views of one chunk were first counted as so many chunks,** against the limit on what a series may keep alive. A gradient of 16 days fitted, and one of 31 did not: on 100 machines its concatenations were made whole, for 458 s.

**Sorting a series before its quantiles** makes them 3 to 5 times quicker, but the sort costs as much from 2,000 values on, on this processor. It was not built.

## What is left

- An executor's start costs about 100 ms, half of it page faults, and the night of 80 GB has 325. Forking its recorder is 11 ms, looking at libraries' files 13, installing hooks 15, and a client's own modules 14.
- hypot, numbagg's kernels, partitions and Zarr's compression are bound by their arithmetic, and are over a third of what remains.
- flox combines groups along an inner axis of four cells, at about 25 ns a cell. Another layout would change which of NumPy's loops adds them.
