# J64: a power cut lost the pack that a drain had just saved

**Found by:** An independent tester.

**How it showed.** The only worker drained and exited, and the storage lost power within seconds. The pack was there only as `1.part`, and a confirmed detached job failed.

**Cause.** The pack was synced, but not its new name, nor its folder's. That was harmless while packs only saved work, and stopped being so when they became last copies.

**Fix.** A pack counts as saved once its folder and the two above are synced too (`checkpoints/packs.py`). At first the two writing threads did that. Another independent tester showed that on storage with slow syncs a drain then saved a quarter as many small packs, and lost the rest. Those syncs now have eight threads of their own.

**Test.** `tests/bugs/core/power_cut_after_a_drain.py` and `test_syncs_of_names_hold_up_no_writer`. The second tester's script, which goes by the clock, passed once and is not in CI.

**Cost.** Three syncs of folders for each pack.
