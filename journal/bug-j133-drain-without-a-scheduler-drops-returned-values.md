# J133: a drain with no scheduler drops what a worker brings back

**Found by** reading the code, and then shown on real processes.

**How it showed.** A worker was bringing back 60 random chunks after a pause, when the scheduler was killed and the worker got SIGTERM. It saved only those that had been taken back, and the array was lost.

**Cause.** The `Bequeather` knew only of the incarnation's own store.

**Fix.** A second one saves the `Remains` from the start of any drain, and outlives its incarnation in case no other can join. It does not wait for the scheduler to fall silent, since that takes back only a tenth of the worker's memory for each ping, which a short grace may not allow.

**Cost.** A value that is taken back during the drain may be written to storage twice.

**Test.** `tests/bugs/operating/drain_without_a_scheduler_drops_returned_values.py`.

**The first fix left notes behind.** The scheduler looked for them only while a worker was silent or a value missing, and these can be written when neither is so. It now also looks for a lease after any worker goes. J122's script checks that storage ends up empty.
