# N118: an accessor that names a large global is not sent (open)

**Found by:** An independent tester, in the fix for [N89](bug-n89-accessor-is-missing.md).

**How it showed.** A task raised that a `DataArray` has no such attribute, if the script's accessor named over 512 kB of globals.

**Cause.** Accessors travel in a graph's preamble, whose 4 MiB they share with modules' values and changed classes.

**What was tried.** The error now names the accessor and says what to do. A higher limit was weighed, but a full preamble refuses every graph, including those that never use the accessor. A blob would be encoded and uploaded with each of those.

**Test.** `test_the_scripts_accessor_may_name_a_large_array` is expected to fail.
