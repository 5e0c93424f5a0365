# T163: a results folder is taken for scratch

**Found by** an independent tester.

**How it showed.** A module had `OUT = f"results/temperature_{uuid.uuid4().hex}"`. Tasks saved their files in a folder for each executor, and the script found its own empty, with no error. With `rain_` in place of `temperature_` it is right. A run that is named by `os.getpid()` is scattered too.

**Promise.** Promise 1, and the manual's rule that tasks see your own modules with the values that your script has at submission.

**Cause.** `Memos.read` leaves a global to each process if its statement has `getpid`, or has `uuid4` and matches `_SCRATCH`. That pattern finds `temp` in `temperature`, `work` in `network` or `/work/`, and `part` in `departure`.

**In af1c33f2.** It is wrong there too, whatever the name.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/results_folder_is_taken_for_scratch.py`, and with `--pid`.
