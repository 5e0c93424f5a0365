# T14: a persisted write was repeated over newer files

**Found by:** An independent tester.

**How it showed.** A link to its folder had moved, or the files had been backed up with hard links.

**Cause.** The task resolved its path again, and wrote with no fence if it found none there, or found a second name.

**Fix.** Real paths are settled when the graph is planned. A [late](turns.md) run changes nothing, wherever it looks. Only a task that runs at most once writes in place, and only while its fence stands.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_a_repeat_of_a_finished_write_is_not_led_astray_by_links`.

**Cost.** Each task carries its real path.
