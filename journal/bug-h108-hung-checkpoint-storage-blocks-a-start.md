# H108: hung checkpoint storage blocks a start

**Found by:** An independent tester.

**How it showed.** The scheduler was killed, and started again while the mount of `--checkpoint-dir` hung. For 60 s it neither listened, exited nor printed anything, though its state was on another disk. A standby that was already running took over during such a hang.

**Promise.** B9, R11 and S2. `docs/operating.md` says that a scheduler runs without storage that is away at its start.

**Cause.** `cli.paths._Path.convert` calls Click's `Path.convert`, which stats the folder on the main thread as the options are parsed.

**In af1c33f2.** It shows there too.

**Fix.** That look is made on a thread, and given up after 2 s. The later steps already had their limits, so the scheduler starts without the storage and names it.

**Test.** `tests/bugs/operating/hung_mirror_on_storage_blocks_a_start.py`.
