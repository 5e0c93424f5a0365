# T130: the signal to unwind goes to another thread

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** On a busy machine, about one cancelled run in five was killed without its `finally` block.

**Cause.** The signal was sent to the process. Another thread could take it, and the main thread slept on.

**Fix.** It is sent to the main thread, with `tgkill`.

**Test.** `tests/bugs/client/cancelled_run_misses_its_signal.py`.
