# Buckets: for checkpoints, and conditions beyond S3

## Checkpoints

**The problem.** A pool that goes without notice needs storage, and spot machines often share no folder. A folder is hidden from tasks, but a bucket cannot be: tasks have the worker's credentials.

| Question | Answer | Rejected |
|---|---|---|
| How is a pack written? | As objects of 8 MB, and last a head with its end. A small pack is one request | fsspec's files: a killed writer leaves a multipart upload that no listing shows, and a dropped file commits itself |
| How is it kept private? | AES in counter mode around the signed format, with a key for each pack | AES-GCM for each object: reading one small value would fetch 8 MB |
| What stops a late writer? | Nothing. The scheduler lists the bucket each minute, and deletes ended graphs once its steps are durable and it has no successor | |
| Notes of bequests? | Signed, since a forged one could name a pack of a history that was dropped | |

A task with the credentials can still delete a pack. The cores did not change, and the simulator already gave the whole pool notice (`all_at_once`, with `drain`).

**The target was missed, in the one figure that was taken.** `replaced-pool` with four workers of one slot, moto at 20 ms, and four cores that others used too, at a load of about 50:

| | Calm | Replaced every 20 s, with 5 s of notice | Target |
|---|---|---|---|
| Two passes | 67 s | 199 s, or 2.97 times | 1.5 |

The run was stopped before the loss without notice and the rechunk. We did not find where the time went. Each new worker starts only when the old have gone, and imports s3fs, NumPy and Dask, so we suspect cold starts on busy cores. Measure it on an idle machine first.

## Conditions

`graph/writes/conditions.py` has the loop that S3 had, and each service gives only its requests. GCS's generations and Azure's ETags never come back, so they need no multipart uploads, and stop any number of silent writers.

| Service | Tried on | Only imitated |
|---|---|---|
| Azure | Azurite, which has conditions. CI lacks it (374 packages, 54 s), and skips those tests | |
| GCS | gcp-storage-emulator, which ignores them | Every condition, by the tests' proxy. That a resumable upload is judged as it ends was not tried, nor were gcsfs's zonal and hierarchical buckets |

A wrong guess: like S3's, a writer at first dropped a condition that was refused though it held. Azurite does that to a whole upload when a failed writer has left blocks, and a later writer would have trusted the server. Now that is an error, and a wary writer uploads in blocks.

**obstore still needs `tidegraph release`.** It has no conditional deletion, which a chunk of fill values needs. On S3 it also has no conditional multipart upload, so a rewrite of the old bytes restores the ETag that a late request names.
A run could tell the scheduler before such a request, as a client does, and only then count as unstoppable. That needs a new message to the core, and was not built.
