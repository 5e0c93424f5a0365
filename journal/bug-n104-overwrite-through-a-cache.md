# N104: an overwrite through a cache fails

**Found by** an independent tester. Every lazy overwrite of `simplecache::s3://` raised "attached to a different loop".

**Cause.** T113's trial used the shared instance of the inner file system, which Zarr then used on its own loop.

**Fix.** The trial has a new instance, past any cache.

**Cost.** One more connection.

**Test.** `tests/bugs/writers/overwrite_through_simplecache_fails.py`.
