# The journal

One entry for each decision: the problem, the options with their measurements, and what went wrong.
Entries describe the code as it was when they were written. [Architecture](../docs/architecture.md)
describes it as it is. Most commits after 577b56e that the entries name are [no longer in the history](landing.md#the-history).

[Earlier releases](earlier-releases.md) has their commits and whole changelogs.

**[Where every target stands](gates.md)** has the latest figure for each, and says whether it is met. [The gates up to e273d4d](earlier-gates.md) came before.

## Bugs

Each known bug has a file of its own, `bug-ID-words.md`: who found it, how it showed, its cause, its fix or what was tried, and its test.
The open ones are the [known issues](../docs/known-issues.md), and [tests/bugs/](../tests/bugs) shows them on the real programs.
An id's letter is its group: J for lost jobs, T for users' files, V for wrong answers, C for crashes, I for isolation, H for hangs,
N for needless failures, and K for what had been written down as a limit.
[Leads for 0.5.0](leads-for-0.5.md) has what is suspected and not yet shown.

## The design

- [Splitting state from I/O: what others do, and what we took](state-and-io.md)
- [Moving the source's files](moving-the-files.md)
- [Streams that outlive connections](streams.md)
- [The event log](event-log.md)
- [Exchanges: an all-to-all as one thing](exchange.md)
- [Persisting in a loop](persist-loops.md)
- [Futures, and other scripts written for Dask](futures.md)
- [Checking the cores in production](checks-in-production.md)
- [Values that stay in their executor, and keeping executors fed](inner-values.md)
- [Units](units.md)
- [The machine is the worker](the-machine-is-the-worker.md)

## The client and its graphs

- [The client: telling a frozen scheduler from a busy graph](client.md)
- [Waiting for a client that is cut off or asleep](absent-clients.md)
- [Hook libraries only when that is needed](hooks-only-when-needed.md)
- [Compiling a graph on the client](compiling.md)
- [Compiling a layer at a time](layers.md)
- [Starting a large graph at once](starting-at-once.md)
- [The order of tasks](task-order.md)
- [Streaming by bytes](streaming-by-bytes.md)
- [Two million tasks on the client](large-graphs.md)
- [Running Dask's own tests, and what they changed](dask-compatibility.md)
- [Building rechunks and shuffles as exchanges](exchange-rewrites.md)
- [One split for several small chunks](joined-splits.md)
- [Going on after a failure](going-on-after-a-failure.md)
- [Published datasets](published-datasets.md)
- [Several cores for a task](several-cores.md)
- [Huge pages, and what an executor keeps](huge-pages.md)
- [The data path's targets, and how far their limits are](limits-of-the-data-path.md)
- [A reduction's step makes the days that it combines](branches.md)
- [Cones: one task for the work on a few chunks](cones.md)
- [Reading whole Zarr chunks in place](whole-chunks.md)
- [Exact shortcuts in means, groups and quantiles](shortcuts.md)
- [One copy of the libraries for several workers](shared-libraries.md)
- [A hot key's partition](hot-keys.md)

## Analysts' code in tasks

- [An analyst's modules as an image](modules-as-an-image.md)
- [Faithful images, and other projects' tests in tasks](faithful-images.md)
- [One copy of a module](one-copy-of-a-module.md)
- [Modules as the script has them](modules-as-the-script-has-them.md)
- [What a module does to a library](set-ups.md)
- [Blobs by their digests](stored-blobs.md)
- [What a Dask user takes for granted: calls, settings and annotations](settings.md)
- [Libraries' options, warning filters and inherited variables](options-and-variables.md)
- [An analyst's own environment](own-environments.md)
- [Encoding values](values.md)
- [Copies that a reader cannot tell from the original](faithful-copies.md)
- [Copies that differ: refuse what cannot be imitated](copies-that-differ.md)
- [Inputs that were one memory](origins.md)
- [Fingerprints that do not depend on scheduling](steady-fingerprints.md)

## Files that tasks write, and cancelling

- [Let the kernel say what a run wrote](kernel-records-what-a-run-wrote.md)
- [Undo a lost run for its rerun alone](undoing-behind-a-veil.md)
- [When a task that wrote files may run again](when-a-writer-runs-again.md)
- [Files that a lost run had begun](begun-files.md)
- [Unknown code is presumed to have side effects](unknown-code-has-effects.md)
- [Letting runs finish](letting-runs-finish.md)
- [Cancelling does not interrupt a writer](cancelling-does-not-interrupt.md)

## Dask's writers, and storage

- [Writes that cannot be repeated](repeated-writes.md)
- [One writer for each file](single-files.md)
- [Two graphs, one target](two-writers.md)
- [Turns at writing](turns.md)
- [A write ends with its call, and a call has one turn](a-write-ends-with-its-call.md)
- [One lasting folder for fences](one-lasting-folder.md)
- [Appends to Zarr that do not finish](unfinished-appends.md)
- [Silent writers, and the holes in S3's fence](silent-writers.md)
- [Maps stored into shards that span the record](stores-into-shards.md)
- [Overwriting a data set that tasks may not write](overwriting-out-of-reach.md)
- [When an absent chunk is a fill value](absent-chunks.md)
- [A cached copy is compared, not dated](comparing-cached-copies.md)
- [Declared shared folders](declared-folders.md)
- [Files out of reach](files-out-of-reach.md)
- [A worker that lacks the data's mount](blind-workers.md)
- [Real storage, and graphs that should stream](real-storage.md)
- [Waiting out storage's passing errors](passing-errors-of-storage.md)

## The scheduler

- [Rebuilding the scheduler around a plan](rebuilt-scheduler.md)
- [The scheduler's process: what a message costs, and what stalls the loop](scheduler-process.md)
- [Thousands of jobs, outside the core](thousands-of-jobs.md)
- [The scheduler's bottlenecks, in the order found](scheduler-speed.md)
- [Parcels: a design, not yet built](parcels.md)
- [A second process for a large cluster's sockets](switchboard.md)
- [Exchanges are split evenly](even-splits.md)
- [What a graph waits for goes first](crowded-links.md)
- [Reports gather by graph](gathered-reports.md)
- [Keeping a grid's columns in place](bands.md)
- [Stalls of a scheduler that is crowded, or large](stalls.md)
- [Where recipes and tiny results wait](spools.md)
- [The storm, and late replies](storm.md)

## Sharing the cluster

- [Crews: sixty users' jobs, each on few machines](crews.md)
- [The shared night: sixty users' jobs, with rechunks among them](shared-night.md)
- [Fair shares when an estimate was wrong](debts.md)
- [A large graph of quick tasks in a crowd](crowds.md)
- [Keeping slots: why a graph got less than its share](keeping-slots.md)
- [Side slots: where a small graph's slowest seconds went](side-slots.md)
- [Why chaos missed its bound](why-chaos-missed-its-bound.md)
- [Admitting graphs by the room that they need](room.md)
- [Pinning a graph with `resources=`](pinned-graphs.md)

## Workers

- [User code runs in a child process, and hands results over through shared memory](executors.md)
- [One memfd for each large value, recycled under a file lock](shared-memory.md)
- [Fewer new pages: segments, the heap, splits and spill files](pages-of-values.md)
- [Tiles: a task's calls, on a part of the chunk at a time](tiles.md)
- [Starting a user's next script warm](starting-warm.md)
- [Transfers: checked pieces, received in place, on the event loop](transfers.md)
- [Large values move in threads, outside TLS](sealed-transfers.md)
- [Compressing on slow links](packed-transfers.md)
- [Peak memory, and moving large data once](memory.md)
- [What to spill, and how far to load ahead](what-to-spill.md)
- [Subprocesses and tmpfs count as memory](memory-outside-the-executor.md)
- [Where the time went in real workloads](data-speed.md)
- [Where a night's processor time goes](night-account.md)
- [A worker's own bundles, and what a new link costs](own-bundles.md)

## The speed of 0.5.0

- [Where the time went on f2495060](where-the-time-went-on-f2495060.md), and [the night afterwards](the-night-on-a-hundred-machines.md)
- [Cones](cones.md), [tiles](tiles.md), [joined splits](joined-splits.md) and [packed transfers](packed-transfers.md)
- [Exchanges get their turn](exchanges-get-their-turn.md)
- [The stencil on a thousand workers](the-stencil-on-a-thousand-workers.md)
- [Dormant graphs and lines](only-awake-graphs.md), and [thousands of jobs](thousands-of-jobs.md)
- [Side slots](side-slots.md)
- [Patches that were not chosen](patches/README.md)

## Failures and recovery

- [What a death costs: checkpoints, and when to recompute](recovery.md)
- [Checkpoints on shared storage, and keeping a freed slot](packs.md)
- [Buckets: for checkpoints, and conditions beyond S3](buckets.md)
- [Graphs that outlast their workers](steady-deaths.md)
- [A death at the end of a reduction, and the order of a drain](deaths-at-the-end.md)
- [When the whole pool leaves](stranded-values.md)
- [Taking values back from workers that were given up](taking-values-back.md)
- [Two persists of one recipe](two-persists-of-one-recipe.md)
- [Workers whose messages arrive late](late-workers.md)
- [Bad links between workers: ask the relay as well](bad-links.md)
- [Doing without workers that their peers cannot reach](isolated-workers.md)
- [Slow links, and workers that keep pausing](sick-machines.md)
- [Thieves that crowd a link, and waits for silent workers](moves-and-silences.md)
- [Surviving a restart: the state folder](restart.md)
- [Resuming after a restart: what the cores do](restart-cores.md)
- [A scheduler that is cut off](cut-off-scheduler.md)
- [Missing never means empty](missing-never-means-empty.md)
- [A full disk costs memory](full-disks.md)
- [Opening an earlier release's state](upgrading-the-state.md)
- [Real upgrades from 0.3.0](upgrade-from-0.3.md)

## Security

- [Closing the gaps in security](security.md)
- [An executor for each client](executor-per-client.md)
- [Confining tasks](confinement.md)
- [Confine by what is allowed](confine-by-what-is-allowed.md)

## Versions of libraries

- [Safeguards that fail closed](safeguards.md)
- [CI at both ends of the versions](both-ends.md)

## Checks of the promises

- [A checker from outside](outside-checker.md), and [the closing check of 0.4](closing-check-of-0.4.md)
- [The simulator, and what it found](simulator.md)
- [What a soak of 300 million transitions found](the-long-soak.md)
- [Can the simulator see?](seeded-bugs.md)
- [Model checking](model-checking.md)
- [Testing the drivers](drivers.md)
- [The simulator's blind spots](blind-spots.md)
- [A differential fuzzer](fuzzer.md)
- [Checking the promises from outside](chaos.md)
- [Checks that were changed after they failed](changed-checks.md)
- [What real machines showed](real-machines.md), and [the rehearsal for a thousand](rehearsing-a-thousand.md)
- [The closing audit](closing-audit.md), and those of [the second round](audit-of-the-second-round.md) and [the third](audit-of-the-third-round.md)
- [The closing check of the promises](closing-check.md)
- [Checking units and sick machines](checking-units-and-sick-machines.md)
- [An independent test of the analysts' features](testing-the-analysts-features.md)
- [Aiming at promise 1](aiming-at-promise-one.md)

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [The night at full size](the-night-at-full-size.md)
- [The nights that 0.3.0's manual reported](nights-of-0.3.0.md)
- [One graph at a time, beside other systems](one-graph-at-a-time.md)
- [The night on many machines, with units](night-on-units.md)
- [A thousand machines](a-thousand-machines.md)
- [The rebuilt scheduler on real processes](runs-of-the-rebuilt-scheduler.md)
- [The baseline](baseline.md)
- [The yardstick: real analyses against their own arithmetic](yardstick.md)
- [The real night](real-night.md)
- [Where the nights on one machine lose their time](cold-nights.md)
- [What the fixes of the `bug-` files cost in time](costs-of-the-fixes.md)
- [What the rules against wrong answers cost the night](cost-of-the-rules.md)
- [What the fixes cost](beside-af1c33f2.md)
- [Timings beside e273d4d](beside-e273d4d.md)
- [Keeping executors fed](feeding-executors.md)
- [Configuring the peers for the benchmarks](benchmark-method.md)
- The measurements of the first round, commit by commit: [on one machine](runs-on-one-machine.md),
  [on many](runs-on-many-machines.md), and [under faults](runs-under-faults.md)
- The tables of runs up to e273d4d: [on one machine](tables-of-one-machine.md), and [on many](tables-of-many-machines.md)

## CI

- [One queue for all of CI](test-queue.md)
- [CI in fifteen minutes](ci-in-fifteen-minutes.md)
- [Taking three designs through CI, and what is left of them](three-designs-through-ci.md)
- [What CI showed on bde75636](ci-on-bde75636.md)
- [Two scripts that failed together](two-scripts-that-failed-together.md)
- [Three tests that failed on a crowded machine](tests-on-a-crowded-machine.md)
- [Eased checks, tried again](eased-checks-again.md)
- [Two refusals by CI, and a history that was lost](landing.md)

## Running it, and the manual

- [Workers from Slurm](slurm.md)
- [Cluster objects, and one measure of demand](cluster-objects.md)
- [The dashboard](dashboard.md)
- [Working from a notebook](notebooks.md)
- [Seeing why a job is slow, at no cost by the task](job-pages.md)
- [Keeping the documentation and deployment files true](docs-and-ci.md)
- [A short manual, and what left it](short-manual.md)
- [A manual that an analyst can read](plain-manual.md)
- [The manual's first independent reading](reading-the-manual.md)
- [A first use, from the README alone](first-use.md)
- [One of each, and a trial of the architecture page](one-of-each.md)
