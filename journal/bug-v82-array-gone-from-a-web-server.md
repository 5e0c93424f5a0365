# V82: an array that was gone from a web server read as fill values

**Found by:** An independent audit (its L13).

**How it showed.** An array was removed from under its consolidated metadata, on a server that lists no folders. Its sum was zero.

**Cause.** Where nothing could be listed, consolidated metadata was trusted.

**Fix.** As elsewhere, the array must have some chunk. Without a listing, its chunks are asked for by name until one is found (`executor/absent_arrays.py`). The audit's other case, NFS with `nocto`, could not be staged without an NFS server.

**Test.** `test_an_array_that_is_gone_from_a_web_server_is_not_fill`.

**Cost.** Only for unlisted arrays with no metadata of their own: up to 20,000 requests at an executor's first missing chunk, and then one for each. Such an array is refused if none of those chunks exists.
