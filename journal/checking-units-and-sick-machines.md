# Checking units and sick machines

An independent tester ran analysts' work on real processes under faults, and checked what the clients sent and got back.
No wrong answer, loss or hang was found. The runs were short, and all but the one of 128 slots and the one without faults had only the idle cycles of a full machine, so they show little about speed.

## The runs

Each scheduler, worker and client had its own network namespace, with TLS and no shared memory. There were three or four users.
The work was two-pass anomalies, rechunks there and back, overlaps, a covariance, permutations, merges, sorts, persisted arrays and frames, a loop of persists,
Zarr writes, appends and regions, netCDF, Parquet, detached jobs, retries, `at_most_once`, tasks that change their inputs, unseeded values, and generated array programs.
Answers were compared bit for bit with those of a process that never opened a client. Unseeded work had to agree with itself by several routes.

| Workers x slots | Faults | Answers, less probes |
|---|---|---|
| 4 x 3 | Kills, freezes and drains; 3 restarts, 2 with a worker frozen | 30, of which 3 differed: see below |
| 5 x 2 | Two at a time. Also slow links, repeated pauses, short notice, killed executors and a fork server; 7 restarts, each with a worker dead, frozen or draining | 31 |
| 5 x 2, one without the data's mount | Kills and freezes; 2 restarts | 79 |
| 4 x 3 of 1 GB, with checkpoint storage | Two at a time, also cut off from peers; 3 restarts. 7,284 tasks were rolled back | 28 |
| 4 x 3 | 12 drains, with `speculate=False`. None of 1,515 journalled runs was a repeat | 35 |
| 2 x 3; 3 x 2; 2 x 2 | Kills; kills and a restart; none. Mostly generated programs | 57; 33; 42 |
| 8 x 16, with tasks that sleep and return 1 MB | Kills, freezes and a drain; 3 restarts with a worker dead or frozen | 27 |

| Promise | What the record showed |
|---|---|
| 1. The serial answer, or an error that names the task | As above. No two draws were mixed, and a raising task was named |
| 2. A missing input is no task's fault | The only failures were ten `SchedulerUnavailable`, around restarts |
| 3. Stale messages change nothing | Three runs' logs were replayed beside a twin that was spared them. None of 93 had an effect |
| 4. Nothing stays stuck | All work ended within 6 s of the last fault's end |
| 5. No scheduler, no answers | Six refused submissions had journalled tasks, and none started. Outages lasted 7 s at most |
| `at_most_once` | None of 432 started twice. None failed either, so a fault may never have hit one |
| Dask's writers | What was read back was the serial run's |
| Early resumption | With a worker missing, the next answer came 2 to 7 s after the scheduler's process was started, and so well within a lease |

Forked executors had their own random states, and signals, deep recursion, `multiprocessing` and exit statuses worked in them. An overflowed stack named its task.

## What was found

- **One marked function turns off the compiler of layers for its whole process,** though no graph uses it. The manual said only that a marked graph does, and now says both.
  It costs only time. So only the runs of 33, 42 and 27 answers used that compiler, for 76 graphs.
- The chaos checker raised on the log of a worker that had been given an extra slot. That is mended.
- With 128 slots on four cores, three links were called slow that were not shaped, and four workers were isolated and later used again. Four of the first jobs took 46 to 63 s, and a drain in that minute 29 s of its 30. The causes were not looked into.
- The three answers that differed were the tester's mistakes. Dask names `read_parquet` anew in each process, so serial runs' divisions differ too.
  And a step that changes its input is seen by the other steps that Dask has fused with it.

## `make chaos`

`make chaos ARGS='--script-clients 1 --seconds 140 --faults 40 --restarts 2'` passed on eight cores, with 43 faults, 1,468 submissions and 78 logs replayed.
The worst recovery was 46.9 s, of a large random graph that writes. The slowest refusal took 4.1 s. The slowest map took 36 s in all.
A map of 3,000 calls once took 67 s on four cores. That was not tried again on so few.

## Not checked

Several machines, S3, power cuts, standbys, the multiplexer, shares, full disks, graphs of over some tens of thousands of tasks, and the ratios of time for sick workers.
Nothing looked at the order in which a drain hands over, at how much kept summaries save, or at tampering with sealed transfers. Those ran, and only their answers were judged.
