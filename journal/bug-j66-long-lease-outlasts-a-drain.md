# J66: with a long lease, a drain saved nothing

**Found by:** An independent tester.

**How it showed.** With `--lease 600`, the only worker sat out its 30 s beside working storage, and a finished future was lost.

**Cause.** Saves were ordered once a tick, which is a fifteenth of the lease.

**Fix.** While a worker drains they are ordered at least once a second (`machine.py`).

**Test.** `tests/bugs/core/drain_saves_nothing_with_a_long_lease.py`.

**Cost.** None that we know of.

**Again.** Another tester found that copies to a worker that joined during the drain also waited for a tick. They are ordered once a second too (`long_lease_hands_nothing_to_a_late_heir.py`).
