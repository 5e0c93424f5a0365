# T141: a 403 to `HEAD` made a write to S3 unconditional

**Found by** the audit of af1c33f2, in [this journal](passing-errors-of-storage.md).

**How it showed.** A server that throttled with 403 was sent a chunk with no condition. Had that request been delayed, it could have replaced a later write.

**Cause.** The answer to `HEAD` has no code, so it passed for a lack of the right to read, which conditions need.

**Fix.** The writer asks again with `GET`, whose refusal has a code, and waits out a passing one. After a lasting one it first writes on condition that the object is absent, which is what a 403 means to one who may not list the bucket.

**Test.** `test_a_refusal_to_describe_an_object_drops_no_condition` in `tests/faults/test_flaky_storage.py`.

**Cost.** A writer that may not read sends one more request for a new object, and sends an existing one three times.
