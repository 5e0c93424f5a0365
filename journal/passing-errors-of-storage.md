# Waiting out storage's passing errors

Thirty seconds of throttling from S3 failed a reading graph after 9 s, which is when s3fs's own tries end, and the task was blamed.

| Option | Verdict |
|---|---|
| Hand the task back, and have the scheduler try it later | No: it repeats the task's other effects, so it could never cover a user's function, and every other task of the job would meet the same storage |
| Raise s3fs's `retries` | No: it is a count and not a time, is nested two deep, does not cover 5xx, and resends a write without the fence's check |
| Repeat the request inside the executor | Taken |

Only the outermost call waits, by a context variable. A conditional write is one such call, so each try notes the ETag and checks the lease again.
A plain write is repeated only after 429 or 503, since one that timed out may still arrive, and nothing would put it in doubt.
A refused connection counts only once that server has answered this executor. Otherwise a misspelt address would take five minutes to fail.
Reading ahead never waits.

A waiting task keeps its slot. The fence used to take any 403 for a lack of conditions, even with the code `SlowDown`. A 403 to `HEAD` has no code: see [T141](bug-t141-refused-head-drops-conditions.md).
