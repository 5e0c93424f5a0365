# N37: a second copy took a busy worker far over its limit

**Found by:** An independent tester.

**How it showed.** A task used 700 MB of a worker's 1 GB. Another user's second copy of 800 MB was fetched there, and its container killed it.

**Cause.** A copy had only to be smaller than the whole limit, and could be spilled only once all of it had come.

**Fix.** A worker refuses a backup that would not fit beside its executors and their inputs. It is then offered to each worker in turn, roomy ones first: an independent tester found that it went to the same busy one every time. A value from a draining worker is still taken, since it may be the last copy.

**Test.** `tests/bugs/core/second_copy_overfills_a_busy_worker.py`.

**Cost.** While no other worker has room, such a value has one copy.
