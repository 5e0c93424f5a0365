# I38: up ignores the workers' longer hide

**Found by** an independent tester.

**How it showed.** A settings file had `hide` with one folder at its top, and with two under `[worker]`. `tidegraph up` started with no warning, and a task read the second folder. Without the line at the top, `up` refuses to start. It breaks X7, and the rule of I32 that no guard in the file is silently dropped. af1c33f2 has it too.

**Cause.** `up` in `cli/serve.py` compares only the names of the guards under `[worker]` with its own, and not their values. By reading, `data` and `read-only` go the same way.

**Fix.** `up` compares the value of every setting under `[worker]` and `[scheduler]` with its own, unless that came from `[up]`, a flag or a variable. It refuses to drop a guard, encryption, or a folder for the state or checkpoints. It names any other in a warning, since tables have always been for one command each.

**Cost.** A file that gave `up` and `scheduler` different such folders needs a line under `[up]`.

**Test.** `tests/bugs/operating/up_ignores_the_workers_longer_hide.py`.
