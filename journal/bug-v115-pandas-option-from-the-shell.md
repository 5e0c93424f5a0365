# V115: a pandas option from the shell misses tasks

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** A script ran with `PANDAS_FUTURE_INFER_STRING=0` against workers that were started without it. A task counted 2 rows after `astype(str)`, and serially 3. The script had also called `pd.set_option("future.infer_string", False)`, which works only without the variable.

**Promise.** A10: tasks see pandas' options as they were at submission.

**Cause.** `settings._read_pandas` sends only the options that differ from their `defval`, and pandas takes that default from the environment. `PANDAS_COPY_ON_WRITE` in pandas 2, or either variable on a worker alone, should do the same, but was not tried.

**Fix.** The options whose defaults pandas takes from variables are always sent. An executor sets those whose default it has otherwise, so a variable on a worker alone is covered too.

**Cost.** A few hundred bytes in each graph of a script that has imported pandas.

**Test.** `tests/bugs/analyst/pandas_option_from_the_shell_misses_tasks.py`.
