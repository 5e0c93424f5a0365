# T148: a cancelled upload still replaces its object

**Found by** an independent tester. It was never released.

**How it showed.** A task is cancelled inside `fsspec.open_files` through `simplecache`, or while its Python program is inside `fsspec.open`. A whole object on S3 is replaced by an empty or half one.

**Cause.** `OpenFiles.__exit__` has the cache commit its files without the `close` that T138's fix hooks. A program gets SIGINT, and has no hooks.

**Still open.** No fix has been tried.

**Test.** `tests/bugs/writers/cancelled_upload_still_replaces_its_object.py`.
