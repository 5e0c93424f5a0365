# J72: leaving out a mirror that was away ended the job whose results only it had

**Found by:** An independent tester.

**How it showed.** Results had gone to the mirror alone. After a reboot that was not mounted, and the operator left the option out. The start was not refused, and the first collection failed the job for good.

**Cause.** The check of [J49](bug-j49-results-not-offered-to-the-mirror.md) refused only if it saw the file. A mirror that was not mounted, unreadable or hung counted as not having it.

**Fix.** If the state lacks some results and so does any new mirror, the last start's mirror must be mounted, answer, and lack them too (`state/home.py`).

**After testing the fix.** An independent tester named the same mirror through a link, and its mount was not checked. The notes now follow its real path.

**Test.** The scripts under `J72` in `tests/bugs/cases.toml`.

**Cost.** With such results and a mirror that is gone for good, the operator has to delete the file that the refusal names.
