# I4: a task ran code unconfined by planting a zip file above Python

**Found by:** An independent tester.

**How it showed.** A task made `lib/python311.zip` in a folder above Python's prefix, and the next Python to start imported from it.

**Cause.** Python looks for that file in every folder above its program, and only the prefix was read-only.

**Fix.** Telling our own subprocesses where their library is would leave the next worker, or the scheduler, open to it. So the worker takes each such name with an empty folder, which Python passes over, and makes it read-only. pyenv would list a folder named `lib` as a version, so `.pyenv` is read-only as a whole.

**Test.** In `tests/cli/test_cli_protected_paths.py`: `test_no_library_can_be_planted_above_python`.

**Cost.** An empty `lib/python3X.zip` folder appears in each writable folder above Python, such as the home folder.

**After testing the fix.** An independent tester found three more ways. The worker now also takes `pyvenv.cfg` and `._pth` beside a link to Python, with links to nothing; takes a name again when somebody tidies it away; and reports a name that it cannot take. The helper that hides new paths starts with a fixed library and no `site`. Shown by `task_still_runs_unconfined_python.py`.

**A name that is tidied away.** A task that was running could take it before the worker did, or afterwards, since the new folder was read-only only to new executors. The worker then protected the task's file. Now the new folder is made read-only to running tasks too. If something else is there, the worker sets it aside, ends its tasks and joins as new, since the task could do it again. The kernel compiler, the one Python that a task can have started, is told where its library is. `test_no_library_can_be_planted_above_python` shows this too. A Python that somebody else starts in the half second before the worker looks would still use the file. That cannot be closed from inside: the kernel drops a mount whose name is removed in another namespace.

**Still open: that half second.** Landlock was tried in place of the mount, since its rules outlast a removal. It does keep the name from a running task. But its rules can only allow whole folders, so the task could then add no file directly to any folder above Python, such as the home folder. That fails everyday code to guard against a slip of somebody else's. `test_a_running_task_cannot_take_a_name_that_is_tidied_away`, in `tests/bugs/test_admitted_gaps.py`, is expected to fail.

**Closed since,** by [allowing folders](confine-by-what-is-allowed.md). No placeholder is made. Folders above Python are not allowed, or take no new entries. The tests above must now pass.
