# V119: a scratch name in a default is shared

**Found by** an independent tester.

**How it showed.** A class's default named a scratch file by `getpid` or `uuid4`. Six of 8 tasks read another's data, with no error. So did most when a cached getter kept a name from `mktemp`.

**Promise.** The answer of a serial run (B1).

**Cause.** The fixes of V108 and V109 give executors the script's defaults and cached settings. Only globals are checked for names that are each process's own.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** A default, or a cached getter's value, stays each process's own if it rests on `getpid`, a temporary name or a random id (`module_memos`). A default that is for results is the script's.

**Test.** `tests/bugs/analyst/scratch_name_in_a_default_is_shared.py`.
