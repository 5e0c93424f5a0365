# T133: a lazy append to a `file://` URL fails, and leaves no record

**Found by** an independent tester. It raised `FileNotFoundError`, and its repeat gave `[0, 1, nan, nan, 2, 3]`.

**Cause.** fsspec's local file system does not make the record's folder.

**Fix.** It is made first.

**Cost.** None.

**Test.** `tests/bugs/writers/lazy_append_to_a_file_url_leaves_fill_values.py`.
