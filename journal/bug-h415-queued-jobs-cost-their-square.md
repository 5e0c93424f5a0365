# H415: thousands of queued jobs cost their square

**Found by:** An independent tester.

**How it showed.** 4,000 queued jobs with 31 s of work took 208 s, and in another run over 400.

**Cause.** Each worker's turn ranked every runnable graph, each tick walked them all, and clients asked about every job each second.

**Fix.** A backlog [stands in line](only-awake-graphs.md), and [neither the driver nor a client](thousands-of-jobs.md) looks at all of it. The same jobs took 38 s on three busy cores.

**Cost.** A client with thousands of jobs warns later of an old one's unmet needs.

**Tests.** `tests/scheduler/test_many_graphs.py` and `test_many_jobs.py` count the visits. The tester's scripts are run by hand.
