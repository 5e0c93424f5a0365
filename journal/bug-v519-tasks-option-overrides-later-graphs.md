# V519: a task's option overrides later graphs

**Found by:** An independent tester.

**How it showed.** An option that a task once set (`xr.set_options`, `np.seterr`, `pd.set_option`) stays in force for later graphs, though the script has reset it, and changes their answers.

**Cause.** `Settings.switch` does nothing if the capture is unchanged.

**Fix.** When an executor turns to another graph with the same settings, it reads the options again. If a task has changed one, all are undone and applied anew, and the modules' set-ups are called again. NumPy, pandas and `decimal` are put back to their defaults first, since a graph has only what differs from those. That also ends a leak from one user's task to another's graph.
What a `__tidegraph_setup__` sets is the new baseline. So is whatever is in force after a module that only tasks import has been run, since nothing would run that again. A task that both imports such a module and sets an option is thus missed.

**Cost.** One reading of the options at each turn to another graph.

**Test.** `tests/client/test_tasks_options.py`.

**Script.** `tests/bugs/found_in_0_4/clients/tasks_option_overrides_later_graphs_settings.py`, run by hand.
