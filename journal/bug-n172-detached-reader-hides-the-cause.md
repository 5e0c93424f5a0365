# N172: a detached reader of failed data does not say why it failed

**Found by** an independent tester, a model.

**How it showed.** A detached job read data from `persist(wait=False)`, whose task then raised `ValueError`. Collected by its id, the job raised `GraphLost`: "the persisted data behind 'persisted-…' has failed or been freed". Neither the task nor its error was named. So it is in 2cd11efb, and whether or not the data was dropped.

**Cause.** The job ends as `SOURCE_LOST`, which carries no error.

**Test.** `tests/bugs/test_hidden_causes.py`.
