# K17: a seed of the drivers' tests did not run the same way each time

**Found by:** The developers, after `test_faults_within_the_lease_cost_nothing_but_time[3]` had failed once.

**How it showed.** That failure was a check that took a hang-up in transit for a leak, and [was mended](changed-checks.md#things-in-transit-and-copies-that-never-arrive). But the seed still varied. A trace of every callback and write showed that all six quick seeds did, and that each first parted at a worker's `Activity` message.

**Cause.** A worker draws when it first reports its activity, and which runs it samples, from Python's unseeded generator. The virtual cluster seeded only the dialer's. One more message takes a draw from the network's generator, which changes every delay and fault after it.

**Fix.** The virtual cluster gives a seeded generator to every module of the package that imports `random`. No seed, limit or workload changed. Three runs of each of that test's 40 seeds then gave the same traces, and the bugs planted in the drivers were all still caught.

**Test.** `test_a_seed_runs_the_same_way_each_time`, in `tests/drivers/test_seeded_cluster.py`.
