# Leads for 0.5.0

What the fixes for files, modules, writers and stored state have left. Most leads come from reading, and have no test. Those with an id are in the [known issues](../docs/known-issues.md).

## Tasks' files

The rule is core/files/repeating.py; reasons are in journal/when-a-writer-runs-again.md.

### Open, listed, with expected failures
- T311's and T313's rests: see their files. T313 has not met a real NFS, and could compare the mounts of `--shared` folders too.
- V190's rest: an O_NOATIME reader; a file not yet seen closed (0.5 s) on a disk with no access times.
- K401: appends 0.7 ms against 0.09 (not within 3x); temporary files still wait; filling one missing cache file is serial, and fails after 2 minutes with no fault. Idea: let the second writer write a draft, and drop it if the bytes are the same.
- N605's rest (regression, loud): stage, load, clean + a death before the cut that it is owed.
- N607's rest (regression, loud): a library that reads a large old output before replacing it (GDAL).

### Leads, not listed and not reproduced (could be silent)
- A may_grow MADE file that a later task truncates in place.
- A moved XFS or root volume: reruns are covered (by ctime), later jobs only on ext4, btrfs and zfs.
- A task that uses keep_files() and then loses its result runs again, as its author is taken to allow.
- A rerun's listing has one extra dot if a whole getdents buffer is hidden; /proc/self/cwd shows the draft.
- V524: a program that lists by itself misses targets that are not there yet.

### Leads, loud
- A lock file opened "w" with a pid written in it is held until its task ends.
- N280 is now every killed cdo loop on NFS. A superseded old netCDF file raises DisputedFile.
- A LocalCluster started inside a task is untraced, so needs TIDEGRAPH_ALLOW_UNTRACED=1.
- test_a_file_that_a_frozen_run_may_yet_update...[freeze] failed once in 5 runs: the scheduler said that the frozen worker's "process has exited". Cause unknown.

### Not done
- The simulator never sends FilesChanged or FileDestroyed, and has no judge for them.
- tests/outside's A31-A33 changes pass the checker's own tests; the closing set was not run. Unheard chores still have any worker's fault as an excuse.
- fdatasync of lists on shared storage is unmeasured. run_log.py, recorder.py and undoing.py want splitting.
- The generator ran 422 seeds, not 2,000: none wrong or stalled; ordinary kinds after a kill 173 of 179 (96.6%). Shared or noatime storage was not measured.
- 4 of those 6 are ncatted (`built` differs, and has_heard is true for a reason not found; seeds 1054, 2090). The other 2 are a REGRESSION from T412: tar or gzip merely OPENING a folder counts as listing it, so they are refused for a neighbour's half-written file or folder (seeds 1098, 2106). That is mended (N540) on mend-files.
- test_a_random_program_ends_as_a_serial_run_does[0] nears its 180 s on a slow host: each rerun imports dask.dataframe with every look stopped (21 s a seed, as on f2495060). Reruns' imports want a cheaper path.

## One copy of a module

Design: journal/one-copy-of-a-module.md. Tests: tests/client/test_one_copy.py.

### Open, each listed with an expected failure
Their `bug-` files say what was tried.
- V550, V552, V554 and K632 are narrower, and V556, V694 and N558 are as they were.
- V551 Datasets that 0.4.0 published for readers still take the reader's class. A refusal is possible (run `copying.needs_a_copy` on the chunks as it is opened), but would stop readers who share the owner's module, whose datasets must still open.
- V83 C code's `is`.

### Known by reading, with no test or line
- A reset to equal values (`X[:] = 0`) of a global that only NAMED functions change: "Shared state" in your-code.md, as in 0.4.0.
- Loud: a worker whose file system gives other inode numbers (sshfs) refuses a module's file that is written after it was opened.
- `kernel.path_mapped_at` has never run on macOS.
- A Python that hides SQLite's symbols cannot tell two connections to one name apart.

### Advice
Never edit the tree while tests run: forked parents keep old modules. What goes into a result's pickle must stay behind `own_definitions.has_module`, which is false for graphs of 0.4.0.

## Faithful copies

### Open, with an expected failure (tests/bugs/test_scripts_changes.py)
- **V418, the script's calls that change a library.** Assignments travel. Judging the script as a module caught 2 of 2 needed changes and refused 6 of 10 ordinary scripts. Next: refuse only graphs whose code names the changed library.
- **V418, variables that compiled code reads,** or a script that another one starts.
- **N624.** `unused_draws.py` can excuse more calls, one by one.
- **V693 and V695:** see [what was reproduced](bug-v693-v696-leads-of-copies.md).

