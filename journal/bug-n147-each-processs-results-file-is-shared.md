# N147: each process's file of results is shared

**Found by** an independent tester.

**How it showed.** Each process was to add to `results_PID.h5`, for the script to merge. Tasks raised `BlockingIOError`. With SQLite and a short timeout they raised "database is locked".

**Promise.** The answer of a serial run (B1).

**Cause.** T163's fix gives all executors the script's path if its words say that it is for results, even if it comes from `getpid`.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** A path with the process's id is the script's only if the module's functions do nothing but write there afresh.

**Test.** `tests/bugs/analyst/each_processs_results_file_is_shared.py`.
