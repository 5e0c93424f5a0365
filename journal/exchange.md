# Exchanges: an all-to-all as one thing

On 48 machines a 50 GB rechunk took 136 s against Dask's 44, and moved 258 GB. Every piece was a task, so large
rechunks went in several stages, each of which moved all the data. This entry is about the engine that replaces that.
[Another](exchange-rewrites.md) is about turning rechunks and shuffles into graphs for it.

## The design

It is Spark's: each input's pieces stay where they were made, in one indexed value, and outputs pull ranges. Dask's
P2P pushes pieces to their outputs' workers instead, so a dead worker has a part of every input, and all starts over.

The aim was to add as few ideas as possible to either core.

* **A split is an ordinary value.** Drains, cuts, spilling and fingerprints needed no change for it.
* **A barrier is a task whose value is a directory.** A split that is lost, moved or silent makes that value *lost*, and the
  usual review does the rest. A silent holder parks one barrier, not 20,000 merges. The only new notion is the *hold*, by which
  a barrier keeps its splits for as long as it is needed itself.
* **A bundle is a fetched value.** Retries, the relay, staging and deaths treat it as one. Only its size is unknown.
  Asking for sizes first would double the requests, and reporting them to the scheduler is a table of workers by merges. So
  the worker guesses the average, and a holder refuses to send more than 1.5 times that until it is asked again.
* **The index is of runs** of equal pieces. With a row for each piece, 20,000 by 20,000 would be 6 GB of index.
* **Spilled splits have a checksum for each 8 kB.** With the usual megabyte, a 22 kB piece would cost 50 times its size to read.
  Telling the disk of all a bundle's ranges first cut 125 cold reads from 9-13 ms to 3 (`benchmarks.parts.scattered_reads`).

