# J33: after an interrupted start, damage is not mended from the mirror

**Found by:** An independent tester.

**How it showed.** A start was killed early, and a `user-data-*` file was then damaged. The next start ignored the mirror's sound copy, replaced it, and lost confirmed jobs.

**Cause.** `Mirror.mend`, in `state/mirror.py`, requires that the mirror was last written in the newest epoch, which the interrupted start had moved on. By reading, `results-*` files are affected too.

**Fix.** Open, and no fix has been tried. It should take any copy that passes the state's own checks.

**Test.** `tests/bugs/operating/interrupted_start_stops_mending_from_the_mirror.py`, expected to fail.

**Cost.** None that we know of.
