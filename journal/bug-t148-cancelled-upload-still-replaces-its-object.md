# T148: a cancelled upload still replaces its object

**Found by** an independent tester. It was never released.

**How it showed.** A task is cancelled inside `fsspec.open_files` through `simplecache`, or while its Python program is inside `fsspec.open`. A whole object on S3 is replaced by an empty or half one.

**Cause.** `OpenFiles.__exit__` has the cache commit its files without the `close` that T138's fix hooks. A program gets SIGINT, and has no hooks.

**Fix.** Nothing that may have an upload under way takes part in the unwinding (`executor/cut_uploads.py`). That is decided once, as the run is stopped, so it no longer matters who closes a file.

| What holds it | What happens |
|---|---|
| A file of fsspec's | Any use of it raises. The run unwinds |
| A stream of Arrow's, which had the same bug and cannot be aborted | The executor is killed, unless C code has as many local files open for writing |
| A program with a TCP socket, or the event loop of aiohttp or Arrow's S3 | All the run's programs are killed, or a shell would go on, unless one has a local file open to read and write. The run unwinds |

We weighed cutting the run off the network instead. That would also stop a clean-up that releases a remote lock, and cannot be done to a program that is already running.

**Cost.** Those programs, and a task with such a stream, do not clean up, as in af1c33f2.

**Still open.** A program that connects only as it closes its file, as with fsspec's WebHDFS, looks like one that writes locally. And one that uploads while a local file is open for updating is spared. Killing every program would leave files that they update in place unreadable.

**Test.** `tests/bugs/writers/cancelled_upload_still_replaces_its_object.py`, and `tests/faults/test_remote_half_files.py`, which has the expected failure.
