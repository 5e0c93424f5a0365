# K414: the scheduler's backlog is blamed on workers

**Found by:** An independent tester. It was a lead from the real core in virtual time, and never shown on real processes.

**How it showed.** With 5 s of work in the scheduler's inbox, every worker was called silent. With 20 s, all were dismissed.

**Cause.** One long step counted as one tick. But ticks went on during many short steps, while the pongs waited behind them.

**Fix.** A step that leaves work in the inbox begins with a `Backlog`, from which the core knows up to when it has heard everything. A tick waits until that time has reached it, and stalls, lateness and slow links are judged by it. Pings go on meanwhile, but renew a lease only from the latest pong that has been read. So workers pause, and are not given up, while a backlog is longer than a lease. A worker whose link the driver is not reading is named in an `Unread`, and that tick does not count for it.

**Cost.** A silent worker is noticed later by the length of the backlog.

**Test.** `tests/scheduler/test_backlog.py`.