[The runs on 48 machines](tables-of-many-machines.md#rechunks-and-joins) have the verdicts. Below, they are of c6d81b6 unless another commit is named.

## Pushing against pulling

Pushing with merging was built in f4fdaa7, as two exchanges. As soon as a batch of inputs has been cut, each worker fetches its
range of that batch and merges it into one split, while later batches are still being made. The last merges then read a few long
pieces from their own worker. So it keeps pulling's recovery, which Dask's pushing lacks. Its transfers are still asked for by the receiver.

This is a rechunk and median of 50 GB on the same three sets of 48 machines. Pushing is that commit's change, applied to c6d81b6.

| | Calm, s | Sent, over the data | Peak, GB | Five killed in the first half, s | Tasks recomputed |
|---|---|---|---|---|---|
| Pulling | 35.2, 33.9, 35.3 | 1.01 | 51 to 52 | 44.8, 35.4 | 106, 94 |
| Pushing | 65.2, 60.8, 57.5 | 1.32 to 1.34 | 58 to 59 | 69.6, 74.6, 75.9 | 140, 155, 134 |

Pushing cuts, joins and writes every byte twice, on machines where the one core is the limit. It sent more, too, so not every range stayed on
its worker. It was removed in 37e1e54. It was not measured at pieces of under a kilobyte on cold disks, which is where it might win.

## Splits go to disk as they are made

At first splits stayed in memory until a worker had to spill, and the peak was up to twice Dask's. But a split is served as well from a file, and the
kernel caches that for as long as it has room. So since 106a532 a worker keeps only a thirty-second of its memory of them.

| | 50 GB: seconds, peak GB | 200 GB | The join |
|---|---|---|---|
| In memory (78b7c9c, one run) | 32.0, 92 | 151, 135 | 64.8, 127 |
| On disk (medians of three) | 35.2, 52 | 138, 58 | 27.4, 66 |

The machines differed, and the join [changed in other ways](exchange-rewrites.md#the-joins-bytes-and-memory). The cost is disk: all the data is written
once, even if it would have fitted.

## Merges in runs

With pieces of 500 bytes on disk, a rechunk took 21 s where 577b56e took 6.1 ([the runs](runs-of-the-rebuilt-scheduler.md)). Each group of merges cost one read and one checksum of 8 kB
for each split, and groups were as small as a worker's window. I guessed that only merging the splits, as pushing does, could cure that. It was enough to
make the groups larger: the more splits there are, the more merges a worker is given at once, up to 32 kB of each split (154a001). Cached
splits are also read without a thread, and a group's bundles are mapped once (1e7992c).

`python -m benchmarks data --engines tidegraph --workloads rechunk --chunks 1MB --memory 500MB --overflow 1` now took 5.6, 8.0 and 8.5 s,
in turns with 577b56e's 8.2, 8.4 and 9.5. The machine's load was about 120, so read that as "no slower".

## Deaths that never stop

Every merge reads every split, so a death costs its worker's share of each exchange so far, one after another. Once that takes as long as the
gap between deaths, the graph never ends. Cuts cannot help, because they must fit in memory. Since c122301, the splits that are still to be read get a backup
when repairs would take 15% of the time. These runs have five rechunks, and were repeated with `REPAIR_SHARE` too large to be reached. They are of e17aca7, or of 361cd44 for the simulator with backups.
The gap between deaths is 5 s in the first row, and 10 in the second.

| | Calm, s | With backups | Without |
|---|---|---|---|
| `python -m benchmarks.parts.exchange_deaths 8 64 1 5`, on real processes | 45 | 61, 63 s | 146 s, and **not done in 175 s** |
| `rechunks-storm`, in the large simulator | 770 | 896 s | **48% done at 3,060 s** |

It is dear: the simulated storm moved six times the bytes of its calm run. On 48 machines, with a death every 10 s, five rechunks took 96 to 98 s against 63 to 67.

## Replacements that are slow to start

With five of 48 workers killed at three quarters, all but five tasks were done at 36 s, and the answer came at 54.6: **1.55 times the calm run**, against a target of 1.3.
Each replacement had taken one merge, and a new executor spends some 20 s on imports and on having numba compile the median. Two rules should have caught that.

* A newcomer got no task while veterans could do all that were ready (84c253b). But there was plenty of work when these joined, and one task made a veteran.
* A straggler is restarted after four times the longest run of its kind. That is late, and the first newcomer to finish makes it later still.

Since 361cd44, a worker is a newcomer for 30 s after it joins a running graph. Its runs do not count as the longest, and one that passes the longest is
restarted if a veteran is idle. A draft of that took 43.4, 46.2, 42.7 and 41.3 s, on other machines whose calm runs took 40.8 and 38.7: 1.06 to 1.13 times.
What was committed differs in also keeping the first rule's test, and [takes 1.15 times](#the-gates-measured-again). In `rechunks-imports`, three seeds went from 132, 112 and 122 s to 102, 110 and 90.

The price is that a restart kills the newcomer's executor, and so its warming up. The rule is only for graphs with exchanges, since it was measured on no others.

## On one machine, at first

`python -m benchmarks.parts.exchange_costs`, with four workers on one machine. These are single runs, while other work had the
machine's 32 cores at a load of 40 or more, so trust the processor seconds more than the wall time.

| Splits x merges x bytes | Memory a worker | Seconds | Sent, of the data | Spilled | Processor seconds: scheduler, workers, executors |
|---|---|---|---|---|---|
| 120 x 600 x 50,000 | 4 GB | 5.1 | 0.75 | 0 | 0.7, 11.2, 5.2 |
| 120 x 600 x 50,000 | 500 MB | 7.4 | 0.75 | 0.93 | 0.7, 18.4, 5.0 |
| 20,000 x 20,000 x 1 | 2 GB | 49 | 4.9 | 0 | 5.7, 90, 74 |

In the last, the first result came within 2.1 s and the scheduler grew by 13 MB. An earlier run of that size, at a load of over 300, took 77 s.
It sends more than its data because a bundle has 32 bytes of index for each split, and its pieces are one byte long.

## In the large simulator

`python -m tidegraph.sim.large rechunk rechunk-wave rechunks rechunks-deaths` runs the real cores on modelled machines:
48 of them, with 3 GB, links of 200 MB/s, and tasks of 0.1 s. It charges disks for bytes but not for seeks, and transfers no processor time.

| At 361cd44 | Seconds | Bytes moved, over the data's size for each exchange | Tasks rerun |
|---|---|---|---|
| 50 GB | 14.3 | 0.98 | 0 |
| 200 GB (`--tasks 24000`) | 64.9 | 0.98 | 0 |
| 50 GB, a tenth of the workers killed three quarters through | 15.7 | 0.98 | 5.3% |
| Five rechunks of 50 GB | 46.1 | 0.98 | 0 |
| The same, with a worker killed every 10 s | 53.3 | 1.06 | 6.4% |

## When to let splits go

The first plan released them with the last merge. But losing one merge's result afterwards needs all of them again, and those need
every merge of the exchange before. This is `rechunks` with `--workers 16 --tasks 6000`, where the data is 16.5 GB, and
`policy/retention.py` edited for each row:

| Finished exchanges are kept | Calm | Most held, in memory or on disk | A death every 10 s | One death, at 41 s |
|---|---|---|---|---|
| Never | 48 s | 33 GB | **not done in 1,185 s** | 81 s |
| Always | 49 s | 83 GB | 67 s | 54 s |
| The newest, and all after a loss (f3e6b46) | 49 s | 50 GB | 67 s | 75 s |
| All after a loss, or after a minute | 48 s | 33 GB | 67 s | 82 s |

The last row won while splits were kept in memory, although a death could restart a graph's first minute. Now that they are on disk anyway,
the rule is **always**, until a disk fills or the user's cap is near.

## What went wrong

* **The first run gave a wrong answer.** A bundle's name is its requester's own. The holder looked that name up among its values, found one of
  its own bundles, and sent it. The simulator could not have seen this, as it does not run the transfer server. Such names are
  no longer looked up, and a bundle now says which parts it has, which the merge checks.
* A merge whose bundles proved large waited for memory behind a long task, while other workers idled. The simulator found it, once
  it drew parts large enough to fill a worker (`exchange_large_bundle_idles_a_slot`).
* Of eleven seeded bugs, one was not caught until the simulator drew such parts either.

## What is left

* **Reads shrink with the square of the size.** At 15 TB in chunks of 100 MB a piece is 670 bytes, and there are 2 x 10^10. A sixteenth of a 4 GB worker holds
  the inputs of two merges, so a read from a cold disk would still be about six times what is wanted of it. The cost model has no term for that,
  because its widest run fitted in the kernel's cache. Larger chunks or workers cure it.
* **On 276 machines 50 GB took 21 s to move,** in one run, where the speed of 48 would give 6. Each worker had to open a link to every other for
  some 700 kB. Whether that or the network was the limit is not known.
* Each worker is sent 12 bytes for each split, again whenever the barrier is completed anew: 1.4 GB in all at that size.
* Every worker fetches from every holder, 64 at a time. Routing through groups was not tried.
* Bundles go through a socket even between workers on one machine, and a merge copies its part once. So a part must fit in memory twice.

## Newcomers that never warmed up

Restarting newcomers' runs at first kept them cold for ever, since each restart begins their imports anew. With a death every 10 s,
`rechunks-imports` on 24 workers (`--tasks 2400 --imports 8`) went from about 95 s to over 400 in three seeds of six, and its test failed.
A worker that has finished nothing is now left alone once it is 30 s old. With that alone, six seeds of eight took 68 to 115 s, but two took 350 and 420.
Those were the ones whose repeated work passed the threshold for backing up splits, which on links of 60 MB/s seems to cost more than it saves. That threshold is unchanged.

Such a worker also passed for a veteran after its 30 s, with nothing imported. Now a veteran must have finished a task. With both rules, seeds 0 to 8 take 68 to 115 s.

## The gates, measured again

Placement had changed since c6d81b6, so 810ebea was run on two sets of 48 workers at once, each with a scheduler's machine of four cores.
One set had the deaths and two calm runs of 50 GB (`group` 5 in the records), and the other had the other calm runs (6).
[The verdicts](tables-of-many-machines.md#rechunks-and-joins) stand, but the join's peak memory is now level with Dask's: 62.6, 65.3, 68.3 and 66.8 GB against 68 to 71.
Dask ran once there, at 25 GB on the set that had the deaths. It agreed, and took 31.2 s and 67 GB, where it took 28 to 32 s and 64 to 66 GB before.

* **A tenth killed** 27.5 s into a run of 35.2 s: 40.6, 40.5 and 40.4 s, with 78 to 126 tasks recomputed. The replacements started a second later.
* **Some runs were slower than before.** 100 GB took 67 to 70 s against 61 to 63, 200 GB 150 to 155 against 134 to 141, and the join 31 to 34 against 26 to 30.
  25 and 50 GB took the same. The older code was not run on these machines, so it is not known whether the code or the machines are the cause.
* **Five rechunks with a death every 10 s** took 128.7, 107.5 and 106.8 s, against 96 to 98 before. The one calm run, on the other set, took 68.9 s against 63 to 67.
  The slowest made almost no progress for 25 s of its last exchange, and a worker was isolated at some point in it. The cause was not found.
* **A calm run of 200 GB recomputed 85 tasks,** about one worker's splits. Nothing died: there were 46 reports of an unreachable peer, and the values were written off as silent.
* **One run that was meant to be calm** met the next one's kills in its last half second. It is in the table under that name. Two runs without cached bytecode are recorded as rehearsals.

Each first answer was checked in plain NumPy, without Dask, and later ones against the first. For every cell of each median, the values above and below it were counted.
The join's sum was equal to one made by looking up each weight. The five rechunks were equal to the bit to a pass that adds in float32, and within 0.02% of one in float64.

Most runs of the second set shared one client, to save the minute of rehearsal that a new process needs, and their records say so. Those began with up to 7 GB more
memory in use, which is in their peaks. The join's 62.6 GB is the one run with a client of its own.
