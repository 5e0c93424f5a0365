# H44: event logs filled the state's disk, and all work stopped

**Found by:** An independent tester.

**How it showed.** With the default layout on a small disk, and one detached job kept, ordinary graphs filled the disk with logs. The scheduler stood still until somebody deleted them.

**Cause.** Logs went only by `--log-limit`, and each worker has a limit of its own.

**Fix.** The scheduler marks a log folder that is on the state's disk. Whoever logs or ships there counts the disk as full once less than 2 GiB, or half of it, is free, and starts with a limit that fits (`eventlog/retention.py`).

**Test.** `tests/bugs/operating/event_logs_fill_the_states_disk.py`.

**Cost.** On such a disk logs are shorter, or have gaps. A `statvfs` for each 256 KiB that is logged.
