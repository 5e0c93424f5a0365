# K8: tasks that share a generator draw the same numbers

**Found by:** It was admitted in the documents.

**How it showed.** Two tasks with one `default_rng(0)` both drew its first number.

**Cause.** Each has a copy.

**Fix.** The first task of a graph or a `map` to be given a generator gets a plain copy. Later ones get a copy that raises if it is drawn from as it is (`graph/recipes/draws.py`), so code that only holds, copies or reseeds it is not refused. One that lies deep inside an object is compared only among tasks of one kind.

A tester then found that `delayed(rng)` and `scatter(rng)` went unseen, being one node with many readers. Such a generator is now given to each reader as a literal, and a `map` counts the calls that read its future. Bound methods, partials and closures with the same code count as one kind.

**Still open:** a generator that is one of a collection (N27), a task's result, a key of a graph of plain tuples, inside an object that is scattered or is a key by itself, or a global of an imported module, which the compiler never pickles; separate calls of `submit`; and other state, such as a counter. Seeing those would take comparing every function's state before and after every task.

**Test.** `tests/client/test_shared_generators.py`. `test_the_readers_of_a_generator_draw_different_numbers` is expected to fail.

**Cost.** An object that holds a generator is sent twice. If only one of the tasks draws, and it is not the first, it is refused though it is right.
