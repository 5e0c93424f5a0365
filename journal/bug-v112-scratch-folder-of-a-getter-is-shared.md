# V112: a getter's scratch folder is shared

**Found by** an independent tester.

**How it showed.** A module made its scratch folder on first use, named by `uuid4`. The script tried its function on one station, and then computed eight. Most tasks read another station's text file, on one machine and with no error.

**Promise.** Promise 1. V86 says that one machine's tasks take turns at such a file.

**Cause.** Executors are given the script's `_scratch`, since `module_memos._PROCESSES_OWN` has `mkdtemp` and `getpid` but not `uuid4`. They took no turns, probably because only ids that are drawn on import are known: that part was not traced.

**In af1c33f2.** **It is right there, so this is a regression.**

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/scratch_folder_of_a_getter_is_shared.py`.
