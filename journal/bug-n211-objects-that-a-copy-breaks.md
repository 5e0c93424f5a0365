# N211: a declarative model and a file lock do not survive a copy (open)

**Found by** an independent tester.

**How it shows.** A task that uses a module's SQLAlchemy model raises that `Base` "could not be rebuilt". One that takes a module's `filelock.FileLock` raises that it "was inherited across fork", with no word of `__tidegraph_setup__`.

**In 2cd11efb** both were right, since executors imported the module again.

**Cause.** By the errors, the base class is made without its `registry`, and the lock keeps the id of the script's process.

**Test.** `test_a_declarative_model_can_be_used` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
