# I2: a clean restart uncovered everybody's checkpoints

**Found by:** An independent tester.

**How it showed.** After SIGTERM and a restart, a task of a client that had been connected before opened another analyst's packs for writing.

**Cause.** The scheduler removed its empty folder, which took away the mounts that hid it. Workers compared only its path.

**Fix.** A scheduler that has a state leaves the folder. Workers also watch it, in a thread of its own since it may hang, and hide it again if it is made again (see [I3](bug-i3-replaced-hidden-path.md)).

**Test.** In `tests/cli/test_cli_protected_paths.py`: `test_a_restart_uncovers_neither_checkpoints_nor_the_administrators_file`.

**Cost.** An empty folder stays in `--checkpoint-dir`.
