# T426: a failed append reads as fill values while listings are throttled

**Found by** an independent tester.

**How it showed.** With a killed append in the store and 503 on listings, a read gave NaN and no error.

**Cause.** Every error of the listing was suppressed, since a reader need not be allowed to list.

**Fix.** Only a refusal excuses the look: 401, 403, 404, 405 or 501, or a store that cannot list. Any other error is raised, after a task has waited for it as for any read.

**Cost.** A script's read now fails while listings do.

**Test.** `test_only_a_refusal_excuses_the_look_for_an_unfinished_append` in `tests/faults/test_ended_writes.py`.
