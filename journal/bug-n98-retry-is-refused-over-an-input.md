# N98: a retry called an awaited input half written

**Found** by an independent tester. A task waited for its input, read it and raised, and its retry failed. It was never released.

**Cause.** A path that a run had missed stayed a guess at its own output. So did a finished program's output, while any idle child lived.

**Fix.** A guess ends when its run finds the file there. A program's output waits only for programs.

**Test.** `tests/bugs/writers/retry_is_refused_over_an_awaited_input.py`.
