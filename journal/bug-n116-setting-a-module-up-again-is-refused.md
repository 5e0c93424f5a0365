# N116: a module that is set up again is refused

**Found by:** An independent tester.

**How it showed.** The script calls the function that its module's import had called, which opens the same file again. A task that reads it raises.

**Cause.** `module_parts` refuses any unpicklable object that is not the import's very own. That also hits h5py's and zip files, a boto3 client, a Jinja template, a Rich console and a pint registry.

**Fix.** A file or database that was opened again at the same place is taken for the import's. Other unpicklable objects are still refused, as N105 says.

**Test.** `tests/bugs/analyst/setting_a_module_up_again_is_refused.py`.

**Cost.** None.
