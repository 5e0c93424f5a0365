# V519: tasks option overrides later graphs

**Found by:** An independent tester.

**How it showed.** An option that a task once set (`xr.set_options`, `np.seterr`, `pd.set_option`) stays in force for later graphs, though the script has reset it, and changes their answers.

**Cause.** `Settings.switch` does nothing if the capture is unchanged.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/tasks_option_overrides_later_graphs_settings.py`, run by hand.
