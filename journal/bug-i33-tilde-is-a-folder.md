# I33: `~` is taken for a folder's name

**Found by** an independent tester. `cluster-file = "~/lab/cluster.json"` made `./~/lab`, so the same command in another folder started a second cluster, without the first one's jobs.

**Cause.** No shell sees a path in a file or a variable, or after `--flag=`, and only `--data` and its kin expanded `~`.

**Fix.** Every path goes through `cli/paths.py`, which expands `~` and variables. An unknown user, an unset variable, a URL or a blank is refused. So is a path that exists only by its old, literal reading: the upgrade would otherwise leave that state behind. `LocalCluster`'s folders expand `~` too.

**Cost.** Whoever has a folder named `~` must move it.

**Tests.** `test_the_home_folder_is_no_folder_named_tilde`, `test_a_state_in_a_folder_named_tilde_is_not_left_behind`, and `tests/bugs/operating/settings_tilde_is_a_folder_name.py`.
