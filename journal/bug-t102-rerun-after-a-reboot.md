# T102: a script that was run again after a reboot skipped half files

**Found** by an independent tester. Scheduler, workers and script were killed together. The new script's tasks skipped the old one's files.

**Cause.** A record was offered only to the same task of the same graph, which was still held for its absent client.

**Fix.** A record is troubled as soon as its worker or its client is silent. A later graph's task that meets its path waits until that is decided. That also covers a script which is run again within a lease of being killed.

**Test.** `writers/rerun_after_a_reboot_reads_half_files.py`. Scripts are in `tests/bugs/`.

**Cost.** Such a task waits for up to two leases, and then fails and names the file.
