# I6: a task repointed a link, and opened the administrator's file

**Found by:** An independent tester.

**How it showed.** It replaced a symbolic link on the way to a hidden path and exited, and its next executor hid nothing.

**Cause.** Paths were resolved anew for each executor.

**Fix.** The worker resolves them, and goes on protecting every place that a name has led to. Each link on the way is pinned by a mount, or by Landlock, since the next worker or scheduler would follow it too. One that cannot be pinned shows in `status`.

**Test.** In `tests/cli/test_cli_protected_paths.py`: `test_a_link_on_the_way_to_a_hidden_path_cannot_be_moved`.

**Cost.** One more mount for each link.

**After testing the fix.** An independent tester made a *missing* protected path, such as `~/.zshrc`, a link to `/`, which uncovered every hidden file. A link that appears where there was nothing is now never followed, by the worker or by an executor, and `status` reports it. So an operator who makes such a link must restart the worker. Shown by `link_to_root_unhides_everything.py`.
