# T21: a second lazy append that failed left no file

**Found by:** An independent tester.

**How it showed.** The file, with its old data and the first append's, had become `NAME.incomplete`. A retry started an empty one.

**Cause.** A skeleton that might hold other data was renamed for the length of its graph, and never renamed back.

**Fix.** Only a skeleton that this process saw made, and that nothing has written to since, is ever moved. Any other stays at its path until the new file replaces it.

**Test.** In `tests/client/test_previous_files.py`: `test_a_second_lazy_append_that_fails_leaves_the_first`. `test_a_skeleton_from_before_the_client_is_filled_or_left_as_it_is` used to require the rename, and now forbids it.

**Cost.** A skeleton from before the client opened stays at its path if its graph fails, as on any scheduler.
