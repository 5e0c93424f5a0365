# J46: a small second machine stripped futures of their second copies

**Found by:** An independent tester.

**How it showed.** A worker with 200 MB joined on another machine. Twenty seconds later one kill lost 6 of 80 finished futures.

**Cause.** The fix of J39 moved every second copy there if the largest fitted, and released the near one. The newcomer filled up, gave those copies up, and was chosen again.

**Fix.** A copy is moved only into the first half of a worker's memory, and the near one is kept while that worker is short. One that has been full in the last two minutes is not moved to, and is the last choice for a new copy (`policy/replication.py`).

**Test.** `tests/bugs/liveness/second_copies_are_stripped_by_a_small_machine.py`.

**Cost.** Where every other machine's workers are over half full, two copies that are on one machine stay there. They survive a worker's death, but not that machine's.
