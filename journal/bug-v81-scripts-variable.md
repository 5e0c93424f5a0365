# V81: a variable that the script sets does not reach tasks

**Found by:** An audit of the documented limits. An independent tester reproduced it.

**How it showed.** `os.getenv("SCENARIO", "historical")` gave the default in a task.

**Cause.** Only `TZ` was sent.

**Fix.** Variables that differ from those that the process started with travel with the graph's settings. Inherited ones stay, since they hold credentials and describe another machine. So do limits on threads, and paths into the client's `site-packages`. An executor serves one client, and a dataset's readers cannot pull its preamble.

**Test.** `tests/bugs/isolation/scripts_variable_does_not_reach_tasks.py`, and `tests/client/test_module_values.py`, which also looks from another client.

**Cost.** A secret that the script sets is stored with its graphs, where operators can read it. A variable that the shell gave the script is still the worker's in a task.
