# I16: a task could repoint a link on the way to another analyst's file

**Found by:** An independent tester.

**How it showed.** A file was issued through a symbolic link. Another analyst's task replaced that link, so that the victim's next client used the attacker's credentials.

**Cause.** Only the real path of an issued file was recorded. The fix of I6 pinned the links on the way to every other protected path.

**Fix.** The path as it was given is recorded too, and workers pin its links, or report the gap.

**Test.** `tests/bugs/operating/task_repoints_a_link_to_an_issued_file.py`.

**Cost.** Files that were issued before this are not covered until they are issued again.
