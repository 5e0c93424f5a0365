# V406: tasks read another version of a module's open file

**Found by** an independent tester.

**How it showed.** A loop made a file anew each month and opened it again, and tasks read the first. A memmap whose file was replaced gave the script the old values, and tasks the new.

**Cause.** A handle is pickled as its path, so the new image had the old one's digest, and executors kept their copies. And only HDF5 files were checked for having been replaced.

**Fix.** The plan counts the times that an object has left the modules, so an equal one in its place makes another image. A memmap whose name is now another file's is sent as its values, and such a database is refused. An executor refuses a file that was replaced after the script was first seen to have it open. It lets pass a worker's own copy that is older, or that has the original's size and time.

**Cost.** A sweep that returns to an earlier object loads the modules again.

**Test.** Both scripts of V406, `test_a_change_reaches_tasks` and the two tests of replaced files in `tests/client/test_one_copy.py`.
