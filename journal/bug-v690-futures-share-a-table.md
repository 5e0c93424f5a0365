# V690: futures that go in one batch share a module's table

**Found by** a developer, by reading the fix for [V401](bug-v401-modules-function-has-its-own-globals.md). No release had it.

**How it showed.** A script's function added to an array that it had by `from h import TOTALS`. A loop that reset the array and submitted the function, without waiting, got 1, 2, 3 for 1, 1, 1. A graph that was under way saw a later graph's changes too, and a retry saw its failed run's.

**Cause.** The table is the image's. An executor looked for changes only when it first met a graph, and futures share graphs by chance.

**Fix.** A batch tells executors which submission each call is from, if several refer to such tables. An executor digests the tables whenever it turns to another submission, another graph or a rerun, and loads the modules again if they have changed. A copy that one graph has changed stays with that graph.

| Option | Verdict |
|---|---|
| Look after every future, as for a lent argument | A `map` would digest a large table for each call, and reload the modules for each entry of a cache |
| A graph for each such submission | A loop of `submit` would slow the scheduler |
| Put the submission in the function's pickle | A batch would no longer send the function once, and the executor would hear too late |
| Drop the changed copy at each turn between graphs | Two graphs that fill a cache would undo each other's work every few milliseconds |

**Cost.** One digest of those tables whenever an executor turns to another submission or graph. The client already reads them for each. If calls change the table, each submission loads the modules again, as it already did when the script waited between them.

**Test.** `test_calls_that_share_a_graph_do_not_see_each_others_changes_to_a_table` and the next, in `tests/client/test_one_copy.py`.
