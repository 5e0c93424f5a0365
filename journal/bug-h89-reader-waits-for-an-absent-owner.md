# H89: a reader waits for a dataset's absent owner

**Found by:** An independent tester.

**How it showed.** One user's job was reading another's dataset, which its owner then replaced. The owner's client was paused, and the scheduler and its worker were killed and started again. The reader was still waiting 75 s later. If the dataset was not replaced, it finished in seconds.

**Cause.** After a restart only detached jobs' sources are spared from being `unattended`. `on_client_rejoined` frees the client's own graphs but not their sources, so the lost chunks are not made again until the owner returns or `--client-wait` ends.

**Fix.** A client that rejoins frees the graphs that its own read, as a detached job does. The simulator's witness demanded the wait, and now follows the same rule.

**Test.** `tests/bugs/client/reader_waits_for_a_datasets_absent_owner.py`.
