# H57: each saved step of a chain waited 30 s in turn for a pack that had gone

**Found by:** An independent tester.

**How it showed.** With the packs purged, the last of five trivial futures took 156 s.

**Cause.** The fix of J42 gave each value its own two leases, and a value is called for only once its reader has been given up.

**Fix.** A value that first fails within a lease of another's being given up has only the quick tries (`safety/storage.py`). J59 narrowed that.

**Test.** `tests/bugs/core/lost_packs_cost_30_s_each.py`.

**Cost.** None that we know of.