### By reading only, with no test
- Silent: tables keyed by the `id` of something that no module holds; ids under 2**44 (non-PIE Pythons).
- Silent: state that only C code has, in any library's pickle (only Shapely's grid is known).
- Silent: library markers that are empty lists or dicts, or class attributes.
- V519: a task that imports a task-only module and sets an option in one graph.
- Loud: a limit (csv, socket, recursion) that a task sets outlasts its graph. That was reproduced. To undo it would also undo what a library's import has set.
- Stored 0.4.0 results in lossy_pickles' four kinds rely on `earlier_forms`; no fixture covers them.

### Needless refusals seen
- `@mock.patch(...)` on a function; transitions' `state[...] = x` taken for asyncio (all 1,382 tests); any call of an unknown compiled library at the top (rpds).
- Still refused: `rich.traceback.install`, `cartopy.config`, `Image.MAX_IMAGE_PIXELS`, `locale.setlocale`, `tempfile.tempdir`, `set_start_method`, a lazy `duckdb.connect()`. Each is a few lines in usercode/common_set_ups.py.

### Advice
- `python -m tests.support.foreign_suites FOLDER` found six new kinds in ten minutes. Try packages with metaclasses (attrs, traitlets, param, lark, sympy).
- Two tests depend on their order: test_settings' `cannot_be_applied` fails alone on 0.4.0 too, and test_module_values' `change_no_path` failed once when run mixed with other files (cause not found).

## Writers

### Open
- N517: not tried. Idea: `file_targets.close_handles`, send the manager with mode "r", and drop thread locks from its CombinedLock.
- N230 is wider: after a doubtful sort, to_parquet, float sums and groupby without sort=True raise. The cure is fewer doubts. `arrow_tokens.keeping()` + `computed_text.forget` is exact (used for `categorize`), and could serve `unique`, `drop_duplicates`, `nlargest`, at the price of digesting sliced text.

### Leads, by reading only
- What a task's forked or spawned child reads of its graph's Zarr target is not compared (V570).
- `errands` needs the context. Zarr's opt-in FusedCodecPipeline writes from a pool without it. A task that runs `to_zarr` on Dask's threaded scheduler and fails leaves its other threads to begin new writes.
- Ctrl-C that comes just as Zarr's untimed wait begins is raised only when that write ends. It is safe, and is so without Tidegraph too.
- J415's kin: xarray's eager steps (`where(drop=True)`, `sortby`, lazy times in `to_zarr`) compute a marked step and return something lazy. J521's kin: dask-expr pushes `partitions`, `head` and projections through a marked `map_partitions`, which makes a copy under another name. `whole_marks` acts only while a client is open.
- `inferred_types` lists the kinds of step that may widen. Times parsed from text (unit us or ns) and a user's `rolling.apply` are not looked at.
- A task that starts before its client has heard from a server, in a futures graph launched earlier, does not know that server.

### Advice
- `python -m tests.outside.savers` (no root; about 3 min for 6 rounds on 3 shared cores) was run only with seed 1, rounds 0-5, on both releases. The random rounds (6, 7) ran only in an earlier form. It does not yet show T422 or T425 on 0.4.0.
- The scripts T421-T426, V422, N421, N422 keep `by_hand` (slow); pytest tests cover each.
- Hooks' targets are named by library and function only: `dask.bag`'s `map_partitions` collided with the dataframes'. An inherited method cannot be hooked on the subclass.
- Background jobs of a shell ignore SIGINT: use `env --default-signal=INT`.
- bag_ends takes a dict's copy to be as large as the dict. One with deleted keys, or vars() of an object, can move a cut with no doubt.
- Seen once, under load, not rerun: test_detached_sources.py::test_a_job_that_loses_a_source_before_it_is_confirmed_fails_without_running hung for 180 s in `first.cancel()` (finishing.after_cancelling). Cause unknown.
- The tests of V570, N571, N572, V573, V516 and N609 all fail on 86caea2c. Those of the first landing were not run without their fixes; an independent testers' scripts show those bugs.

## Stored state

### Open
- **N580** (half of N433) `was_restored` takes `cp -al` for a restore. Birth times would tell most restores, but not one by `cp -al`. Not tried, since a missed restore repeats tasks.
- I403: files set aside by an earlier release, or for a graph that has just gone, and daily usage, still go by the name.
- I401: `status` reports no gap for a user with no known issued file. An earlier release's register with `--state-dir` does not say where the lab was, so a lab moved during that upgrade does not relist its files.
- A copy at the SAME path on another machine counts as the cluster. A copy that is given workers runs its unfinished jobs, on the real outputs.

