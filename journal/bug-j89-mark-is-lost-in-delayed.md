# J89: `at_most_once` is lost in `delayed`

**Found by** an independent tester. An annotated step of an array that was given to a delayed function started twice after one kill, with no error.

**Cause.** An annotation belongs to a layer, and Dask drops it whenever it builds a new graph from the tasks. Six such routes were hooked. `delayed`, `bind`, `clone` and others were not.

**Fix.** A task is given a marked function as it leaves its layer (`graph/dask/travelling_marks.py`). A layer is a mapping, so that is always by `__getitem__`, which is wrapped for every subclass of `Layer`. The hooks for routes are gone.
Tidegraph's compiler takes the annotations along with the tasks, so it still gets those unwrapped.

| Option | Verdict |
|---|---|
| Hook more routes | One will always be missing |
| Remember the marked keys, and refuse a graph that has lost one | `clone` renames keys by a hash, and an equal array with no mark has the same keys |
| Mark tasks when their layer is made | Misses an annotation that is set on a layer later, and changes the graphs that needed no help |
| A subclass of `Task` | A bag's optimiser rebuilds plain ones, and old layers hold tuples |
| **Mark tasks as they are taken** | Chosen. At first the compiler's merging of slices got marked tasks too, and merged none: `test_a_merged_load_keeps_its_annotations` showed it |

Dataframes record no annotations, so their functions are marked as they are given, and then travel likewise. A search of their methods' signatures found that `combine`, `sort_values`, `Aggregation` and the `agg` of windows had been left out, and so had `rename`.

**Cost.** One more Python call for each task that is taken from any layer.

**Tests.** `tests/graph/test_travelling_marks.py`, with six kinds of collection by fifteen routes, and `tests/bugs/core/at_most_once_is_lost_in_delayed.py`.
