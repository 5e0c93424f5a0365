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

**Test.** `tests/bugs/analyst/copy_of_a_modules_set_has_another_order.py`, `test_a_set_that_a_task_makes_again_pairs_with_the_modules_list` and `test_a_set_of_numbers_keeps_the_order_that_its_import_gave_it`. `test_a_set_that_a_library_makes_pairs_with_a_modules_list` is expected to fail.

**Cost.** Such a copy is sorted as it is made. Up to 64 members it gets a table of its own, since `pprint` and `joblib.hash` could tell the subclass that larger ones have. Modules that name such a global are compiled again in each executor.

**Since.** Narrowed with [the image](modules-as-an-image.md), which says what remains and what was tried.

## An independent tester's verdict

By reading. None of this was built or measured.

**I find no way to tell it from a right program.** A library's set is made in C, where no hook sees it, and a worked-out value shows no order. Refusing every module that iterates over a set of text would refuse `list(set(names))`, which is ordinary and nearly always harmless.

**I do see a way to make it right,** so I cannot say that the attempt failed. The spike that gives executors the script's secret reached all five forms, and was left for its cost. That cost assumes that every script whose modules make a set needs it. A set whose only uses are `in`, `len` and `sorted` lends no order, and the source can acquit those. If it cannot, the script gets the slower executors, so a needless doubt costs 3 s an executor and never an answer. Where tracing is refused, the remainder would stay. Whether that is bearable depends on how many scripts are left, which nobody has counted. Sets that hash by address would still need the lending.

**The edited file can be told now.** `set_orders.following` knows when the source no longer compiles to the function, and then silently sends it as it is. It could refuse that function, and ask for a reload. That would refuse some right programs, but only those that are edited and not reloaded, and that make a set.

## The attempt that followed

Commit 23ba03f6 built that design, and its `journal/hash-secret.md` has the measurements. The client acquitted a script whose own source is blind to sets' orders, and any other's executors got its hash secret from a fork server of their own.

It mended the forms in which own source has the set, but not an order that only a library sees. With the secret for every script, a small night took 20.7 s for 8.7. Chaos gave right answers in three runs, but broke promise 4 in each, with recoveries of 58 to 89 s. The likely cause is a server for each client on each worker, though no run had a control. It was not merged.

## The edited file

This part of the tester's verdict is built. It needs no secret.

- A function that an edit has only moved is found in the new text, and follows the script's order.
- Every text of a file that has been read is kept, and the file is read again if none has the function. Before, a stale `linecache` also hid a module that had been edited *and* reloaded.
- A function that uses a set, and was itself edited before any graph read it, raises and asks for a reload. That is only so if some module has lent an order.

The refusal also demands that the file has changed since the script began. A decorator such as typeguard's compiles a function otherwise than its file says, and so does `%autoreload`, and to refuse those would refuse ordinary programs. Such a function is sent as it is, and so is one whose file was removed, or the script's own if that was edited. They stay in the known issue.

**Test.** `test_a_set_pairs_after_an_edit_or_its_function_asks_for_a_reload`.
