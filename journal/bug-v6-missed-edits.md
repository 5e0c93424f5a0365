# V6: an edited module goes on running its old code

**Found by:** An independent tester.

**How it showed.** If a file added `..` to `sys.path`, its neighbours were never imported again. Nor were those in a rebuilt zip or a folder made later, or a module that became a package.

**Cause.** A module counted as the analyst's only if the text of its folder was on the client's path. Only the times of files that had been imported were watched, and the client remembered which folders existed.

**Fix.** Folders are compared by their real paths, and those that modules add count too. A file's version includes its size, inode and time of change, and a zip's member has the zip's. The places where a file would be found first are watched, as are names that were not found.

**Test.** The first six of `tests/client/test_own_code.py`.

**Cost.** A few more `stat` calls for each of the analyst's modules, at the start of each graph.
