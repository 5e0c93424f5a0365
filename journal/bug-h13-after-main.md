# H13: the executor hangs in a thread that outlives the main one

**Found by:** An independent tester.

**How it showed.** Its futures, joblib and callbacks never ended.

**Cause.** The standard library's pools take no work once the main thread has ended, and their refusal was suppressed.

**Fix.** The client has small pools of its own, whose threads start when the work is asked for.

**Test.** `test_an_executor_outlives_the_main_thread_and_exiting_waits_for_it`.
