# N38: the documented upgrade never started

**Found by:** An independent tester.

**How it showed.** An old state with no graphs was refused, with the advice to run the old release until its graphs were done.

**Cause.** A state of another version cannot be read, so the new release cannot tell that it is empty. The advice left out the last step.

**Fix.** The message and the documents now say to delete the folder once its graphs are done. Deleting it unread would risk confirmed jobs.

**Test.** `test_the_refusal_of_another_version_says_what_to_do`, in `tests/scheduler/test_saved_state.py`.

**Cost.** None that we know of.
