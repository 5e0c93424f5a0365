# T85: a writer that was named before the client opened has no protection

**Found by:** An independent tester.

**How it showed.** After `from xarray import save_mfdataset as save_all`, a save whose graph failed destroyed the old file. An append through a `partial` overwrote an earlier one's rows, and both succeeded. Readers that were held likewise did not wait.

**Cause.** A library's function was replaced only where a module had it under its own name.

**Fix.** The original function is given code that calls its replacement, which runs a copy of the old code (`graph/recipes/library_hooks.py`). So it does not matter who holds it. That is done for the readers and writers that are plain functions of a module. A method that was bound before the first client, such as a file system's `rm`, is still the library's own.

**Test.** `tests/bugs/writers/writer_named_before_the_client.py` and `tests/bugs/client/reader_under_another_name_does_not_wait.py`.

**Cost.** Such a call has two more frames in a traceback, for the rest of the process.
