# K8: tasks that share a generator draw the same numbers

**Found by:** It was admitted in the documents.

**How it showed.** Two tasks with one `default_rng(0)` both drew its first number.

**Cause.** Each has a copy.

**Fix.** There are three checks (`values/randomness.py`, `graph/recipes/draws.py`). None refuses a task that only holds, copies or reseeds its generator.

- The first task of a graph or a `map` to be given a generator directly may draw. Later ones get a copy that raises if it is drawn from as it is. The first one's is watched, as below, among all its client's graphs and calls if it is a call of `delayed` or `map` ([N55](bug-n55-second-look-is-refused.md)), so a loop of `compute`s no longer repeats its numbers.
- Anywhere else a copy is *watched*: inside an object, in a collection, in a task's result, in scattered data, or in a call that is submitted singly ([V22](bug-v22-calls-repeat-random-numbers.md)). At its first draw the task asks the scheduler whether another has drawn from that state of that generator, and raises if so. A rerun of the same task may. The scheduler remembers 32,768 states for each user and saves none, but after a restart workers remind it of their latest.
- A global of one of the analyst's own modules is replaced by a watched copy when the module has been run (`runtime/executor/module_generators.py`). Draws during an import do not count, since every process rightly repeats them. Afterwards only one of a client's processes may draw from that state.

**Still open,** because right code looks the same from outside:

- A module's generator that something else holds too, such as a model or a default argument. NumPy's cannot change class, and a copy in place of only one reference would part them. The same goes for `numpy.random.seed` in a module, whose functions are bound to one generator. Installed modules are not looked at, since most are loaded before an executor is.
- A collection that is computed again, which is known by its task's key and must not be refused. For that reason, too, a generator inside an object is watched only within one graph. Only the first 64 of a graph or `map` are watched across them, since each first draw waits for the scheduler's disk.
- A `SeedSequence` or a `BitGenerator`, from which tasks often mean to build equal generators, and other state, such as a counter. A function that fills a cache changes just as one that counts does.

**Test.** `tests/client/test_shared_generators.py`. `test_tasks_draw_different_numbers_from_a_modules_generator` is expected to fail if the generator has a second holder.

**Cost.** The protocol has a new message, `Draw`, and a task's first draw from a watched generator waits for the answer. A watched generator is of a subclass. Running a notebook's cell again without making its generator anew is refused, since a serial run would then draw other numbers. An object that holds a generator may be sent twice. If a generator is given directly to several tasks and only one draws, which is not the first, it is refused though it is right. So are tasks that each fill the same cache from an object's generator, or from a module's.
