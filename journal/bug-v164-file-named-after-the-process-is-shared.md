# V164: a file that is named after the process is shared

**How it shows.** A module has `DB = f"scratch_{os.getpid()}.db"`. Four tasks each write their number there and read it back. On one worker with two slots they gave 2, 3, 1, 3 for 0, 1, 2, 3. A binary file that they read first gave 1, 3, 0, 3. An independent tester found it.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** All tasks now have the script's name, which brings these programs within V86. No turn is taken at a file that only C code names, or that a run reads first.

**Since then,** [the kernel's record](kernel-records-what-a-run-wrote.md) gives turns at any file that is emptied, read first or not. An update in place takes none, since tasks share databases on purpose.

**Test.** `test_tasks_do_not_mix_their_contents_of_a_file_named_after_the_process` in `tests/bugs/test_module_copies.py` is expected to fail for a database.
