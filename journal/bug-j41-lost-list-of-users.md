# J41: adding a name to a lost list of users parted it from its jobs

**Found by:** An independent tester, by reading the code.

**How it showed.** The list was deleted under a running scheduler, which went on admitting everybody. But the commands saw an empty list: `user revoke` knew nobody, and `user add`, as to change a weight, issued new credentials. Those replaced the analyst's old ones, and did not reach their detached jobs. A restart shut everybody out. Adding a new name revokes nobody, since [J36](bug-j36-old-list-of-users.md).

**Cause.** A missing list was always taken for a disk that is away.

**Fix.** If its folder is still there, a running scheduler writes the list again within about a second, and keeps trying if that fails. Each change is also written to `users.spare` first, from which a command or a starting scheduler takes a list that is missing.

**What that left.** If both have gone and no scheduler runs, or in that second, or if the whole private folder has gone, a name that is added gets new credentials. The jobs are kept, and the administrator can collect them. The new credentials cannot simply be given the name's jobs: without the list nothing says whether this is the same person, and a name that is issued again must inherit nothing. The command does not know where a mirror is, so the scheduler has to start first and catch up. Having the scheduler prefer the credentials that it knows was considered, and not built: it would refuse a file that had just been issued.

**Test.** `test_an_analyst_who_is_added_again_to_a_lost_list_keeps_their_jobs`, in `tests/faults/test_state_folder.py`. With both lost and no scheduler running it is expected to fail. `test_a_start_takes_a_lost_list_of_users_from_its_spare` is beside it. `tests/bugs/operating/lost_list_is_written_only_once.py` fills the disk meanwhile.

**Cost.** Each change is written twice. A list from an earlier release has no spare until it is next changed.

**How it ended.** By [one rule](missing-never-means-empty.md): `user add` is refused while the list and its spare are missing. A scheduler begins an empty one only if no analyst has a graph. The test's fourth case demands the refusal, and then the job.
