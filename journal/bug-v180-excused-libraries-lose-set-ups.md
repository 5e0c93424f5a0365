# V180: a module's handler of a signal is lost (open)

**Found by** an independent tester.

**How it shows.** A module sets a handler for `SIGALRM`. A task's alarm kills its executor, and the task fails with no word of the handler. The rest of this bug, in numba, logging and `sys.modules`, is [mended](set-ups.md).

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** `set_ups._CARRIED` excuses all of `signal`, since most handlers are for the script's own end.

**Test.** `test_a_modules_handler_of_a_signal_is_right_or_raises` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
