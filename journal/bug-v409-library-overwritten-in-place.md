# V409: a library's file is overwritten in place

**Found by** an independent audit.

**How it showed.** One graph gave `(1, 22)`, from two versions of a library. And a job failed because another environment had hard-linked a file while something changed `site-packages`.

**Cause.** A file's change was dated by the earlier of its own time and that of `site-packages`. That hid an edit, and did not always hide a link.

**Fix.** A file that is newer than the worker is compared with the digest in its `RECORD`, and dated by its installation if that fits. Without a record it is dated by its time of writing, or by its folder's. An executor also looks at all the libraries' files that it has imported before a new graph, at most once a second. So an edit in the second before a submission counts as one after it.

**Cost.** A few milliseconds a second in an executor that is given new graphs, and a hash of each newly linked file that it imports.

**Test.** The last three tests of `tests/worker/test_edits.py`.
