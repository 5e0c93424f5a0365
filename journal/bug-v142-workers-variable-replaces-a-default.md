# V142: a worker's variable replaces a task's default

**Found by** an independent tester.

**How it showed.** A worker was started in a shell with `SCENARIO=ssp585`. A script without that variable called `os.getenv("SCENARIO", "historical")` in a task, and got the worker's value.

**Cause.** Tasks have the worker's variables, as the manual said.

**Fix.** Own code finds only what its script has, and what is the machine's own. Operators add to those with `--machine-variables`.

| Option | Verdict |
|---|---|
| Raise when own code asks for such a variable | It refuses `os.getenv("DEBUG")`, whose serial answer is known |
| Remove them all from the executor | Libraries lose the keys and settings that operators give them, and some would silently take a default |
| Hide them from own code | Chosen. A `KeyError` has a note with the remedy |
| Also remove those that own code names | Chosen too, or `echo $SCENARIO`, C code and a spawned pool would still read the worker's. The client sends 32 bits of a hash for each upper-case name that it lacks, since a string in a module may be a key |

The cost is that a program which read an operator's variable with a default now takes that default, as it does serially, until the operator names it. The changelog has that step.
What an analyst's own Conda environment sets as it is activated is not the worker's, and stays.

**Test.** `tests/bugs/test_workers_variables.py`, and `test_own_code_lacks_what_only_the_worker_has`.
