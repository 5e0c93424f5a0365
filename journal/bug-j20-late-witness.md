# J20: after a restore, one late dial destroyed the jobs confirmed since

**Found by:** An independent tester.

**How it showed.** A state that was put back with its cluster file resumed. Later a suspended client showed that it was old, and all of it was thrown away. A new job also had a lost job's id.

**Cause.** Evidence condemned the whole state, whenever it came. Clients' numbers went on from the copy's last.

**Fix.** Each graph records its epoch. If a job has been confirmed since the step that is missing, the state is kept, the copy's unfinished graphs are cancelled, and the witness must join as new. After a restart, clients' numbers go on from four for each second of the state's age.

**Test.** `test_a_late_witness_costs_only_what_came_from_the_old_copy`.

**Cost.** Longer job ids after a restart, and a new field in the state. Ids can still repeat if the lost time had more than four clients a second, and fencing tokens can: see [K3](bug-k3-damaged-or-old-state.md).
