# H14: `close()` left another thread hung

**Found by:** An independent tester.

**How it showed.** A thread that waited for a chain of futures sometimes never returned.

**Cause.** A batch that was posted as the loop ended was dropped. It was not refusable, so nothing ever failed its calls.

**Fix.** A batch that a closed client has not had accepted is withdrawn, and its calls are cancelled.

**Test.** `tests/bugs/client/closing_the_client_leaves_a_waiting_thread_hung.py`. It is a race, which shows on one or two busy cores.

**Cost.** None that we know of.
