# N153: a large database in memory is refused

**Found by** an independent tester.

**How it showed.** A module built a database of 40 MB in memory. Once the script had written to its scratch table, tasks raised `GraphError`.

**Promise.** The answer of a serial run (B1).

**Cause.** A database that the script has changed must now be sent whole, and the limit is 32 MiB.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.

**Test.** `tests/bugs/analyst/large_database_in_memory_is_refused.py`.
