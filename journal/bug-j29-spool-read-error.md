# J29: one read error on the spool destroyed a saved job

**Found by:** An independent tester.

**How it showed.** One `EIO` while a finished detached job was being collected failed it for good.

**Cause.** Any error in reading the spool failed the graph, whoever was reading.

**Fix.** A read is tried for 5 s. If it still fails, a client loses its session and the job is kept. Only a worker's need of something that stays unreadable fails the graph.

**Test.** `tests/bugs/operating/spool_read_error_destroys_a_saved_job.py`.

**Cost.** Meanwhile that worker's other orders wait.
