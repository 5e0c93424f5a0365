# H35: after its storage is emptied, a job is never made again

**Found by:** An independent tester.

**How it showed.** The cluster's folder on checkpoint storage was deleted and made anew. A deterministic detached job then raised `ClusterError` at every `result()`.

**Cause.** Since the fix of J31, a file counts as missing only from the very folder in which it was saved. Another may be a bare mount point.

**Fix.** Open, and no fix has been tried. It is loud and deletes nothing, whereas J31 destroyed jobs. The fix to try is to remake the results against their fingerprints, and keep the file's record unless they come out the same.

**Test.** `tests/bugs/operating/emptied_storage_blocks_a_job_for_ever.py`, expected to fail.

**Cost.** None that we know of.
