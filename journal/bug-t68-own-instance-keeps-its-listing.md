# T68: a file system that fsspec does not share kept its listings

**Found by:** An independent tester.

**How it showed.** With `skip_instance_cache=True`, the client never listed the files that tasks had written through that object.

**Cause.** The fix of [T53](bug-t53-stale-listing-after-a-tasks-write.md) found file systems only among fsspec's shared instances.

**Fix.** Every one that is pickled while a client is open is noted too.

**Test.** `tests/bugs/writers/own_instance_keeps_its_listing.py`.

**Cost.** Their folders are listed again more often.
