# V26: classes that tasks make are merged across clusters, or reset

**Found by:** An independent tester.

**How it showed.** Three models from three clusters of one process all became the last. A later result put back a class attribute that the analyst had set.

**Cause.** The fix of N1 named such a class by its process, graph and task, but graphs' ids start again on each cluster. It also let every value redefine the class.

**Fix.** The name has the client's own token and the cluster's origin. Only an executor lets a value redefine such a class, and not once a recipe has brought it.

**Test.** `tests/bugs/client/classes_of_two_clusters_are_taken_for_one.py` and `tests/bugs/client/task_made_class_is_reset.py`.

**Cost.** None that we know of.
