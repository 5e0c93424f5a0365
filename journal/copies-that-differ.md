# Copies that differ: refuse what cannot be imitated

**Problem.** Ten known issues (K8, K9, V24, V44, V49, V53, V55, V57, V58, V64) had one shape: a task works on a copy, the copy lacks or repeats something, and nothing says so.
Each earlier fix imitated one process more closely, and several caused the next bug. So each part now gives the serial answer, raises, or is [argued to be a limit](#what-no-parallel-system-can-do).

## The rules

| Rule | Where | Closes |
|---|---|---|
| A copy that was made by calling its class is asked for its pickle again. That must be what it was made from | `values/refilling.py` | K9's constructors, V53 |
| What a generated hook leaves out travels beside it | `values/subclasses.py` | V64 |
| An exception's cause is encoded apart, and one that cannot arrive raises when it is examined | `values/causes.py` | V57 |
| The names of what stays behind travel, and asking for one raises | `values/unsent.py`, `heirs.py` | V58, V44 |
| What a hook does to the script's data for a copy of a class is undone. Registers travel by name | `values/undoing.py`, `lineage.py` | V44, V55 |
| A numba function's globals must be those that it was compiled or first sent with | `values/compiled.py` | V49 |
| A digest has no limit of size | `values/digests.py` | V24 |
| Only one task may go on from a state of a random stream, unless it is the same call again | `values/streams.py`, `Runner.claim` | K8 |

They replaced the limit of 64 generators, the scope of each `map`, the client's guess at which graph repeats another, the two ways to watch a module's `random.Random`, and two limits on digests.
The source still grew, by about 950 lines.

## What was tried, and lost

- **The sender seals.** A spike sent every item twice, with a digest of the attributes. It read a container's raw storage, so it would refuse a map keyed by `id`, which is right today (V52), and any whose lock is left to its constructor. The receiver has all that it needs: what it gave the constructor, and what the copy says that it holds.
- **A `__subclasses__` attribute on each copy,** as in the spike. It shows in `vars`, and `abc` calls it for every `isinstance` that fails. So executors replace the method of `type` itself, and raise only for a caller in the analyst's code.
- **Refusing to iterate over `globals()`,** as in the spike, refused `format(**globals())`. A copy now has a stand-in for each missing name.
- **Numba's event for a compilation** misses whatever was compiled before Tidegraph was imported. Its kept IR has the old numbers, but only the same array, whose elements may have been folded into the code. So a function that reads a global array is compiled once more in the client, and the constants of the two are compared.
- **Comparing a module's generator after each task** was given up before, since it refused tasks that seed it to where it began. Seeding leaves a trace after all: a `RandomState` drops its `SeedSequence`, and a `random.Random` assigns an attribute.
- **Asking whether Dask had fused a task, when it ends,** refused a second look at an array of one chunk from `choice`. It is noted when the fused steps begin.
- **Digests without a limit** had doubled the time of a call. Most of that was the pickler's memo, which a large value now goes without unless it has cycles.

## What it costs

Milliseconds, in two alternating runs of the best of several, on three cores of a busy machine, with two workers. Identical runs differed by up to 1.7 times.

| | Before | After |
|---|---|---|
| Encode and decode an array of 8 kB | 0.007, 0.007 | 0.005, 0.007 |
| ... a frame of 1,000 rows | 0.22, 0.31 | 0.23, 0.31 |
| ... a small `Dataset` | 0.36, 0.51 | 0.39, 0.56 |
| ... 20,000 dictionaries | 4.4, 6.9 | 4.9, 6.3 |
| ... 20,000 dataclasses | 115, 114 | 121, 197 |
| ... 20,000 dates with their own `__new__`, which are checked | 177, 215 | 282, 455 |
| 2,000 calls of `submit` | 669, 785 | 791, 576 |
| `default_rng().random`, 5,000 chunks | 1,080, 1,130 | 1,350, 949 |
| **`default_rng().choice`, 2,000 chunks** | 548, 629 | 1,980, 1,630 |
| **A `map` of 2,000 calls, each with its own generator** | 540, 594 | 1,870, 1,060 |
| A call that names a dictionary of 500,000 items | 260, 198 | 186, 189 |
| **A reader of that call's future** | 7, 6 | 33, 31 |
| **... or of one that named an array of 200 MB** | 8, 7 | 27, 15 |

A task's first draw waits for the scheduler, twice in a `delayed` call. And the client cannot tell which kept data holds a function, so each reader pays for a digest.

## Right programs that are refused

None seemed ordinary.

- A function that keeps a memo in `globals()` under a name that it never uses plainly, once the script has that name. One that goes through `globals().values()`.
- Your own module asking `__main__` for a name that the script really lacks.
- A factory that goes through `__subclasses__()`, and needs only one that was sent.
- A `__new__` that converts and keeps, if nobody compares its objects by identity.
- A numba function whose global changed before any task had called it, or that was told to `recompile`.
- A kept function whose global of over 2 MiB has a cache in a dictionary or a public attribute, which has grown.
- Tasks that draw from a stream that a module seeded, and make no use of the numbers, as for a retry's delay. Tasks that set such a `Generator`'s state by hand to the seed that it had, or that give its `RandomState` a saved state.

## What no parallel system can do

Each of these needs one object in two processes, and has a right twin that looks the same from outside. They are limits in `docs/guarantees.md`, and are not fixed.

**State that tasks change (K8).** `table.setdefault(i, len(table))` numbers its callers, and `table.setdefault(i, i)` is a memo. Called with 0 and then 1, they leave the same table after each call.
The serial answer needs tasks that share any object that can change to take turns, which is no longer parallel. Refusing every change refused 11 of 15 right programs in a spike: memos, `cached_property`, scratch arrays, an estimator that is fitted again.

**A module's state (K8, V44, V55).** Each process imports for itself, which is what lets a module hold locks, files and devices. So its caches and registers are that process's, and a copy of a class must enter them again.
What a script has done to them cannot be told from what imports and earlier calls have done, and nearly every program has warmed some library's cache.
An installed library's seeded generator is such state: whether its numbers reach an answer, or only choose a pivot, does not show.

**A collection that is computed again (K8).** Serially it would draw new numbers. But `head()` and then `len()` is the same thing, and refusing that was a bug (N55). Dask names a chunk after whatever it is fused with, so
a chunk that is looked at again cannot be told from a new one, and two calls with one key are by Dask's own rule one call.

**One object in two results (K9, V24).** A reader may change its input, and no other reader or rerun may see that, so readers have copies. Returning part of an input is among the commonest things that a task does, and
`is` cannot be intercepted, so nothing narrower can be refused. A global that comes back in a result is such a copy. A function in that result can follow the copy or the script's own, but not both, and `return model, predict` needs the copy.

## What an independent tester closed

Each gave a wrong value with no error. [V65](bug-v65-unseen-globals.md) has what is left.

| Case | Rule | Cost |
|---|---|---|
| `eval`, `exec`, `f_globals` or `__globals__` in a script's function | Its copy's own dictionary gets the stand-ins | A stand-in raises when it is used, but not for `is` |
| A task's own dataclass took a `ClassVar` in a string for a field | `dataclasses` finds its usual names in `__main__` | Other aliases are still missed |
| A private attribute of a large global, or its `RangeIndex` | Only those of pandas, SciPy, xarray and Dask count as caches, and `cached_property` | Another class's private cache raises once it fills (N62) |
| Numba's code from its disk cache | Its constants are compared with a fresh compilation's | One compilation in the client |
| A generator behind a module's first 20,000 objects | No limit | 0.4 ms for 1,000 lists and 0.8 s for a million, at each executor's import |
| tblib leaves out slots, so a `SyntaxError` or `UnicodeDecodeError` lost its message and an `AxisError` could not be printed | Plain slots travel beside it | Not timed |

`np.random.seed` at the top of a module is ordinary. Tasks that draw nothing are not refused, and those that use their draws would repeat each other's.
But `SVC.fit` draws a seed that it ignores, and looks just like a random forest, which uses it. That right program is refused (N39), with an error that says what to move.
