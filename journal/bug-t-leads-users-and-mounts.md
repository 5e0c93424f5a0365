# Leads about writers: Icechunk, caches, other Unix users and missing mounts

**Icechunk** gave [T17](bug-t17-icechunk-commit-lacks-chunks.md), [T49](bug-t49-unsynced-icechunk-and-archives.md) and [T50](bug-t50-icechunk-without-a-mount.md). A repository in memory makes `to_icechunk` raise, as it does in a serial run.

**`CacheStore`** gave [T26](bug-t26-zarr-cache-store.md) and [T39](bug-t39-unsynced-writes-of-the-client.md).

**A missing mount.** A real worker had an empty file system mounted over the data. We ran 17 kinds of write (CSV, JSON, text, ORC, Parquet, NumPy, Zarr, netCDF, HDF, SQLite and Icechunk) and 8 of read.
Only Icechunk's write returned wrongly, which is T50. `to_hdf5`, which the client makes, succeeded. The others raised. A file writer's message blamed only its graph's end. It cannot tell that from a missing mount, so it now names both (`test_a_writer_that_finds_no_fence_suggests_a_missing_mount`). For Zarr see [T1](bug-t1-relative-zarr-source.md).

**Other Unix users.** A worker and two clients each ran as a user of their own, in one group. Eleven writers each wrote a target, wrote it again, and then did so from the second client.

| Folder | Umask | Outcome |
|---|---|---|
| The group's, with the setgid bit | 002 | All 33 writes were right |
| The same; sticky; the first client's own | 022 | Each was right or raised, for want of permission |

No call returned with wrong data, and no hidden folder was left. With umask 022 a worker cannot write in a folder that the client has made, nor a client replace a netCDF file that a worker has. Icechunk's chunks were small enough to stay in its manifests, so its workers' rights were not tried.
