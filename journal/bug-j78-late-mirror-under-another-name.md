# J78: a backup was resumed without its mirror, if that had another name

**Found by:** An independent tester.

**How it showed.** The cluster's folder was put back from a cold backup, and the mirror, not yet mounted, was named through a link. The start was not refused, and the job that only the mirror had was deleted, as in [J44](bug-j44-mirror-stood-in-unnoticed.md).

**Cause.** `require_mirror` looked at the mirror only if its name was spelt as at the last start.

**Fix.** It knows the mirror by its real path too, as the check of its mount does (`state/home.py`).

**Test.** `tests/bugs/operating/mirror_mounted_late_through_a_link_after_a_backup.py`.

**Cost.** That of J44, under any name.
