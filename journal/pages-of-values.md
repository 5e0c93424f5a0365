# Fewer new pages: segments, the heap, splits and spill files

## The problem

Over half of the night's processor time was the kernel's. In a profile of a small night, zeroing new pages was its largest item:
about half for segments, and half for executors' heaps. The limit for storing is one copy, about 0.075 s a GB, or less from the cache.

Figures are processor seconds a GB from `python -m benchmarks.parts.byte_costs`, at a load of 20 to 200 on 32 cores.
The *small night* is `fleet-shared-night --workers 2 --slots 3 --users 6 --total 6GB --repeats 3`, under `perf`, whose shares include
the clients. Its totals varied from 17 to 25 s, which **hides the gains of the heap and of recycling**. No night was timed without aligning and rounding.

## Segments

Write, map, touch and free one value, two runs each. Each row adds to the one before.

| | 4.15 MB | 4.67 MB | 32 MB |
|---|---|---|---|
| Before: recycled under 4 MiB | 0.22, 0.20 | 0.69, 0.50 | 0.40, 0.29 |
| Mapped at a multiple of 2 MiB | 0.15, 0.19 | 0.40, 0.44 | 0.26, 0.26 |
| Rounded up to whole huge pages, if that wastes at most a sixteenth | **0.05, 0.05** | 0.44, 0.39 | **0.23, 0.24** |
| Recycled at any size | 0.05, 0.05 | **0.08, 0.08** | 0.12, 0.09 |
| (Rounded, and never recycled) | 0.33, 0.34 | 0.47, 0.44 | 0.25, 0.19 |

So a worker whose store is growing pays the last row. One later run of 33 MB, at a load of 200, took 1.14. The rounding is not counted against a worker's limit.

**Recycling large segments failed on the night,** although it wins above. Only a quarter of the 32 MB values found a spare of their size,
probably since one pass makes them and a later one frees them. `MADV_COLLAPSE` went from 5.1% of the profile to 7.6%. Lending spares of each
size in turn, and keeping 256, gave 6.6%. Both are in the commit "Experiment: recycle large segments, and lend spares of each size".
Segments are now recycled under 10 MiB, where a request's fixed cost matters and a spare takes little memory.

## The heap

An executor kept 32 MB of freed pages. It now keeps up to an eighth of its slot's share of memory, or 512 MB, and still gives
all of it back after a quarter of a second idle. A slot of 256 MB or less is as it was.

Faults on the heap's huge pages fell from 3.1% of the small night to 1.9% and 1.6%. Making, adding and freeing eight arrays cost 0.023 s a GB over
its arithmetic, and now 0.009, for 4 MB; 0.019 and 0.007 for 33 MB. We had guessed that this was the largest cost left, but glibc's
huge pages had already taken most of it: without them it is 0.14 for 4 MB. The price is that a busy executor stays near its peak.

**That price was too high,** so the limit is now 128 MB, and blocks over 32 MB always go back at once. With 50 MB chunks, eleven analyses had peaked 4 to 25% above e273d4d, and [now peak 1 to 10% above it](beside-e273d4d.md#after-the-work-on-cold-starts).
Keeping only 32 MB saved little more, and each of three nights of 80 GB then spent longer in the kernel than any with 128. Those runs had [the shortcuts](shortcuts.md) in, so their figures are left out.

## Splits

They [went to disk as they were made](exchange.md#splits-go-to-disk-as-they-are-made), and a night wrote 0.4 TB with two thirds of its memory free.
Now that starts when a worker is two fifths full, which is still before anything else is spilled. Each GB that stays saves a write, at the
cost below, and the checked reads. The price is the higher peak that that entry measured.

## Spill files

Writing 4 MB values and closing the file, with nothing else, two runs each:

| | Processor | Wall time of the writes |
|---|---|---|
| Before | 0.34, 0.31 | 0.25, 0.23 |
| Starting at multiples of 1 MiB | 0.30, 0.30 | 0.23, 0.23 |
| One write for a value | 0.29, 0.30 | 0.22, 0.24 |
| **`fallocate` first** | 0.25, 0.24 | 0.18, 0.16 |
| `O_DIRECT` | 0.10, 0.11 | 0.48, 0.58 |

`O_DIRECT` takes three times as long to free memory, and every read would then wait for the disk. With `fallocate` and aligned mappings, spilling and
deleting went from 0.50-0.89 to 0.32-0.51.

## Reading `smaps`

It was 0.7% of the small night. A worker reads at most one executor's in each tick, however many slots it has, so one worker
for each machine divides that cost by itself. It was left alone.
