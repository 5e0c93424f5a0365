# T104: a silent worker's half file was read after a cancellation

**Found** by an independent tester. A worker froze as its job was cancelled. The resubmitted tasks skipped its files, which were then set aside.

**Cause.** New runs waited for a lease, and the worker was given up a little later.

**Fix.** They wait until the file is settled. If that takes over two leases, a task that meets it fails and names it.

**Test.** `writers/half_file_of_a_silent_worker_is_read.py`, and `tests/scheduler/test_begun_core.py`. Scripts are in `tests/bugs/`.

**Cost.** That user's new runs wait about 2 s longer.
