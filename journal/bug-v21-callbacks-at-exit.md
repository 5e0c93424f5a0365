# V21: exiting cuts off the callbacks of finished futures

**Found by:** An independent tester.

**How it showed.** A script closed its client and ended with status 0, but few of its done callbacks had run.

**Cause.** The fix of H13 moved callbacks to a daemon thread, which was waited for only if the client was still open at exit.

**Fix.** Exiting waits for the callbacks that are due, whether or not the client has been closed.

**Test.** `tests/bugs/client/exit_cuts_off_done_callbacks.py`.
