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

**A program that also updates a local file** was spared, with all the others, and so completed its upload. Now the others are killed. That one has its connections shut down through `pidfd_getfd`, and if it has such an event loop, its limit of descriptors lowered, so that it can close its files but not connect.
s3fs would retry for longer than the run has left, so if the program is asleep 1.5 s later it gets another SIGINT. The cost is that its clean-up can open no file. `test_a_child_closes_its_archive_and_sends_nothing` shows it.

**Still open.** A program that connects only as it closes its file, as with fsspec's WebHDFS, looks like one that writes locally. And `pidfd_getfd` takes the right to `ptrace`, without which a connection that is already made stays usable.

**Test.** `tests/bugs/writers/cancelled_upload_still_replaces_its_object.py`, and `tests/faults/test_remote_half_files.py`, which has the expected failure.

**Closed** by [a new rule](cancelling-does-not-interrupt.md), which replaces the fix above. An upload now finishes, or is killed unsent.
