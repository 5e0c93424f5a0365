# V8: joblib's later calls lose the caller's settings

**Found by:** An independent tester.

**How it showed.** Only the first batches had the caller's `decimal` context and annotations.

**Cause.** Later batches are submitted from callbacks, in other threads, and the settings were read there.

**Fix.** The settings are captured once for each call of a `Parallel`, and each callback runs in the context of the submission before it.

**Test.** `test_joblib_gives_every_call_its_callers_settings`.
