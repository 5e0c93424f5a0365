# T59: a `ZipStore` in mode `a` read as zeros, and was damaged

**Found by:** An independent tester.

**How it showed.** It was sent before its first write. Once the client had added to the archive, tasks read fill values, and their copies wrote an empty list of files into the client's data.

**Cause.** The fix of [T51](bug-t51-open-zip-store.md) sent the list only if the archive had been changed already. Otherwise each executor opened it to append.

**Fix.** Every store that is open in a mode that writes is sent with its list, and is read-only there.

**Test.** `tests/bugs/writers/zip_store_in_append_mode_reads_zeros.py`.

**Cost.** A task that writes to such a copy raises, even if it would have been the only writer. It can open a store of its own.
