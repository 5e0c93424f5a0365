# T163: a folder for results is taken for scratch

**Found by:** An independent tester.

**How it showed.** With `OUT = f"results/temperature_{uuid4().hex}"`, or a name from `getpid`, each executor saved to a folder of its own.

**Cause.** `module_memos` found `temp` in `temperature`, and left whatever came from `getpid` to each process.

**Fix.** Those words must begin a word, and not be `temperature` or its like. A path is the script's, whatever its id, if its words say that it is for results and the module's functions only write there afresh. Adding to it, or passing it on, keeps it each process's own.

**Test.** `tests/bugs/analyst/results_folder_is_taken_for_scratch.py`.

**Cost.** If only the script's own functions use such a path as scratch, tasks now share it, as in [V86](bug-v86-shared-scratch-file.md).
