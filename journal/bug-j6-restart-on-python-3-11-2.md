# J6: on Debian 12's Python, every restart lost every graph

**Found by:** An independent tester.

**How it showed.** On Python 3.11.2 a scheduler that was stopped and started again set its own state aside, with every confirmed job. Rotated logs did not replay.

**Cause.** Those releases pickle an enum's member as `getattr(kind, name)`, which the loader refuses. And a snapshot that did not load was taken for a damaged one.

**Fix.** Members are written by value on every Python. The loader reads the old form too, for members and no other attribute. A snapshot with a good checksum that does not load stops the start. The writer now refuses whatever the loader would, so such a snapshot never replaces a log.

**Test.** In `tests/scheduler/test_saved_state.py`: `test_a_snapshot_loads_however_python_pickles_enums`, which gives any Python the old way, `test_a_sound_snapshot_that_does_not_load_stops_the_start` and `test_what_would_not_load_is_not_written`. `make test` was then run once on Debian's 3.11.2: 2,866 tests passed, and none failed.

**Cost.** None that we know of.
