# N64: two kinds of enumeration cannot be sent, and a grouped bag cannot be cloned

**Found by:** An independent tester.

**How it showed.** A script's enumeration with an abstract class or `date` as a base could not be loaded by a task. A `clone` of a grouped bag raised "Cannot fuse tasks with multiple outputs". All work serially.

**Cause.** None came of [V43](bug-v43-enum-members-lose-docs-and-values.md)'s fix, since cloudpickle has the first two by itself. It makes the class with its last base's metaclass, which conflicts with the abstract class's, and so did we. It makes a member that is a `date` from its value, and not from its arguments. Dask's `clone` and `bind` rename the references in tuples, which its own `groupby` makes, but not in the `Task`s of an exchange.

**Fix.** The class is made with a metaclass that derives from those of all its bases, until it is given its own. Members that are dates, times or durations are made from what those pickle as (`values/classes.py`). A grouped bag's layer renames its own references (`graph/rewrites/layer.py`). A rechunked or reordered array is left alone, since its `clone` fails serially too.

**Test.** `tests/bugs/client/enum_mixins_and_cloned_groups_fail.py`, `test_a_task_can_use_a_scripts_definition` and `test_a_grouped_bag_can_be_bound`.

**Cost.** None that we know of.
