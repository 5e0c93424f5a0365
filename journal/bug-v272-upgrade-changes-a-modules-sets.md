# V272: an upgrade changes the sets and containers of a job's own module

**Found by:** An independent tester.

**How it showed.** 2cd11efb published 33 datasets that read values of the analyst's module, and held the same 33 as waiting jobs. After the upgrade, 10 jobs gave another answer with no error, 3 raised, and 15 datasets were lost once they had to be made again. Another job saw a global that the script had deleted.

**Promise.** 1, and that what users have stored opens whole.

**Cause.** `old_modules` restored values by simpler rules than those by which 2cd11efb had matched them.

| Value | What went wrong |
|---|---|
| A set beside a list or an index that was made from it | The list had the script's order, and the set the executor's |
| Any other set | It was filled again, which can change its order, and so the result's fingerprint |
| A subclass of `dict` | Its own `__setitem__` ran again |
| Equal values, such as keys | They were replaced by copies. A fingerprint shows which objects are shared |
| An array with a view, an SQLite database in memory, a `ConfigParser` | The script's changes in place gave a separate array, bytes, and no new section |

**Fix.** It now keeps what is equal, gives the script's order to the sets that 2cd11efb marked as lending it, and changes the rest in place. All 66 are right.

**Second reading.** Another 34 cases had modules whose imports rest on each other.

| Case | What went wrong | Now |
|---|---|---|
| An import adds to another module's list | That list was restored first, so it had the item twice | The modules of one import statement are restored together. A global that a later import changes is restored again |
| A large table or an open file comes from a setting or a variable that the script changed after the import | It came from the later value | The import has the folder, variables and other modules' values that the script's had |
| A module imports another of the analyst's, or calls `tempfile` | It was refused as destroying a file, which was a finder's or `tempfile`'s own | Those do not count |
| A log that the script opened, or a class behind a decorator | Their pickles named a module that had gone | Its two functions are in `old_modules` |

[V273](bug-v273-old-jobs-large-table-is-not-compared.md) is left.

**Tests.** `test_an_import_finds_what_it_did_in_the_script_and_changes_nothing_twice` and `test_a_modules_sets_and_containers_are_as_they_were`, on states that 2cd11efb wrote with Python 3.11 and 3.13.
