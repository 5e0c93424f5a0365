# V72: a dataset's objects had other classes in tasks

**Found by:** An independent tester.

**How it showed.** After a notebook's restart, `bag.filter(lambda r: r.kind == Kind.RAIN)` found none of 50 records, though the client found them all.

**Cause.** Only the client knew that its classes stood for those of the earlier run.

**Fix.** A graph that reads kept data tells its executors what stands for each earlier id (`values/namesakes.py`). Sentinels had the same fault, in the client too, and follow the same rule. A dataset passes on the ids of the runs before it. If a class cannot be sent, a task that meets its objects raises.
Another user's reader gets copies of the owner's classes, in the client and in tasks alike, since a class of theirs may share only its name.

**Test.** `tests/bugs/client/published_records_lose_their_classes_in_the_next_script.py` and `tests/client/test_scripts_classes.py`.

**Cost.** Such a script pickles those classes for each graph that reads kept data. Tasks now refuse an earlier run's objects if the classes, with the globals that they name, exceed 2 MiB.

**Data of 0.2.0.** That release kept the names of a script's classes, but not of its sentinels, so `x is MISSING` was false in a later script. The names are still in what was sent, as the globals of a function or the attributes of a class. `client/earlier_sentinels.py` reads them from there without running anything, only for such data and only if the script has a sentinel. One that no function named, as in a bag's items, cannot be told from any other, so it raises. `tests/upgrade/test_earlier_modules.py` has both.
