# What to spill, and how far to load ahead

## The problem

Four streaming graphs [spilled more than at e273d4d](real-storage.md#streaming). Replaying their event logs, on three workers of one slot and 800 MB, showed why.

- **Little room is left for values.** Spilling starts at 480 MB, of which an executor took 140 to 270 and the worker 50 to 170. Spare segments and the executors' larger heaps had both come out of the rest.
- **The least recently used value is the next one needed** when a window moves over the data. An overlap that held 1.6 GB, with room for 0.6, wrote four fifths of its chunks.
- **Units lengthened the queues,** and a queue's inputs were read back at once: up to 270 MB were pinned.
- **A stretch that starts inside a running sum can free nothing.** A serial `cumsum` holds 13 MB, and ours held 1,000. Loads were held back at a quarter of memory, and new stretches were dealt as soon as it fell below that.

## Which value goes

GB written by a serial run with the real sizes and 700 MB of room:

| | `overlap` | `doy_anomaly`, half size |
|---|---|---|
| Least recently used | 2.5 | 8.0 |
| Latest last reader | 1.3 | 4.1 |
| Longest gap between readers | 1.3 | 4.1 |

The last reader needs only one number for each task. It would evict a table that every task reads, again and again, so such a value is given its first reader and then goes by age.
Age still chooses between graphs, whose numbers cannot be compared.

## Real runs

Spilled over the input, one run each. Those with a star had so little processor time that they took five to nine times as long, which probably flatters them.

| | `cumsum` | `overlap` | `doy_anomaly`, half size | `percentile_doy` |
|---|---|---|---|---|
| Before | 0.36 | 1.21 | 5.45 | 12.5 |
| A: latest reader first, and spares do not count | 0.22 | 0.91 | 4.51 | |
| A, and loads are held back at an eighth of memory, with a lead in bytes | 0.09* | 0.58* | | |
| ... and stay so | 0.01* | 0.55* | 3.82* | |
| A, less staging without room, and smaller spills | 0.09* | 0.64* | 3.48* | |
| All of those | 0.02 | 0.74 | 4.13 at full size | 12.4 |
| ... and a third of the executor's workspace while values are on disk | | | 3.04* | 10.2* |

The soak then found slots that idled behind a straggler with little held beyond it (seed 2137). That allowance is again a quarter of memory, and the table is from before.

## The limits

`overlap` holds 1.35 GB even serially, `doy_anomaly` 2.1 GB at half size, and `percentile_doy` 0.47 GB. The three workers have room for 0.3 to 0.6.
Going much further needs a chunk to be loaded twice, or flox's partial sums to be made again for each cohort.

`percentile_doy` holds two of its four columns at once. All its loads are small, and are assigned before anything has grown, so no bound on roots can help.
Holding back ready tasks that enlarge their data was not tried. Nor was spilling from 70% of the limit, which would buy room with the slack that protects executors.
