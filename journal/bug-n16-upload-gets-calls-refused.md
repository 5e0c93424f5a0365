# N16: an upload got other calls refused

**Found by:** An independent tester.

**How it showed.** On a link of 4 Mbit/s, a call behind a large argument raised `SchedulerUnavailable`.

**Cause.** The client's 4 s ran out while its question was queued behind its own data.

**Fix.** They begin again whenever the stream has moved bulk data.

**Test.** The script is in `tests/bugs/core/`.

**Cost.** None that we know of.
