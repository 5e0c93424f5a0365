# J124: a full spill disk keeps values from returning

**Found by:** An independent tester.

**How it showed.** A worker held 800 MB of random data, and its spill disk was nearly full. It was paused for over a lease. A minute after it rejoined it had restored 3 chunks of 80, and dropped over 3,700 orders. A reader then failed.

**Cause.** `reinstating._restore` orders all the offered values at once. The remains still fill the disk, so a spill fails, and with so much `incoming` the worker calls itself full, though its memory is nearly empty. It drops the queue, is active again, and gets the same order.
By reading, `Remains.forget` also frees no part of a spill file until all of that file is unwanted.

**Fix.** A tenth of the worker's memory is restored for each ping, what readers wait for first, and the disk is freed as it goes. Failed tries no longer make the scheduler forget a value.

**Test.** `tests/bugs/liveness/full_spill_disk_keeps_values_from_returning.py`.
