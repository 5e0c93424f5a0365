# N535: lease can never be changed

**Found by:** An independent tester.

**How it showed.** Once a scheduler has run, `--lease` is ignored at every later start ("the lease stays at 15 s, since workers still count on it"), even if there is no worker, client or graph. Only deleting the state changes it.

**Cause.** `process.scheduler` takes the recovered lease whatever the state holds.

**Open.**

**Script.** `tests/bugs/found_in_0_4/operator/lease_can_never_be_changed.py`, run by hand.
