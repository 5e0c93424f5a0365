# N250: a worker that may not trace refuses code that uses no file

**Found by:** Design, while closing T91.

**Cause.** Without a tracer, a run that swallows `EACCES` or `ENOENT` in compiled code looks just like one that opened nothing. So where such a miss is possible, both are refused. [The rules for files out of reach](files-out-of-reach.md) have the argument, and the options.

**Fix.** None. The error names the flag by which an operator ends it. A `LocalCluster`, and a cluster without analysts whose workers have the script's folders, are not affected.

**Test.** `test_but_it_might_run_what_uses_no_file`, in `tests/faults/test_unreachable_files.py`, is expected to fail.
