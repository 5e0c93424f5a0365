# H46: workers kept deleted files from being freed

**Found by:** An independent tester.

**How it showed.** The state's disk was full, and the operator deleted 200 MB from beside the cluster file. No room came back until the worker was stopped, so the cluster went on standing still.

**Cause.** Libraries are preloaded in a thread that Landlock confines, with a rule for each neighbour of a protected path. A rule holds its file, and the mapped libraries keep the rules for the fork server's life.

**Fix.** That thread gives no rule to a file of over 4 MiB, which it has no need to read. A smaller file that later grows is still held, and so is any by an executor on a machine with no mount namespaces, until that ends.

**Test.** `tests/bugs/operating/deleted_files_are_never_freed.py`.

**Cost.** A large extension module that lies directly in a folder above a protected path is not preloaded.
