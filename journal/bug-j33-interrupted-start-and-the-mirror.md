# J33: after an interrupted start, damage was not mended from the mirror

**Found by:** An independent tester, who also gave two leads from reading the code. Both were reproduced.

**How it showed.** A start was killed early, and a `user-data-*` file was then damaged. The next start ignored the mirror's sound copy, replaced it, and lost confirmed jobs. So it did with `results-*` files, and with a mirror that had missed a step.

- A damaged file in the mirror was linked into each new copy unchecked, so there stayed one sound copy, and nothing said so.
- A mirror that lacked a job's results replaced a damaged state that had them, and the job was lost.

**Cause.** Files' names come again in other states, so a file was trusted by its folder: a whole mirror, last written in the state's newest epoch. An interrupted start moves that epoch on.

**Fix.** A file now speaks for itself, wherever it is found. Results were signed already, and the frames of user data now carry the epoch and step at which they were filed, which must be in the state's own history.

- A start takes damaged user data from any of the mirror's folders, or from the state that has just been set aside. If those cannot be read, or the mended file cannot be written, it refuses to start. Only sound user data is linked into the new mirror.
- Results are read from whichever copy is sound. After a start both are read through in the background, and the sound one replaces the other (`sessions/shelves.py`).
- A mirror that lacks some results is still used, since disowning it would cost every job. The state's own results outlast its replacement.

**Test.** `tests/bugs/operating/interrupted_start_stops_mending_from_the_mirror.py`, and in `tests/faults/test_state_mirror.py` those from `test_damaged_files_are_mended_from_any_sound_copy` on.

**Cost.** With a mirror, a start reads the mirror's user data once, and afterwards both copies of the results. User data that an earlier build filed is still read, but is not mended.
