# V117: a job's or a call's unread failure lets an old value return

**Found by** reading, as what [V105's fix](bug-v105-unread-failure-lets-an-old-value-return.md) left. It was never released.

**How it showed.** Calls saved random models, and their holders were paused for over a lease. A job that read one failed, unread. The old weights then came back, and disagreed with the file.

**Cause.** The scheduler took a reader's failure for its user's hearing of it. And hearing of one value freed all those of its graph, and of every graph behind that.

**Fix.** Only the client knows when it raises. It then names the outputs that the failed read was of (`LossSeen`), and just those may return.

**Cost.** That message has a field more. Values that are read one at a time each fail once. So does one whose failure came through other persisted data, or to a detached job's later collector.

**Test.** `tests/bugs/core/unread_job_or_call_lets_an_old_value_return.py`.