### Leads
- J503 is mended only for attribute names in a state that nothing else holds (`attribute_names`, by reference counts). Other strings' identity still shows in a pickle. 47 pandas, xarray, SciPy and scikit-learn results agreed over four histories. A digest of a canonical pickle would end the family, at a pass in Python per value.
- `passing.offer` does not go through `as_stored`. The corpus's "passed on" cases pass, but an old graph's inner value whose encoding has changed may cost a rollback.
- A killed earlier release's log must decide as it did, or is refused. New policies need a switch like `Pool.has_seats` (see `changes.py`).
- J529's fix makes deterministic kept data wait too, if its workers were killed and the storage is away at the start. The simulator never sets `storage_away`.
- Refuge batches check the disk's room one by one, and open up to 192 files a worker (an independent tester).
- A backup of an earlier epoch that is unpacked over a live `--state-mirror` ages its `in-use`, so the next start asks for `give-up`. Stamp it again at each snapshot.

### Making fixtures
Use `tests/upgrade/make_states.py` with CI's own Python patch release (3.11.7, and not Debian's 3.11.2), from a venv under /tmp. From 0.4.0 on the scheduler needs `--no-compare-mounts`, or the jobs demand the maker's mounts. Any change to how a result is pickled needs `earlier_forms.is_undone`.
- Not measured: a drain of thousands of futures with --state-mirror, which now waits for each batch's second copy. One try, on 3 busy cores, was cut off after 125 s with no verdict (J403's script with that flag).

## The scheduler

- With 10,000 kept futures, a drain on busy cores may not save them all in its grace. [K415](bug-k415-kept-results-fill-the-scheduler.md) has what to try.
- The simulator never sends `Backlog` or `Unread`, and no planted bug covers the new rules of drains.
- With K413's fix, ten idle workers still made the merges 1.7 times as slow, on busy cores.
- [The night's tail](the-night-on-a-hundred-machines.md#what-stands-in-the-way-of-twice-the-limit) may be longer for packing, or for the cap on merges.
- The price of a theft among strangers is a guess of one second, and has only been simulated.
- In one trace, merges of small rechunks stood for 15 simulated seconds behind larger ones.
- The simulator's seed 15224 ends with "a copy is left behind": a confirmed cache stays listed on a silent, draining worker.
- Not run since the speed work: the storm, late replies, 10,000 queued jobs, a restart with 20,000 ended jobs, and a drain of 10,000 futures.
- Thousands of queued jobs that write still cost their square, since `TurnQueue` walks all turns.
- `test_options_and_secrets_stay_with_the_client_that_set_them` fails if its process has imported xarray. It expects a task's option to outlast its graph, which V519's fix ended.
- A worker that drains with no scheduler saves only kept graphs, and so not the results of other graphs' finished writers.
- `test_a_job_that_loses_a_source_before_it_is_confirmed_fails_without_running` once hung in its last `cancel()`, under load. The cause is unknown.

## Speed

- Nothing times a load before it is fused, so sixteen slow ones in a row run one after another. The floors of cones were reasoned, and not raced. Timing through `persist` and `to_zarr` alone was not done.
- Dask's own suites have met cones only in part: 1,006 tests of seven array modules, by hand.
- Tiles can make a short formula on chunks of 4 to 8 MB up to 1.5 times slower, on one core with a free memory bus. A series that warns only in a late tile is made twice.
- Without a cone, a joined split stores each load once more. One such case was 16% slower.
- The simulator never ends executors for room, so no soak meets a client's longer turn on a slot. When that was forced on, the judge of priorities failed.
- Without xarray in the script, an xarray option that a task sets still outlasts its graph (V519).
- A client's first submission takes 0.7 s with fourteen small modules of its own, mostly in `set_ups.refusals`.
- Libraries that `pip install --target` has put on the path count as the analyst's code, so the variables that they name are sent.
- The last fixes for V418 (assignments in libraries, and variables in shell commands) and V550 have had no independent tester. An assignment that cannot be sent gives only a warning.
- In a cone, a load that calls `keep_files()` ends the whole cone's log, so a retry may repeat earlier loads' appends. A retry also rewrites their remote files. Both are by reading.
- Loads that return one reused buffer share it in a cone. Eight reductions of such loads were right, but none had two loads alive at once.
- With `keep_going`, a load that fails may stop unrelated results of its cone. That was seen only in compiling.
- V418's assignments do not travel if they are by `+=`, `setattr` or a computed key, to a from-imported instance, or in a library that only a function imports.
- In a script's function, a from-imported float is not the very one that a module's table holds. That is so on 0.4.0 too, and has no test.
- The hooks on `posix_spawn`, `posix_spawnp` and `execve` probably cannot be pickled, as that on `os.system` could not.
- After a drain of 10,000 futures with no storage, the first read had not ended in 40 s.
- H415 was closed on one run of a variant of its script.
