# N52: a loop's checkpoint kept its user over their cap

**Found by:** An independent tester.

**How it showed.** After a loop of persists on 16 MB, a user with a cap of 28 MB held 32 MB for good, and every new graph of theirs failed.

**Cause.** A graph's own cuts were given up for a cap, but an earlier generation that was kept as a loop's cut was not.

**Fix.** Such a generation goes wherever other spare values do: for a cap, and for a full worker. None is taken while its user is over their cap. An independent tester found the same of one that waited for storage, which now goes too (`stored_step_keeps_its_user_over_the_cap.py`).

**Test.** `tests/bugs/core/cap_keeps_a_loops_checkpoint.py`.

**Cost.** A loop that is short of room may be replayed from further back, if two workers are lost at once.
