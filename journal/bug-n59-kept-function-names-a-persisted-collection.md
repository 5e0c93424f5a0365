# N59: a kept function cannot compute a global that has since been persisted

**Found by:** An independent tester.

**How it showed.** A function in persisted data or in a future named a Dask array, and computed it. After `x = x.persist()` it raised "Missing dependency".

**Cause.** Since the fix of [V24](bug-v24-functions-come-back-as-copies.md), such a function is sent a global that has been bound again. A persisted collection holds only handles, which a task's own `compute` cannot follow.

**Fix.** While kept data may name a global that holds a Dask collection, a `persist` that waits also begins to fetch its chunks ([H58](bug-h58-finished-persist-waits-for-a-slot.md)), if they have up to 2 MiB. The global is then sent with those, as it would be serially (`client/kept_classes.py`). They get only the room that other globals leave. Without them it goes with its handles, so that its shape and types can still be read.

**Still open** for larger collections, like any changed global over 2 MiB, and with `wait=False`, where fetching would make the caller wait. The error names the task. Leaving the function its old, lazy copy would serve any size, and is what happened before V24's fix. But that copy reads its sources again, so it is silently wrong once the file behind a persisted array has been replaced.

**Test.** `tests/bugs/client/kept_function_names_a_persisted_collection.py`, which is expected to fail with `--large`.

**Cost.** In a script with such a function, each `persist` that waits asks the scheduler for its size. A small one then runs one more graph, and the client keeps a copy of it. Once the global is bound to it, readers of kept data send it, like any changed array: a tester's small graphs took twice as long with 1.9 MB.
