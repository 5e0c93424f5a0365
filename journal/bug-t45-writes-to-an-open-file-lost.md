# T45: what tasks wrote to an open text file was lost

**Found by:** An independent tester.

**How it showed.** With mode `w+` or `a+` the graph succeeded, and the file was empty.

**Cause.** cloudpickle sends such a file as a `StringIO`.

**Fix.** The copy can still be read, but a write to it raises.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_file_that_is_open_here_can_be_read_by_a_task_but_not_written`.

**Cost.** None that we know of.
