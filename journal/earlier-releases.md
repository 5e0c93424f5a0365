# The changelogs of earlier releases

[The manual's changelog](../docs/changelog.md) keeps only the upgrade steps that still hold. These are the whole entries, as they were written.
0.3.0 is commit 2cd11efb, 0.2.0 is af1c33f2, and the release before it is e273d4d. `git show e273d4d:docs/changelog.md` has the upgrade steps up to that one.

## The fixes of 0.4.0

- `tidegraph slurm` asks for no jobs that a cap or a missing resource would keep idle. It counts suspended jobs, and `SBATCH_` variables no longer override its options.
- A scheduler starts while its `--checkpoint-dir` hangs (H108). Changing users on a file system without locks says so.
- A standby replaces a scheduler that most workers cannot reach, though it still has its storage.
- Cancelling no longer destroys an archive that a pool's worker is adding to (T157), or completes half an upload (T148). No task of a closed client or of dropped data changes a file afterwards, unless an error has said so (T151, T147).
- A rerun no longer skips a half-written file or folder, whatever wrote it (T116, T165). Tasks on different machines no longer mix their contents of one scratch file (V86).
- A worker that spills many tiny values is no longer left idle as if its disk were slow (K19).
- A join whose [hot key's partition](../docs/from-dask.md#rechunks-and-shuffles) outgrows memory is merged in pieces on disk. If it still cannot fit, the error names the key.
- A graph of quick tasks gets its share beside long ones. So does a user beside a run that outlasts its owner's share, and a graph beside its own user's longer tasks.
- A job's report names every cause that took 15% of its time or more, and not only two.
- A detached job can read what dropped persisted data has finished, though another of its tasks has raised.
- Tasks have every value of your own modules as the script has it, whatever its name or size, and an import's effects on files and databases are never repeated.
- Tasks have the options of xclim, scikit-learn, Matplotlib and every other library with `set_options`, `set_config`, `rcParams` or donfig.
- Tasks have the [environment variables](../docs/your-code.md#environment-variables) that your code names, and your warning filters as they are (N137, N152).
- Deleting the cluster file of 0.2.0 before an upgrade no longer loses its datasets and jobs. The sentinels in those are your script's.
- What a Zarr append left unfilled under 0.2.0 raises when it is read.
- A function that is marked `at_most_once` runs once, though several bags, arrays or delayeds are made from its frame.
- With Zarr 3.5, an array that a lost run had half filled no longer passes for whole, and two lazy appends may share a chunk.
- With Zarr 3.5, a silent writer's late request can no longer fill a chunk that a later write left empty.
- With fsspec 2027.1, text that is appended to gets one byte order mark, as in a serial run.
- With fsspec 2027.1, a `filecache` can decompress, a replaced `.tar.bz2` can be read, and caches' copies are checked for staleness however they are fetched.
- With xarray 2026.12, a task no longer reads a replaced netCDF file through a handle that its executor still had.
- With a Dask that is newer than 2027.1, a seeded `sample` of sorted, persisted data picks the serial rows.
- On Python 3.13, an object of a script's class is no longer taken for random, a script's `singledispatchmethod` can be sent, and `Path.glob` is refused just when an earlier graph has yet to write what it seeks. With SciPy 1.18, a spline is not taken for random either.
- An asynchronous read, such as `load_async`, no longer takes the fill values of a failed append to Zarr for data.
- T88: programs and compiled code no longer find fences, drafts or staging folders among your files.
- T56: no task reads an old copy in a named fsspec cache on its worker.

## 0.3.0

These are the changes since 0.2.0. This release still gave its own version as 0.2.0.

### Upgrading

- The protocol is now 7, and the state's format 4. Give a `--checkpoint-dir`, drain the workers, and then stop the old scheduler with SIGTERM. The new one converts its state for good.
- `client.retry(error)` raises `CannotRetry` if the error ended `np.asarray(x)`, or a function of yours that had more to do. Catch it around `x.compute()`.
- Saving lazy data with Zarr 2 is refused, since it had no fences. Zarr 3 writes the same stores.
- If a setting made a folder named `~`, move its contents to where the refusal says. Remove settings that `--no-state` or `--no-confine` voids.
- `tidegraph slurm` gives its workers the `data`, `read-only` and `hide` of its settings file. Check that those suit the nodes.
- A graph's error now [waits for your running tasks](../docs/from-dask.md#side-effects), and so does closing a client after a task's error. Cancel tasks that never end, or give them `side_effects=False`.
- A cancelled or timed-out task gets a `KeyboardInterrupt`, so its `finally` blocks now run.
- Dropping unfinished persisted data lets your running tasks finish, and later calls of their functions wait. Stop them with `client.cancel`. Persisting an unfinished collection again waits too.
- A published lazy `Delayed` is named after its data. Publish older ones again.
- Workers with an added library no longer share a graph with the others, so one that asks for their GPU runs wholly on them. Install it on all, or upgrade as for a new version.
- `tidegraph slurm` keeps two jobs while workers hold persisted data, datasets or a failed job's results. Release those to let it shrink.
- An overwrite is refused if only some workers may write there, or if it has `compute=False` and no worker can be asked. Give all the same `--data`, and start one first.
- `tidegraph up` refuses to ignore a guard under `[worker]`, or `tls` or a folder for state or checkpoints under `[scheduler]`. Give it under `[up]` too.
- A worker stops if it cannot hide a path in `--hide`. Move that path, as the error says.
- Deleting the cluster file only replaces the credentials, once this release has started on it. To begin afresh, delete its private folder too.
- Without user namespaces, once there are analysts, tasks cannot add files directly to a folder that has cluster files. Move those elsewhere.
- Each analyst has their own stand-in for `~/.cache` on a worker, so caches are filled anew.
- `Job.wait` raises while no disk takes a detached job's results. Collect them with `result`.
- A value that your own module works out on import, such as a host's name or a scratch folder, is now the script's in tasks. To get the worker's, work it out in the function. If workers run as another account than yours, your umask must let you read what they write.
- The state of a scheduler that was killed may be refused, unchanged, until the old release has resumed it and stopped.
- `partitions[i]` raises after a sort that cannot have the serial divisions. Give `set_index` its `divisions=`.
- A task that meets a file which anybody's cancelled or lost run left half written, and which could not be set aside, now raises `UnfinishedFile` unless it writes it again. Remove or restore the file, or touch it if it is whole.
- A task raises if its `tar`, `cp -r` or the like would take its own graph's hidden folder. Exclude `.tidegraph-*`.
- After you upgrade a library in place, tasks that use it raise until their worker is restarted.
- A task raises for a cached copy that is older than its file, or an empty folder that `/etc/fstab` should have mounted. Call `clear_cache`, or mount it.

### Fixed

- `client.retry(error)` returns only if the whole call was done, and every retry waits for its process's earlier writes.
- An `at_most_once` annotation stays with its tasks through `delayed`, `bind`, `clone` and any other rebuilding of a graph. Annotated calls can be given to `delayed` in a list.
- Settings take lists, repeated flags, `~` and variables, and refuse what they would misread. `tidegraph release` reads the settings file.
- A task's error, a rollback or a restart no longer kills other tasks in mid-write.
- Your script no longer writes over tasks' lines in a module's log.
- A file that a task lets go in a reference cycle is flushed.
- A half-written shard or remote file is refused until it is mended, and so is each unfilled step of a failed Zarr append.
- Undoing or repeating a failed append spares other programs' work. If a repeated Parquet append would change a file, remove the one that it names.
- `cancel` and `close` return once tasks have unwound, and `cancel` waits out an outage. After an error, a call that you submit again waits for its first making.
- Irreplaceable values are kept through scaling, late storage, small workers, silences and other users' want of room.
- A drain saves irreplaceable values, also those that it is bringing back after a silence, though the scheduler is down or its disk full. A link that works only one way is replaced.
- A persisted chunk that cannot be made again fails only its own readers, and a dataset shows as *partly lost*.
- Workers that were given up for their silence bring back irreplaceable values.
- Datasets are saved in `--checkpoint-dir`, so allow room for them there. The last workers to drain also save what an update in place has read.
- Second copies go to any worker that has room. Readers of data that has no room to be made again fail, and no longer wait for ever.
- After a restart, an absent client no longer holds up others' writes or reads.
- Every starved user gets a slot while memory allows, and a user's stream of small graphs no longer holds back their large one.
- A task with `cores=` no longer waits long behind other such tasks, or under a cap. A graph goes on beside a run that is left to finish.
- A cap or a full cluster interrupts no call, ends no running job that needs no room, and keeps the errors of `keep_going`.
- An earlier `publish_dataset` never replaces a later one.
- Deterministic persisted data is no longer taken for random when it is made again.
- `recreate_error_locally` leaves your script's classes alone.
- In tasks, a published dataset's objects have the classes of the script that opened it, and its functions follow their publisher's globals.
- An overwrite deletes nothing until workers are known to be able to write there, in buckets too.
- What an unfinished Zarr append left unfilled raises when it is read. Repeat older appends that have an `.unfinished-appends` folder. Appends are undone on a full disk, and their repeats and retries write only what failed.
- Lazy Parquet appends no longer replace each other's files. If one is refused, call `to_parquet` again.
- Zarr regions and copies wait for the writes that they read, and take turns at their variables in memory. `HDFStore` waits too. A store to Icechunk with `return_stored` is committed.
- `fire_and_forget` outlasts a retry or a silent scheduler, and closing logs its failures. Closing, and an executor's `shutdown`, wait for callbacks. `wait` and `cancel` take a dictionary's keys and other containers, and `cancel` spares the inputs in `{run: input}`. A released future keeps its value for its callbacks.
- Other regions, or other files beside its outputs, no longer forbid a retry. An annotated bag may use generators.
- Tasks see your own modules with the script's values, and importing them again leaves the script's files alone. Tasks also have the script's `sys.argv`, its umask and the environment variables that it has set.
- Tasks have the script's xarray and pandas accessors, and can `pickle` its classes. After you edit a module, new executors take over.
- A shipped module has your script's `__file__` where workers can see it. A machine's tasks take turns at a file that a module's random id names.
- Tasks also have your modules' field defaults, cached settings, `singledispatch` cases and subclasses, and find them after `chdir`. A task raises if its import opened another dataset than yours, or if it looks for a file that was not shipped with its module.
- Workers run on conda-forge's Python 3.13.
- Saves are protected with xarray 2025.4, and Icechunk 2 can be written. Tasks have pandas options that came from your shell, and raise the warnings that you have made errors.
- Shipped packages find their own files. Libraries that workers import beforehand get your script's environment variables.
- `tidegraph drain` works while the state's disk is full. A damaged spool costs no persisted value or finished call that a worker still has.
- A drain checks the checkpoints that it relies on. Missing checkpoint storage is not taken for empty beside a dataset. With only datasets at stake, a `--state-mirror` stands in for a full disk.
- A state that was restored in place waits for its default mirror, and a mirror that had stalled is not taken for current.
- A slow state disk no longer idles workers, and a full one costs no drain or restart its reported values. Storage that hangs is never left open to tasks, and holds up only those that use its mount.
- An exception of over 1 MiB keeps its type. Damage to a job's summary in the history is noticed.
- A Zarr array that is gone from a web server raises, though its consolidated metadata remains. A task's own dataclass understands your aliases of `ClassVar`.
- A half-written file is no longer skipped after a sibling's error, a restart, a silence or any kind of retry, or when pandas' Parquet writer, a program, C code or fsspec wrote it. Closed files are no longer set aside.
- A folder that confinement refuses, or a mount that a worker lacks, fails the task that uses it in place of looking empty.
- Programs see no lost writer's draft, and no fence in your sticky folder. A throttled write to S3 stays conditional. Undoing an append spares another program's steps.
- A newly installed worker runs older graphs. An upgrade in place, or of a namespace package, no longer mixes two versions in a graph.

## 0.2.0

### Upgrading a cluster

- The protocol is now 5, and the state's format 3. Let graphs, persisted data and futures end, and stop the old scheduler with SIGTERM. The new one converts its state for good, or refuses it untouched and names what is left.
  Users, history and ended detached jobs are kept, though such a job can no longer be recomputed. For format 1, collect its jobs and delete the folder.
- Install `cryptography` 50 or later. A graph keeps to workers that agree on every installed library, so give them the same versions.
- A start [needs every copy of the state](../docs/operating.md#missing-folders). Use `tidegraph give-up` where you left out `--state-mirror` or deleted `state-home.json`. On a cluster that has never had an analyst, start the new scheduler before the first `user add`.
- Without `--state-mirror`, the state is [mirrored](../docs/operating.md#the-mirror) in `--checkpoint-dir`. Allow room, and keep nothing else there.
- **Tasks can use only [software and the folders for data](../docs/security.md#folders).** Give workers `--data` for others, such as home folders, and `--read-only` for analysts' code, `~/.aws` or `~/.netrc`. Start them neither in the home folder nor above their Python.
- Once the last old worker has stopped, remove what those made: `~/.ssh` and `~/.local/bin` if empty, empty `lib/python3X.zip` folders above Python, and links to `/proc/kept-empty-by-tidegraph`.
- An issued cluster file may be [a link](../docs/security.md#cluster-files): hand over a copy. Flame graphs of confined tasks need mount namespaces.
- `tidegraph worker` with no size [takes its whole machine](../docs/operating.md#a-machines-workers): to start several, give each `--slots 1`. `--count 1` replaces a killed worker. `up` and `LocalCluster()` run two workers of many slots. The units `tidegraph-worker@N` become one `tidegraph-worker`.
- Tasks' subprocesses and a spill folder on tmpfs count as memory. Raise `--memory-limit`, and put `--spill-dir` on a disk.
- [Absent clients](../docs/operating.md#absent-clients) are kept for an hour, and wait as long. For the old limits, give `--client-wait=15` and `outage_timeout=600`.
- Writes raise `TargetInDoubt` while a [silent writer](../docs/writers.md#where-there-is-no-fence) could undo them. Have whatever sees machines vanish run `tidegraph release`. For 20 minutes after a failed write, S3's ETags are not MD5 sums.

### Upgrading a script

| Now | What to do |
|---|---|
| Your own functions are not stopped on healthy workers, nor rerun after an upgrade | Give `side_effects=False` to allow it |
| A task raises if it would repeat another's random numbers, in any graph or call | Give each task a seed |
| A task raises if it asks for a global or subclass that was not sent | Name it plainly |
| A class that would convert its copy twice is refused | Give it a `__reduce__` |
| A numba function is refused after its globals change | Define it again |
| A seeded `sample` or `random_split` raises after a sort whose serial divisions are unknown, and some sorts are slower | Draw first, or give `divisions=` |
| A read through an fsspec cache raises if it would mix two versions | Call `clear_cache` |
| Libraries' readers wait for your unfinished write, and a task that works out its path fails | Read old contents before you submit |
| A reader of failed persisted work raises that task's error, and not `GraphLost` | Catch `TaskError` |
| `import dask` [does not import Tidegraph](../docs/footprint.md) | Import it before you mark a layer `at_most_once` without `dask.annotate` |

### New

- [Retries of failed jobs](../docs/from-dask.md#going-on-after-a-failure), `keep_going`, and [debugging of tasks](../docs/from-dask.md#debugging-a-task).
- [Published datasets](../docs/from-dask.md#published-datasets), [your own environment](../docs/from-dask.md#your-own-environment), and [several cores for a task](../docs/from-dask.md#several-cores-for-a-task).
- A lost run's [half-written file](../docs/files.md) is never taken for a result, and a failed [append to Zarr](../docs/writers.md#appends-to-zarr) is undone. A Zarr array that was removed from a bucket raises. A remote store with `return_stored` is no longer repeated over a later task's change. A task's programs [find no hidden folder](../docs/writers.md#two-graphs-one-target) before or between its graph's writes.
- Tasks [wait out](../docs/from-dask.md#slow-storage) passing errors of storage, jobs [queue for room](../docs/operating.md#sharing-and-caps), and [slow, pausing or blind workers](../docs/troubleshooting.md#workers) are set aside.
- A [cloud's notice](../docs/deploying.md#a-clouds-notice) starts a drain. Restarts, drains, late deaths and a slow spill disk cost less. A task does not start on a worker that [lacks a mount](../docs/operating.md#a-missing-mount) which it names, and libraries' reads go elsewhere after a failure too. Workers can join while the mount at `--checkpoint-dir` hangs.
- A [damaged history](../docs/watching.md#history-and-usage) is set aside, and recording goes on.
- A loop that reads futures' results one by one, after `wait` or in `as_completed`, fetches small ones together.
- A registry of pint's, such as xclim's, is imported only by executors whose tasks could use it.
- Workers spill the values that they will read last, and loads stay closer to their readers.
- Large array graphs start sooner, hold less, have fewer tasks, and run as [units](../docs/architecture.md#units). Transfers, rechunks within a worker and executors' starts cost less, and a user's next script starts warm. Stores that cut across Zarr's shards no longer run out of memory.
