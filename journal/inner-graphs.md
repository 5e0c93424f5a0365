# A task's own compute on the cluster

## The problem

A function for each model opens its data and calls `compute()`. That ran in the task's one slot, on
Dask's threads: the rest of the cluster idled, and whatever the graph had to hold had to fit there.
Dask distributed sends such a graph to the cluster, through a client in the worker.

We wanted that with no credentials in an executor, no deadlock when every slot waits, and an end
with the *parent* task. Small computes had to stay as cheap as they were. And the promises about
files, cancelling and `at_most_once` had to hold, though they were all made for one run in one
process.

## The design

**An inner graph may not act outside its processes.** The recorder already holds a run before its
first change of a path, program or connection, until the worker gives leave. For an inner graph the
worker refuses, unless the graph has only known code that reads. Everything else follows from that:
an inner graph can be killed, lost or repeated at any moment, and nobody can tell.

**So every failure has one remedy: the parent computes the rest itself,** as it always did. That
covers a task that writes, cannot be pickled, needs an own module, raises or finds no slot. A real
error is then raised by the parent with its own type and traceback. No list of errors has to say
which came of the move.

| Question | Answer |
|---|---|
| Which computes are large? | One of 16 tasks or more begins in its slot, a task at a time for 0.1 s and then on Dask's threads. Every 0.1 s it is projected to its end. If that is over 2 s away, besides the time to upload what it holds, or its values would fill half the worker, the rest moves. What has been made goes along as literals, so nothing runs twice |
| Who holds credentials? | The worker opens a client's session with its own, and names the parent's graph. The scheduler gives the session that graph's owner, and accepts only the messages that compute a new graph. The executor has one end of a socket pair |
| Who builds and fetches? | The client's `compile_graph`, `launch`, `Session` and `Job`, in the executor. The worker runs the client's `Gatherer`, only for values that were announced to that session |
| Deadlock | The parent's worker lends the graph an extra slot, and its runs that are queued behind others' are taken back. Caps and paused workers can still leave it nothing, so the scheduler ends a session whose graph has had no slot for 15 s |
| The end | The worker ends the session when the parent's batch or executor ends. The scheduler ends it when that worker or the parent's graph has gone |
| A restart of the scheduler | The session is resumed like any client's. Its entry in the ledger has its parent |
| What do its tasks see? | The parent's `Environment`, with the libraries' settings, the variables and the folder as the parent has them now. Of own modules it has only the names, so a task that needs one is refused |

## What went wrong on the way

- **One look was too few.** A graph whose first tasks were cheap never moved. It is now watched on the threads too.
- **A grouped mean never moved,** since importing its libraries counted as writing. Numba makes folders in `~/.cache`, and calls `uuid1`, which opens libuuid's clock file for updating and keeps it open. The recorder now tells caches from other changes, and passes over that file. But `uuid1` also opens a datagram socket, which counts as acting. So an inner graph of unknown code that imports such a library goes home. Known code has leave, and is not affected.
- **A parent's `numpy.random.seed` was silently lost:** 13.0 where threads gave 8.6. A process whose shared generators are seeded now keeps its computes.
- **A parent hung when the scheduler ended its session,** because the stand-in for the dialer lacked an attribute. The test of a full cap found that.
- **No graph that read a file was known code,** since an executor has a hook on Dask's `getter`. A hook's wrapper is now judged by what it wraps.
- The test of a cap first used workers of one slot, and the graph ran in the lent slot. That is right, since the user still had only one at work.

## Copies

An inner task that changes one of its parent's objects would change a copy. The first version moved
any large graph, looked only for results of `None`, and told users of the rest in the manual. That
made a right program silently wrong, and by timing. Now a graph moves unasked in two cases:

- It is made of arrays, and its pickles have only `known_code`. Its tasks get read-only arrays.
- It is made of delayed calls that can reach nothing changeable, and no value that could be changed
  has two readers. `self_contained` lists what is allowed, and refuses all else.

`tidegraph.spread` in Dask's configuration allows the rest. A name for `scheduler=` was rejected,
since the same function would then raise outside a task.

### Known code can change an array too

`x.map_blocks(np.add, 1, out)` has only known code, and would have filled a copy of `out`.

| Option | Verdict |
|---|---|
| Look for `out=` | It can be given by place, or inside a `partial`. `copy=False` and `overwrite_input=` do the same, and the list has no end |
| Keep at home any graph that holds an array | Weights and groups' codes are arrays, so little would move |
| Send read-only views | The codec makes every private copy writable |
| Compare each input before and after its task | It hashes all data twice, in the runner's hot loop |
| **Decode every array read-only in such a graph's executors** | Chosen. NumPy raises, however the write was asked for, and the parent computes the rest |

`changes_only_arrays` keeps at home what that cannot guard: masked arrays and other subclasses, arrays of objects, a `bytearray`, `operator`'s in-place functions, and a generator, whose state would have advanced.
Compiled code that demands a writable input now sends its graph home.

### A parent's patches

A search for the analyst's code in libraries would miss `np.sin = np.cos` and `math.pi = 3`. A snapshot after each import would cost every executor time and memory. A new process to compare with would count as acting.
So an inner graph has one more task, `library_patches.require_same`. It imports the parent's libraries and compares every module's and class's definitions with the parent's. If they differ the graph fails, and nothing has happened. This holds under `tidegraph.spread` too.
Numbers, flags and text with public names are compared too, but for those that describe the machine or the process: counts of cores, Python's own integers and flags, and the usual libraries' text. So a delayed call that moves unasked may read only definitions and floats from a module.

## A second reader's finds

They were found by reading, after the files had moved and the recorder had learnt to veil a lost run's files.

