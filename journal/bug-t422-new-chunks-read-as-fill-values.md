# T422: with a client open, new chunks on S3 read as fill values

**Found by** an independent tester.

**How it showed.** A notebook opened a store of format 2 again after a colleague's append. It saw the new length, with coordinates of 0 and data of NaN.

**Cause.** Before a read we list the array's folder of unfinished appends. That is absent, so s3fs lists the array itself, and keeps that listing for ever. It then answers "not found" for any chunk that is not in it.

**Fix.** Our looks run inside `listings.apart`, where fsspec's cache of listings is a private, empty one. So they neither read a stale listing nor leave one. On S3 the look is one request, and no longer lists every chunk. A task asks again for a missing chunk, past any listing.

**Cost.** None. A look takes one request for two or more.

**Test.** `test_a_read_leaves_no_listing_that_hides_later_chunks` in `tests/faults/test_ended_writes.py`.
