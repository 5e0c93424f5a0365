# J409: `cancel()` returns while a replaced run goes on

**Found by:** An independent tester.

**How it showed.** A worker's link stalled, its task was started again elsewhere, and the job was cancelled. `cancel()` returned at once, and the first run then wrote over the corrected job's row.

**Cause.** `commands.supersede` sent a bare `Cancel`, and kept no record of it.

**Fix.** A replaced run that may have effects stays in `Repairs.replaced` until its worker answers or is given up. A cancellation, a closing and an error wait for it, also a single call's. An answer does not, or replacing the run would gain nothing. If the job has succeeded, giving the worker up ends the wait without `StillRunning`, as it would have if the job had waited for the lease.

**Cost.** After a worker falls silent, a client whose job finished without it waits up to a lease before its next job with effects starts. Calls that are submitted while their batch is open do not wait.

**Test.** `tests/scheduler/test_kept_calls.py`. The simulator's witness now refuses any graph that ends while such a run is unanswered.
