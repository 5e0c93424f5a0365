# V75: a graph mixes workers with and without a library

**Found by:** An independent tester.

**How it showed.** An upgrade added an optional library, by which another chose its code. One graph returned 20 values of one kind and 40 of the other.

**Cause.** Only libraries that both workers had were compared.

**Fix.** A graph's ordinary tasks keep to one list of libraries, and so do the tasks of each need for resources. A graph prefers workers that meet all its needs, and a need has a list of its own only if they do not.

Ordinary tasks were first kept on the larger, plain set of workers. An independent tester showed that they then could not unpickle a GPU task's value. They also found a graph failed while its only GPU worker restarted, and a failed one destroyed before its retry. All three are mended.

A retried graph keeps to its list too, unless its error spoke of a missing library. The client decides that by the error's text, since xarray, for one, raises `ValueError`. Its user has then chosen to go on with the library, as in a serial session.

At first both kinds of graph were left free to mix any lists with no conflict of versions. Checking at each import was considered, but a retry does not know beforehand which names will differ.

**Test.** `tests/bugs/operating/rolling_upgrade_mixes_an_added_library.py`, `tests/scheduler/test_resources.py` and `tests/faults/test_environments.py`.

**Cost.** Adding a library to some workers parts them from the rest, as changing a version does. If the workers with a GPU have more libraries, a graph with one GPU task runs wholly on them.
