# T32: `da.store` to `z.oindex` lost values

**Found by:** An independent tester.

**How it showed.** In memory nothing was written. On disk, stores that shared a chunk overwrote each other.

**Cause.** The search for arrays inside a target stopped at every object of Zarr's.

**Fix.** It looks inside Zarr's three indexers, so these count as objects that hold an array.

**Test.** `tests/bugs/writers/store_through_oindex_writes_nothing.py`.

**Cost.** None that we know of.
