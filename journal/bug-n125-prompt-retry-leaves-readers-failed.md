# N125: a prompt retry leaves readers failed

**Found by:** An independent tester.

**How it showed.** A failed call with 10,000 readers was retried at once, and succeeded. Over 8,000 readers kept its old error.

**Cause.** `Dispatcher._ready_after` is still failing the readers with the outcome that it read, without `_retrying`. `retry` revives only those that have failed so far.

**Fix.** The readers are failed under the lock that a retry takes, so it finds all of them failed or none.

**Test.** `tests/bugs/client/prompt_retry_leaves_readers_failed.py`.

**Cost.** None.
