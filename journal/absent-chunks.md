# When an absent chunk is a fill value

Zarr takes any chunk that it cannot find for fill. Three things could make that wrong.

| Problem | Rule | Not chosen |
|---|---|---|
| Read-ahead asked for up to eight loads past either end of an array. NFS remembers absent names, so those chunks could stay hidden after an append | It keeps to the array's grid | |
| Any read of a chunk that is not yet written leaves such a memory, as does a listing that fsspec has cached | After a miss, each folder on the way is opened, which makes NFS revalidate it, and the chunk is looked for again. A synchronous file system's listings are dropped | Asking for `lookupcache=positive`, which is the administrator's to set |
| An array that was removed from a bucket read as fill. Its group's `zarr.json` passed for consolidated metadata, and an array that had been seen was trusted for the whole graph | Every miss asks for the array's metadata. Consolidated metadata counts only if it names the array, and the array's folder has something in it | Demanding the array's own metadata, which some published stores lack |

We had no NFS server. The test has a store that behaves as its cache does. A mount with `nocto` does not revalidate on opening.
Where nothing can be listed, as on a web server, an array that is gone from under its consolidated metadata looks just like one that is all fill.

A missing chunk costs 24 µs more on a local disk, and one more request on remote storage. Chunks that exist cost nothing.
