# H35: after its storage is emptied, a job is never made again

**Found by:** An independent tester.

**How it showed.** The cluster's folder on checkpoint storage was deleted and made anew. A deterministic detached job then raised `ClusterError` at every `result()`.

**Cause.** Since the fix of J31, a file counts as missing only from the very folder in which it was saved. Another may be a bare mount point.

**Fix.** The place of a job's results now names `--checkpoint-dir` itself too, by its inode number and time of birth, unless the cluster's folder is a mount point of its own. If that is the very same folder, the storage is mounted, and a file that is missing has been deleted. An independent tester found that this at first needed the cluster's folder to be made again by hand. If `--checkpoint-dir` itself is another folder, nothing can tell that from a bare mount point. Collecting then raises, says so, and keeps the job until the storage is back or it is cancelled, as J31 requires.

**Test.** `tests/bugs/operating/emptied_storage_blocks_a_job_for_ever.py`.

**Cost.** None that we know of.
