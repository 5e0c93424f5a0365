# N422: a short outage of S3, or one 503 over HTTP, fails a job

**Found by** an independent tester.

**How it showed.** A job failed at once in an outage of 25 s, though its worker had just read from that server. `read_csv(blocksize=None)` failed at the first 503, and through a cache said that the file was not found.

**Cause.** A server was known by fsspec's token of a file system, and only to the executor that had used it. Only three of fsspec's ways to read over HTTP were wrapped.

**Fix.** A server is known by its endpoint, and each graph carries those that have answered its client. Every GET or HEAD of a session of fsspec's waits, in aiohttp's `_request`. When that wait ends, the error is one that `exists` cannot take for absence. The readers of a whole answer still wait further out, so that one which is cut short is fetched again.

**Cost.** A graph's preamble names those hosts.

**Test.** The last two tests of `tests/faults/test_flaky_storage.py`.
