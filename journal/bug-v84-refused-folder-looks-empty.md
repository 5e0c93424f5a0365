# V84: a folder that confinement refuses looks empty

**Found by:** An audit of the journal (L11). An independent tester reproduced it.

**How it showed.** `os.fwalk`, `os.access`, `is_zipfile`, `configparser`, `ls` and `find` found nothing in an undeclared folder, and the task succeeded.

**Cause.** They swallow `EACCES`. Only `os.scandir` turned it into another error.

**Fix.** The executor notes a refused read of an existing, undeclared path, or such a path among a program's arguments, and fails the run when it returns. The call still raises `PermissionError`. Hidden names, the system's folders, secrets and searches of `sys.path` do not count, since libraries try those and rightly do without. The first version missed that `importlib.metadata` opens `sys.path`'s folders through `zipfile`, and failed five right programs.

**Test.** `tests/bugs/isolation/confined_task_finds_no_files.py`.

**Cost.** One more Python call for each `open`. A program that is given such a path and never opens it is refused. C code's own `opendir`, and a path that a program works out, are not seen.
