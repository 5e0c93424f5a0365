# H82: a later user waited for two long runs in each slot

**Found by** simulating H41's script, which had failed once in CI.

**How it showed.** Its `map` is sent in the background, so under load the other user's jobs can come first. The first user then had 2.1 slots of 4 over 30 s.

**Cause.** Each slot had a second run of 8 s queued, which nothing took back for 10 s.

**Fix.** While a user with ready tasks is a machine short, stalled workers give back their queues (`crews._take_back_queues`). The worst of 40 seeds is now 3.0.

**Cost.** Such a queue's fetched inputs may be fetched again elsewhere.

**Test.** `test_a_later_user_waits_for_one_long_run_and_not_for_those_behind_it`.
