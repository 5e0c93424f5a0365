# J63: time with no worker used up a saved value's wait

**Found by:** An independent tester.

**How it showed.** A worker tried a pack for 5 s before its mount came, and was preempted. After 30 s with no workers, the next one's mount was 8 s late, and the intact value was written off.

**Cause.** The two leases ran on while nobody was trying.

**Fix.** They begin again when a worker joins a cluster that has none to take work (`safety/membership.py`).

**Test.** `tests/bugs/core/no_workers_use_up_the_wait.py`, also with `--small`.

**Cost.** While no lone worker lasts two leases, a value whose pack has really gone is not given up.
