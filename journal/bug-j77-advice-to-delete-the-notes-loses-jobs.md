# J77: doing as a refusal said lost every job if the mirror was late too

**Found by:** An independent tester.

**How it showed.** The state's disk was dead, and the mirror not yet mounted. The refusal of [J76](bug-j76-state-catches-up-onto-a-bare-mount-point.md) said to delete `state-home.json` to catch up from the mirror. The next start began afresh, and later set the real mirror aside.

**Cause.** That file is also the only note of the mirror's mount. J76's fix brought this in.

**Fix.** The refusal says to give a `--state-dir` on another disk, which keeps the notes, so a mirror that is away is still waited for. Another name on the same bare mount point is refused too, and so is going back to the old one while it is bare (`state/home.py`).

**Test.** The scripts under `J77` in `tests/bugs/cases.toml`.

**Cost.** To keep the path and do without its mount, the operator must work out to delete the notes, once the mirror is mounted.

**What that caused.** Another tester could not go back to the usual path on a new volume. The refusal names the notes again, but only while the mirror is mounted and has a state.
