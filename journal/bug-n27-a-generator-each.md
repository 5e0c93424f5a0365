# N27: a list of generators, one for each task, is refused

**Found by:** An independent tester.

**How it showed.** Task `i` drew from `rngs[i]`, and was told to use `spawn()`, which had made them.

**Cause.** The fix of K8 credited the first task with every generator that it was given.

**Fix.** Generators in a list, tuple, dictionary or array of several are there to be chosen from, and are never refused. Nor are several that one task of a graph is given through `delayed` or `scatter`. Two in one closure or object still are.

**Test.** `test_each_task_may_choose_its_own_from_a_collection` and `test_so_may_each_call_of_a_map`.

**Cost.** Tasks that chose the same one drew the same numbers unnoticed, until such generators were [watched](bug-k8-shared-generators.md).
