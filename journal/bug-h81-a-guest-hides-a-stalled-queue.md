# H81: a guest's progress hid a stalled queue

**Found by** simulating `test_shares_and_caps_hold_while_workers_fail[True]`, which had failed once in CI. Six real runs passed, and that run's output was not kept, so this is its likely cause.

**How it showed.** Beside long tasks with side effects, five instant tasks took over 30 s in 19 seeds of 60, and some never ended.

**Cause.** Another user's extra slot kept finishing tasks, so its worker seemed to be moving. The waiting user's task was taken back, queued there again at once, and so never earned a slot of its own.

**Fix.** A worker whose own slots all have long runs is stalled, whatever its guests finish (`windows.is_stalled`). The worst of 150 seeds is now 22 s.

**Cost.** None.

**Test.** `test_a_starved_users_tasks_do_not_go_back_behind_long_ones`, which now also runs with side effects. Three of its seeds failed.
