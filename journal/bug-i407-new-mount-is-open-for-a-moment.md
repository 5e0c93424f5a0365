# I407: a new mount of the checkpoints is open for a moment

**Found by:** I18's script, which failed once in CI.

**How it showed.** A colleague's task read a detached result through a second mount, 3 s after that was made. A task that is submitted at once does so on an idle machine too.

**Cause.** `guarding.watch` polls for new mounts, and no task waits for it.

**Open.**

**Test.** `tests/bugs/operating/second_mount_of_storage_comes_late.py --at-once`, run by hand.