| Find | Now |
|---|---|
| **A rerun's inner tasks would read the lost run's files.** The rerun writes to drafts, which only its own calls are led to, and which never set `WROTE` | A run with veils, debts or inherited files keeps its computes. No test |
| **Tasks that wait for each other hung.** An array graph of unknown code began a task at a time, though it could never move. A `Barrier` in `map_blocks` works on threads | Its code is judged first, and it goes straight to the threads. So the job's page no longer suggests `tidegraph.spread` for it |
| **`time.monotonic` and `print` counted as harmless.** One differs between machines, and the parent may have redirected the other | Both keep a graph at home |
| **`memory://` is each process's own,** and only Zarr 3's stores are sent with their contents | A graph that holds that file system does not move unasked. No test |
| **A parent waited for ever if its worker's cluster file had gone.** The worker's own session goes on without it | The session ends at once, and the parent computes. No test |
| **A task could fill its worker's memory,** at other users' cost, by asking for progress and never reading the answers | The worker reads no more until they have been taken. No test |

Reading the tunnel and the session showed no way to another user's values or graphs.

## Figures

Single runs on four cores of a busy machine, with three workers of one slot and 900 MB.

| Inside a task | On threads, as before | Now |
|---|---|---|
| 3, 50 and 300 trivial calls | 4.9, 28 and 129 ms | 4.1, 25 and 109 ms |
| The spread of an anomaly of 1.5 GB | Out of memory | 14 s |
| Four of those at once, so that every slot waits | | 27 s |

## What was rejected

| Option | Why not |
|---|---|
| Send the graph back to the analyst's client | A detached job has none, and the data would cross a laptop's link |
| Give the executor a key that lasts for its run | It is still a credential, which a task could pass on, and the workers' ports would have to know it |
| Stop the parent at `compute()`, and run it again with the answer | No slot would ever wait, but all that it did before is done twice, on a healthy worker |
| Let inner tasks write | A lost parent is undone whole, and its inner tasks' files would not be. Its rerun would append twice, or race the old tasks that are left to finish. `at_most_once` would need names that outlast a run |
| Decide by the number of tasks alone | Fifty calls of a microsecond look like fifty of an hour, and would pay for a session and new executors |
| Try it in the slot, and then send the whole graph | The trial may have advanced a generator or changed an input |
| Raise an inner task's error in the parent | It may only mean that the task lacks something of the parent's process. A right program would be refused |
| Only fall back, and lend no slot | With more models than slots, which is the usual case on one machine, every parent would run out of memory as before |
| Lend through `guests` | A guest is a user, so the slot would go to the next parent, and so on without end |
| Send the parent's image of own modules | The parent may have changed their globals, and its inner tasks would silently get the script's. A new image, taken in an executor, is the way to lift this limit |
| Fetch through the relay | Every large result would pass through the scheduler |

`runtime` and `client` import nothing of each other. The executor names `client.inner` as text, and
loads it only when a compute moves, as a task that made a `Client` would.

## What is left

**Nothing has been run since the files moved, but for `ruff check` and `ruff format` on the changed files.** That leaves out mypy, the import contracts and every test, old or new. Read-only arrays and the comparison of libraries have never been executed.
Begin with `make lint`, `tests/graph/test_self_contained.py`, `tests/graph/test_library_patches.py` and `tests/faults/test_inner_graphs.py`, its slow tests included. Then run the codec's tests, since `values/arrays.py` has changed.
The likeliest failure is a graph that no longer moves: the comparison may find a difference that is no patch, or a library may demand a writable input. Try a grouped mean, a rechunk and a read of Zarr.

The figures above, and the runs below, are from before the move. The figures are also from before the rule on copies, and so include neither the look at a graph's code nor the comparison.

- **No independent tester has used it.** Two runs of 24 parents under seven faults each (kills, freezes, restarts) gave 24 right answers, all spread, and left no graph. Their author wrote the code.
- **Not run even then:** Python 3.11 and the older libraries, the simulator, the fuzzers, most of `tests/compat` and `tests/worker`, and the tests of undoing. Those last matter, since the recorder has changed.
- **The simulator makes no inner graphs,** so only real processes have tested `policy/sharing/hosts.py`.
- **A parent that has had leave is left to finish when it is cancelled, and so is its inner graph.** Importing numba is enough to get leave.
- **Own modules' functions, writers and dataframe shuffles stay in the slot,** and can still run out of memory there. So can a graph whose inner task raises, and then the error is only on the job's page.
- **`uuid1` sends an inner graph of unknown code home.** Calling it once, before such an executor's first run, may mend that.
- **Some patches are still not seen:** an entry in a library's table, a private variable, those values that are left out, a function's defaults, a deleted name, and what one library's import does to another. Each could give a wrong answer silently.
- **The comparison imports all of the parent's libraries.** In a graph of unknown code, an import that starts a program or opens a socket sends the graph home. A patch may be found only after much of the work, which is then done again.
- **A file in the parent's cache, or on its machine's own disk, is taken to be the same everywhere.** A write to the cache does not set `WROTE`. Another machine's missing file raises, but an older one of that name would be read.
- **The first tasks run on the caller's thread,** so they see its thread-local state, and later ones do not. This can matter only under `tidegraph.spread`.
- **A worker holds all that one `Gather` names,** outside its count of memory. Only the executor keeps that to 64 MB.
- **After a fallback, the values that the trial made stay until the compute ends,** since they are literals of its graph.
- **An inner graph does not have its parent's priority.**
- **Each compute has a session of its own,** and so new executors.
- `_serve_hosts` and the session's check for a slot have not been timed with hundreds of parents.
