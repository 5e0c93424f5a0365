# Where the time went on f2495060

This table was made before the speed work of 0.5.0, and chose it. [The same night afterwards](the-night-on-a-hundred-machines.md) has its own.
## The night on 100 machines

These machines had 4 cores, 16 GB and no shared storage, with one worker each. The scheduler had its own, and the clients two of 8 cores. Hosts took about 5% of the workers' time. Each figure is one run, and every answer that came was right.

| `lab-night --total 2.5TB --no-zarr --seed 11 --cold`, on warm workers | Calm | The scheduler has 40% of a core |
|---|---|---|
| **The night** | **78 s** | **Unfinished at 350 s** |
| The limit: the rechunks' bytes over links of 251 MB/s, as measured earlier | 5.3 s | 5.3 s |
| Clients have submitted: 50%, 90%, last | 3.1, 4.2, 7.7 | |
| Machines have sent | 72, 73, 75 | |
| Machines have computed | 70, 72, 78 | |
| Clients have their answers | 25, 49, 78 | |
| Small graphs: median; slowest 1% | 0.34; 2.4 s | |
| Until 90%: in executors and the worker's own process, which this run did not tell apart | 54% | 17% |
| ... sending, in the kernel and the tunnel | 14% | 7% |
| ... on disk; stolen by the host | 0; 5% | 0; 3% |
| ... waiting, while ready tasks were not assigned | 14% | 70% |
| ... waiting for clients, or with nothing ready | 13% | 2% |
| The scheduler's processor seconds, for 920,000 tasks | 65 | over 131 |
| Most GB on one worker, against a median of about 5 | 14 | 25 |
| Values lost, with no fault | 0 | 4,366 |
| Why the last were last | Waiting for others: the merges of a rechunk of 178 GB in chunks of 4 MB | The same merges, at 10 a second |

**The calm night is two stages.** For 52 s the machines' processors are nearly full, and so is the scheduler's core, at 85 to 97%. For the other 26 s, six jobs or fewer are left, and slots compute for a fifth of the time.
Twice the cores, on other hosts, had taken 71 to 81 s at best. With three machines slowed by busy neighbours, it took 79 s. Half the data took 63 s.

**The slow night is a chain of bugs,** K411 to H413. It has the symptoms of the night that the journal could not explain. Splits piled up, their holder was called slow, thieves choked the other holders, and one user's 4 MB input waited 145 s.

Another night of 2.5 TB, which the developers had not seen, took 101 s. A healthy worker was isolated in it too. With a fifth of the machines cut off at 37 s and the scheduler killed at 62 s, it took 117 s.


## Two million tasks on 1,000 workers

`fleet --tasks 2M --width 4000`, with ten workers on each of those machines, **was right in 316 s.** Its work on the live workers is 219 s. A tenth were cut off for good at about 73 s, and another tenth from 103 to 148 s.
The scheduler's core was full throughout, at about 140 µs a task. It heard 1.08 million `Finished` and 373,000 `Copied`, and it ordered 2.0 million backups: one for every task, though only 1,454 were made again. Nobody has yet timed what those cuts cost it.

## One quiet machine of 32 cores

A night of 79 GB that the developers had not seen, in turns:

| Dask distributed | f2495060 | With the cones, merges and tiles patches |
|---|---|---|
| 103, 85, 83 s | 48, 45, 45 s | 42, 40, 39 s |

The calm night's core takes 32 µs a task in a replay of its log: 42% dispatching, 26% recording and 6% looking at cuts.
