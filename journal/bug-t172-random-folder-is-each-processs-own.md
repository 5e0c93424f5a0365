# T172: a random folder is each process's own

**Found by** an independent tester.

**How it showed.** `workdir()` made `run_UUID` on first use, and none of 8 tasks' files was in the script's. So it was with a global `Path("scratch/ada") / token_hex(4)`.

**Promise.** The answer of a serial run (B1).

**Cause.** V112's fix leaves a random path to each process if a word such as `work` or `scratch` is near it.

**In af1c33f2.** It has it too. But it was right just before V112's fix.

**Fix.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.

**Test.** `tests/bugs/analyst/random_folder_is_each_processs_own.py`.
