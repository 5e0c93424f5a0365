# J61: a drain trusted a pack of any age

**Found by:** An independent tester.

**How it showed.** One drain saved some futures, the next worker restored them, and the old packs were purged. That worker then drained beside working storage, wrote nothing, and all were lost.

**Cause.** A value counted as saved until the scheduler restarted.

**Fix.** A drain trusts only packs that were being written when it began, or are later (`policy/replication.py`, `safety/keeping.py`). An old pack serves until the new one is whole, and is deleted once no value needs it.

**Test.** `tests/bugs/core/drain_is_failed_by_one_damaged_value.py --purged`, and `tests/sim/test_insurance.py`.

**Cost.** Each drain that has one heir or none writes its irreplaceable values again, and needs room for both packs meanwhile.
