# J31: a start before the storage was mounted made a later unmount look like deletion

**Found by:** An independent tester.

**How it showed.** The scheduler once started before its checkpoint storage was mounted. Much later a finished job was collected during an unmount. Its results were taken for deleted, and the `at_most_once` job failed.

**Cause.** That the cluster's folder existed was the only evidence of a mount, and the early start had made one on the bare mount point.

**Fix.** The place of a job's results includes that folder's inode number and time of birth (`sessions/shelves.py`). A file counts as missing only from that very folder. Otherwise collecting raises, and the job is kept. The same now holds if `--checkpoint-dir` has been changed.

**Test.** `tests/bugs/operating/storage_mounted_late_loses_saved_results.py`.

**Cost.** Results that really are gone are not made again if `--checkpoint-dir` itself was replaced, or if its file system does not keep inode numbers. Collecting them raises until the job is cancelled or expires.
