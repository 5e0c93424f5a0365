# V106: a copy of a module's set has another order

**Found by** an independent tester.

**How it showed.** A module made a list from its set of 12 names. A task zipped a copy of the set with that list, and 11 names met the wrong entry, with no error. Serially none does.

**Cause.** `Matcher._set` gives the set the script's order, and the list is the script's too. But a copy of the set is filled afresh, by the executor's hashes.

**Fix.** An executor notes each order that it takes from the script in place of its own. A set with the same members that a task makes gets that order too (`executor/lent_orders.py`). `set.copy` is wrapped from the first such order on, and the module's expressions that make a set from such a global are compiled with one more call. With `PYTHONHASHSEED=0` no order of text differs, so none is noted.

Three more faults of the same rule were found and fixed with it. A set in a class or an object was lent no order, nor was a nested one of NumPy's strings or paths. And a set that lent nothing was built again, which changed the order even of numbers.

| Option | Why not |
|---|---|
| Give executors the script's hash secret | It is the only whole cure. But Python draws its 24 bytes before any code of ours runs, so it needs `ptrace` or a preloaded C library, and a fresh Python for each executor. Sets that hash by address would still need the lending. A spike worked, at 3 s an executor |
| Change the secret in a forked executor | Every dictionary has the old hashes, also those that only C code holds. Not built |
| Lend nothing, as af1c33f2 did | The script's own `COLUMNS` then mislabels what tasks return ([V87](bug-v87-two-orders-of-a-set.md)) |
| Always use the subclass | `set(NAMES)` reads the table and not the subclass, and [N117](bug-n117-modules-set-cannot-be-saved-as-yaml.md) would return for small sets |
| Wrap every set that a module makes | numba cannot compile the added call |

**Still open** for a set that a library makes, and where the module kept no container of the members themselves.

**Test.** `tests/bugs/analyst/copy_of_a_modules_set_has_another_order.py`, `test_a_set_that_a_task_makes_again_pairs_with_the_modules_list` and `test_a_set_of_numbers_keeps_the_order_that_its_import_gave_it`. `test_a_set_that_a_library_makes_pairs_with_a_modules_list` was expected to fail.

**Cost.** Such a copy is sorted as it is made. Up to 64 members it gets a table of its own, since `pprint` and `joblib.hash` could tell the subclass that larger ones have. Modules that name such a global are compiled again in each executor.

**Since.** Narrowed with [the image](modules-as-an-image.md), which says what remains and what was tried.

## An independent tester's verdict

By reading. None of this was built or measured.

**I find no way to tell it from a right program.** A library's set is made in C, where no hook sees it, and a worked-out value shows no order. Refusing every module that iterates over a set of text would refuse `list(set(names))`, which is ordinary and nearly always harmless.

**I do see a way to make it right,** so I cannot say that the attempt failed. The spike that gives executors the script's secret reached all five forms, and was left for its cost. That cost assumes that every script whose modules make a set needs it. A set whose only uses are `in`, `len` and `sorted` lends no order, and the source can acquit those. If it cannot, the script gets the slower executors, so a needless doubt costs 3 s an executor and never an answer. Where tracing is refused, the remainder would stay. Whether that is bearable depends on how many scripts are left, which nobody has counted. Sets that hash by address would still need the lending.

**The edited file can be told now.** `set_orders.following` knows when the source no longer compiles to the function, and then silently sends it as it is. It could refuse that function, and ask for a reload. That would refuse some right programs, but only those that are edited and not reloaded, and that make a set.

## Since that verdict

Both of its ways are built: see [the hash secret](hash-secret.md), with which chaos does not yet pass. Sets that a library makes, worked-out values, edited files and the script's own sets are now right, in `tests/client/test_hash_secrets.py`.

**Still open** where the analyst's own source shows no set at all, and a library gives the order on both sides. `test_an_order_that_only_a_library_has_seen_is_the_same_in_tasks` is expected to fail.

A second independent tester, by reading, found no way to tell that remainder from a right program. They saw two ways to make it right, at a cost in time: judging the source of little-known installed libraries too, and giving the secret to every graph that is not of known code. The first is not built, and the second [is measured](hash-secret.md#options).
They also found that a comprehension over a set was acquitted though it drew a number for each member. That is now a doubt.
