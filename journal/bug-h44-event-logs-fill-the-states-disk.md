# H44: event logs filled the state's disk, and all work stopped

**Found by:** An independent tester.

**How it showed.** With the default layout on a small disk, and one detached job kept, ordinary graphs filled the disk with logs. The scheduler stood still until somebody deleted them.

**Cause.** Logs went only by `--log-limit`, and each worker has a limit of its own.

**Fix.** The scheduler marks a log folder that is on the state's disk. Whoever logs or ships there counts the disk as full once less than 2 GiB, or half of it, is free, and starts with a limit that fits (`eventlog/retention.py`).

**Looked at again.** Once the state and the logs together reach that mark, logs behave as on any full disk: steps wait in memory, `status` says so, and `why` does not find them yet. On a disk of 300 MB that lasted seconds, until the state's next snapshot. On one of 60 MB it lasted for the whole minute of the run. No graph was held up. Removing old segments as soon as steps wait was tried, and dropped: logs were shorter, and steps still waited.

**Test.** `tests/bugs/operating/event_logs_fill_the_states_disk.py`.

**Cost.** On such a disk logs are shorter, or have gaps. A `statvfs` for each 256 KiB that is logged.
