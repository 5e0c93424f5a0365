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

**Test.** `test_a_modules_sets_and_containers_are_as_they_were`, on states that 2cd11efb wrote with Python 3.11 and 3.13.
