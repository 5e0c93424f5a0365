# J38: a mirror that was not mounted was made on the state's own disk

**Found by:** An independent tester.

**How it showed.** After a start in the wrong order, both copies were on one disk, and nothing said so. Losing that disk lost confirmed jobs.

**Cause.** The mirror's mount was checked only before a fresh start, and its note was then overwritten.

**Fix.** No folder is made for a mirror while its noted mount is absent. It counts as failing, `status` says why, and it is made whole once it is mounted. A start that needs it to mend a file is refused.

**Test.** `tests/bugs/operating/mirror_mounted_late_lands_on_the_states_disk.py`.

**Cost.** To keep the path and do without that mount, the operator must delete the note, as `status` says.
