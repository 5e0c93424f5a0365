# N55: a collection with a generator for each task is refused when it is used again

**Found by:** An independent tester.

**How it showed.** `frame.head()` and then `len(frame)` raised, though each task had a generator from `spawn`.

**Cause.** The check across graphs that [K8](bug-k8-shared-generators.md) gained knew a repeat by its task's key, and Dask names a fused task after whatever reads it.

**Fix.** Of a graph's tasks, only a `delayed` call that keeps its own key is watched across graphs.

**Test.** `tests/bugs/client/second_look_at_a_random_collection_is_refused.py`.

**Cost.** A loop of new arrays or frames of one chunk, each given the same generator, again repeats its numbers. That is listed under K8.
