# V164: a file that is named after the process is shared

**How it shows.** A module has `DB = f"scratch_{os.getpid()}.db"`. Four tasks each write their number there and read it back. On one worker with two slots they gave 2, 3, 1, 3 for 0, 1, 2, 3. A binary file that they read first gave 1, 3, 0, 3. An independent tester found it.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** All tasks now have the script's name, which brings these programs within V86. No turn is taken at a file that only C code names, or that a run reads first.

**Fix.** [The kernel's record](kernel-records-what-a-run-wrote.md) gives turns at any file that is emptied. Now it also gives them for an update in place or a rename, if the path holds a name that a module drew.
`client/drawn_names.py` finds those among the module's values: the script's process id, a private file or folder that is newer than the script, or hexadecimal digits that are not in its source or environment. It looks only if the source names a function that draws them. A wrong find costs turns, and never an answer.

| Option | Why not |
|---|---|
| Give each executor its own id in the name | A results folder named `run_PID` is scattered, as in T163 |
| Refuse a module that holds such a name | Most are logs and results folders |
| Turns for every update in place | Tasks share databases and memmaps on purpose, and would run one at a time |
| Turns for appending too | A log named after the process would have all tasks run one at a time. So they append together, and one that reads or removes the file raises if another overlapped |
| Take the turn of an open connection at its journal's creation | SQLite holds its own lock by then, so the holder gets "database is locked". A write-ahead log shows nothing |

The turn of a file that is open already is taken as each run starts, by opening it with `O_PATH | O_RDWR`. The recorder sees an update, and closing that descriptor does not drop SQLite's locks.

**Cost.** Each run of a script that has such a name asks its recorder once. Tasks that update one file in such a folder run one at a time, and raise after waiting two minutes.

**Test.** `tests/client/test_drawn_names.py`, and `test_tasks_do_not_mix_their_contents_of_a_file_named_after_the_process`.
