# T72: references that were edited after a first graph were read as they had been

**Found by:** An independent tester.

**How it showed.** After `fs.pipe(key, new)` on a reference file system, the next graph gave the old value.

**Cause.** The fix of [T54](bug-t54-replaced-archives-and-references.md) compared the references with their file once for each version of that file.

**Fix.** It compares again if one has been added, removed or replaced. It does not look inside one that it has seen.

**Test.** `tests/bugs/writers/edited_references_are_read_from_the_file.py`.

**Cost.** A quick pass over the references each time that they are sent.
