# T80: an archive behind a cache or another archive was read from a newer file

**Found by:** An independent tester.

**How it showed.** A frame was opened lazily through `zip://a.csv::simplecache::data.zip`, and the archive was replaced. It gave the new rows. So did a cache on top of an archive, and an archive in another. Through `dir://` the task failed.

**Cause.** The fix of [T54](bug-t54-replaced-archives-and-references.md) saw only an archive that was pickled itself and had opened a local file. The other layers are made again from `target_options`.

**Fix.** Each layer asks the one below whether its options still lead to the same file. A temporary cache's copy of a local archive is compared with that, and sent as a copy if they differ. A cache with a named folder is left to find its own copy there, as [T56](bug-t56-evicted-copies.md) says, and one of a remote archive is not compared.

An independent tester then showed that the copy of a `.tar.bz2` could not be read, since its name no longer told its compression. That is now given as an option.

**Test.** `tests/bugs/writers/layered_archive_is_read_from_a_newer_file.py`, and `replaced_tar_loses_its_compression.py` beside it.

**Cost.** The client reads such a cached archive and its copy once more.
