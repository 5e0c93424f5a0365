# J533: drain saves cheap work first

**Found by:** An independent tester.

**How it showed.** A drain into a tight `--checkpoint-dir` saves another user's cheap intermediate values first, and loses persisted data that would have fitted.

**Cause.** With storage, `stranding.save` skips the irreplaceable tiers and orders all others at once, with no limit. `replication._save_stranded` orders the irreplaceable ones only afterwards. By reading, a slow store has the same effect.

**Fix.** A drain saves irreplaceable values first. See [where a drain puts each value](where-a-drain-puts-each-value.md).

**Script.** `tests/bugs/found_in_0_4/operator/drain_saves_cheap_work_before_kept_data.py`, run by hand.
