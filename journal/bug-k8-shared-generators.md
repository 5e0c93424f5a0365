# K8: tasks that share a generator draw the same numbers

What this entry calls open now gives the serial answer, raises, or is a stated limit: see [copies that differ](copies-that-differ.md).

**Found by:** It was admitted in the documents.

**How it showed.** Two tasks with one `default_rng(0)` both drew its first number.

**Cause.** Each has a copy.

**Fix.** There are three checks (`values/randomness.py`, `graph/recipes/draws.py`). None refuses a task that only holds, copies or reseeds its generator.

- The first task of a graph or a `map` to be given a generator directly may draw. Later ones get a copy that raises if it is drawn from as it is. The first one's is watched, as below, among all its client's graphs and calls if it is a call of `delayed` or `map` ([N55](bug-n55-second-look-is-refused.md)), so a loop of `compute`s no longer repeats its numbers.
- Anywhere else a copy is *watched*: inside an object, in a collection, in a task's result, in scattered data, or in a call that is submitted singly ([V22](bug-v22-calls-repeat-random-numbers.md)). At its first draw the task asks the scheduler whether another has drawn from that state of that generator, and raises if so. A rerun of the same task may. The scheduler remembers 32,768 states for each user and saves none, but after a restart workers remind it of their latest.
- A global of one of the analyst's own modules is replaced by a watched copy when the module has been run (`runtime/executor/module_generators.py`). Draws during an import do not count, since every process rightly repeats them. Afterwards only one of a client's processes may draw from that state. A `random.Random` that something else holds too is watched where it is, by a change of its class, unless its `seed` is bound elsewhere ([N63](bug-n63-reseeded-generators-are-refused.md)).

**Still open,** because right code looks the same from outside:

- A module's NumPy generator that something else holds too, such as a model or a default argument. It cannot change class, and a copy in place of only one reference would part them. We tried leaving it where it is, and comparing its state after each task. That caught the repeated numbers, but also refused tasks that seeded it first, which are right. The same goes for `numpy.random.seed` in a module, whose functions are bound to one generator.
- An installed module's. Most are loaded before an executor is, so no import can be watched, and the comparison above is all that is left. Of the 2,476 modules that scikit-learn, SciPy, xarray, pandas, Dask and Zarr load, none has a generator of its own as a global.
- A collection that is computed again, which is known by its task's key and must not be refused. Watching the tasks of arrays, bags and frames across graphs was tried, and refused `head` followed by `len` ([N55](bug-n55-second-look-is-refused.md)).
- A generator inside an object, across graphs. We tried watching it like one that is given directly. A loop of calls was then refused, but so was a second `compute` of one call, if another that held the object had been computed with it the first time. The object is sent once for all its tasks, so no one key stands for it.
- Those beyond the first 64 of a graph or `map`, since each first draw waits for the scheduler's disk. Without that limit, a `map` of 5,000 calls that each rightly had a generator from `spawn` took 7.4 and 9.1 s, and not 1.3.
- A `SeedSequence` or a `BitGenerator`, and other state, such as a counter. Compiled code draws from bits unseen, so only their state afterwards shows it. In a plain process we tried refusing the second task to change the digest of a shared argument. That caught all three. It also refused a dictionary used as a cache, a `cached_property`, a scratch array, an estimator that each task fits, and bits that each task seeds.

**Test.** `tests/client/test_shared_generators.py`. `test_tasks_draw_different_numbers_from_a_modules_generator` is expected to fail if the generator is NumPy's and has a second holder, as is `test_state_that_is_not_watched_is_not_repeated`.

**Cost.** The protocol has a new message, `Draw`, and a task's first draw from a watched generator waits for the answer. A watched generator is of a subclass. Running a notebook's cell again without making its generator anew is refused, since a serial run would then draw other numbers. An object that holds a generator may be sent twice. If a generator is given directly to several tasks and only one draws, which is not the first, it is refused though it is right. So are tasks that each fill the same cache from an object's generator, or from a module's.
