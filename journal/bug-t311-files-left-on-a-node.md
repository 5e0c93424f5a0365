# T311: a file that a task leaves on its machine looks missing

**Found by:** An independent tester, with a head node and two workers that each had their own `/tmp` and `/local`.

**How it showed.** Six tasks each wrote `/tmp/part-N`. A later task's `glob` found three, and the script's found none. `to_zarr`, `to_netcdf`, `to_textfiles` and `to_npy_stack` raise there, and a task's own `TemporaryDirectory` works.

**Cause.** Nothing says whether a file that outlasts its task is a result or a leftover.

**Fix.** Leaving such a file is still allowed. The scheduler remembers it for as long as its client (`core/files/stranded.py`), and a later run on another machine raises if it has looked for it and still lacks it at its end.

| Option | Outcome |
|---|---|
| Refuse every file that outlasts its task there | It refuses caches, and each program that does not clean up |
| Raise at the look | It refuses a cache that each machine fills for itself |
| Treat it as a half-written file | Every user's executors would stop at each look, for as long as anybody had a file in `/tmp` |
| Python's hooks, the recorder only for listings, and one question at the run's end (chosen) | Nothing is watched unless workers have been in two namespaces, and then only in that client's own code |

A program's listing has no pattern, so it counts only in a folder that a task has made. A shell's pattern is taken from the command.
The first version refused a task that removed a work folder, made it again, filled it and listed it. Such a listing is now excused, though that spares a last writer who lists all the parts too.

**Still open** for the script's own looks, which nothing sees, and for an older file of that name on the reader's machine. Two machines that have each filled a cache look just like one that has a stale copy.

**Cost.** A note in the state for each such path. Where some are out of sight, each of Python's looks resolves its path. A task that rightly does without now raises (N710).

**Tests.** `tests/faults/test_stranded_files.py`, with expected failures for the rest.
