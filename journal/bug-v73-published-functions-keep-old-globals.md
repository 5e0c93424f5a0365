# V73: functions in a dataset kept old globals

**Found by:** An independent tester.

**How it showed.** After `publish_dataset(models=x.persist())`, a changed global reached those functions in the client, but not in tasks.

**Cause.** A global is watched only while some kept data holds it, and only the persisted collection's handle did.

**Fix.** The publishing process holds a dataset's globals until it replaces or unpublishes it, and so does each handle that opens it (`client/datasets.py`).

**Test.** `tests/bugs/client/published_functions_keep_old_globals.py` and `test_published_functions_follow_globals_for_as_long_as_they_are_published`.

**Cost.** Those globals are digested for each graph that reads kept data, as they are while a handle lives.
