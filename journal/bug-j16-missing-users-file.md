# J16: a missing list of users destroyed every job

**Found by:** An independent tester.

**How it showed.** With the list away for 2 s, as when its storage is remounted, all analysts' detached jobs were cancelled.

**Cause.** A missing list was read as an empty one, so everybody was revoked.

**Fix.** Revoking never removes the file, so a missing one changes nothing.

**Test.** The script is in `tests/bugs/core/`.

**Cost.** None that we know of.
