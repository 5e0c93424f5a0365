# H107: a worker that is told to restore too much restores nothing

**Found by:** An independent tester.

**How it showed.** Six datasets of 100 MB were saved by a drain, and a worker of 500 MB with a spill disk of 50 MB joined. A read of one dataset neither returned nor failed in 60 s, while the worker showed as active with 140 MB in use. In about 20 s it had restored 12 values, and dropped 528 orders. Under load on full clusters, reads of datasets waited 74 to 116 s and then failed, which may have the same cause.

**Promise.** B4 and B6.

**Cause.** The scheduler orders every lost value restored at once, whether or not it has a reader. `want` adds them all to `incoming`, so with a full spill disk `memory.regulate` throttles the worker and starts no fetch. After a second it is `FULL`, drops the orders, is `ACTIVE` again, and gets them all anew. So it is never full for long enough for `limits._relieve_full_cluster` to fail the reader. This is from the code and the counters, and no fix has confirmed it.

**In af1c33f2.** It shows there too.

**Fix.** A worker that has lately been full restores only what somebody waits for, and a tenth of its memory at a time. So it either serves the reader, or really fills up, and the reader fails.

**Test.** `tests/bugs/liveness/full_spill_disk_restores_nothing_for_ever.py`.
