# J142: publishing confirms data whose checkpoint was purged

**Found by:** An independent tester.

**How it showed.** A drain saved a random array, and its pack was deleted. A read raised `GraphLost`. Publishing it with `override=True` then returned, and freed the sound dataset of that name.

**Promise.** B8.

**Cause.** `publishing._are_at_hand` trusted any pack, even one that had proved unreadable.

**In af1c33f2.** Its script passes there.

**Fix.** A pack does not count while it is being tried, or once a worker has failed to read it.

**Test.** `tests/bugs/operating/publishing_confirms_a_purged_checkpoint.py`.
