# V142: a worker's variable replaces a task's default

**Found by** an independent tester.

**How it showed.** A worker was started in a shell with `SCENARIO=ssp585`. A script without that variable called `os.getenv("SCENARIO", "historical")` in a task, and got the worker's value.

**Cause.** Tasks have the worker's variables, as the manual has always said.

**Still open.** Hiding every variable that the script lacks would break programs that read what an operator has given the workers, such as a node's scratch folder. They would silently take *their* default. A way for operators to name such variables would close it.

**Test.** `tests/bugs/test_workers_variables.py` is expected to fail.
