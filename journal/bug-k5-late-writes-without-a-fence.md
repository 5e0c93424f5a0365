# K5: late writes to remote stores, tables and computed targets

**Found by:** The documents admitted it.

**How it showed.** A worker was frozen with a write under way, and woke after a newer graph had written the same chunk. The old values came back.

**Cause.** A fence is a folder that renames go through. These targets had none.

**Fix.** In two steps. The second, [silent writers](silent-writers.md), closed what the first left open, and no test is expected to fail now. This is the first.

- A finished graph's write is no longer repeated, on any storage, and [turns](turns.md) hold for them all.
- A computed local Zarr target is changed out of a folder beside the chunk, which any later graph's write of that chunk takes away.
- On S3, through s3fs, a run notes the object's ETag, checks its lease, and writes or deletes on that condition.
- On a file system with a rename of its own, a chunk or a new file is made in a folder that any later write of it takes away, and then renamed. This was tested on a folder behind fsspec, and on no server.
- `to_sql` checks its lease before each statement, and before the commit. A run that is frozen after that holds its transaction's locks, so a newer graph cannot replace the table under it. SQLite's `DROP TABLE` and `CREATE TABLE` are put in a transaction for that, also on a connection that commits by itself. MySQL and MariaDB commit `DROP TABLE` in any case, so the table is locked first. That was tried by hand on MariaDB 10.11, where the late statement had dropped the newer table; no test in the suite has such a server.
- `to_hdf` checks once it has the file open under HDF5's lock, and empties it only after that.
- An append, or any other write in place, opens its file and locks a byte of it before it checks (`in_place.py`). A newer graph that replaces the file leaves it the old one. One that writes in place waits 10 s for that lock, and then raises. Other programs' locks are not waited for.

**Left open.** A condition does not help if the newer graph has left the object as it was, or on a server that ignores it. Appends and empty files have none. A store with neither a condition nor a rename obeys any request whenever it arrives, so no fence is possible there. Nothing is held between the check and a statement that any other server commits by itself, or MySQL's if its user may not lock tables. SQL has no common way to hold anything there, and we had no such server to try. A write in place is stopped only by locks, so not where the file system has none or takes them from a silent machine. To copy the file and rename it would lose what other programs append meanwhile, which is worse. A proxy or a firewall can still pass for a death, which then lets a lease outlast its worker.

We tried three ways to tell an S3 object that was written as it was, with a script against our test server. Metadata does not change an ETag. A signed URL that expires would leave it to the server's clock, and ours obeyed one that had expired. A multipart upload that the next writer aborts did stop the late write. But every object's ETag then stops being its MD5 sum, a write takes more requests and two more permissions, a killed run leaves an upload that is billed and not listed, aborting by prefix ended another's upload too, and deletions are not covered. That would harm every write to catch a rare one, so we left it out.

**Test.** In `tests/faults/test_remote_writers.py`: `test_a_request_that_was_under_way_cannot_replace_a_newer_graphs`. In `tests/bugs/test_admitted_losses.py`: `test_a_late_write_does_not_replace_a_newer_graphs`, whose `bucket` case is expected to fail, `test_late_rows_do_not_reach_a_newer_graphs_table`, and the five that begin `test_a_late_` after it. Those without locks and with another driver are expected to fail, as is `test_a_request_that_was_under_way_cannot_replace_an_object_written_as_it_was`.

**Cost.** A `HEAD` request for each object written to S3. A remote file is made in memory, or past 64 MB in a temporary file, before it is sent. A write by a rename takes about seven more requests. A write in place fails while a frozen worker holds its file. One that is frozen at MySQL's `DROP TABLE` holds up that table's readers and writers until it wakes or is ended, and a write that waited then raises.
