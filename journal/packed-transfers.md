# Compressing on slow links

## The problem

The night on 100 machines fetched 450 GB over links of about 250 MB/s, and in its last third the slots mostly waited for that.

## The codec

Blosc's byte shuffle and LZ4, through `numcodecs`, which Zarr needs anyway. It releases the interpreter's lock, so the threads that move large values can do it. Words are taken to have 8 bytes, since the worker does not look inside a value.
On the night's fields, as maps and as a rechunk's pieces, it made them 1.47 to 1.64 times smaller. Packing took 0.41 to 0.75 processor seconds a GB, and unpacking 0.13 to 0.20.

## When to pack

| Sign of a full link | Why not |
|---|---|
| The sender's thread blocks | A bundle often fits in the socket's buffer, and a slow reader blocks it too |
| The reader waits | It cannot tell a slow link from a slow holder, which packing makes slower |
| Unsent bytes at each tick | On a quick link, a tick that falls in a burst looks the same |
| Packing in a thread of the lowest priority | It would hold the interpreter's lock while it was not running |
| **The kernel's count of the time that a connection was busy, less its waits for the reader** (chosen) | It includes the wait for a delayed acknowledgement. So a reader acknowledges a large reply at once, and short replies are left out |

Only the last was built. That time for each byte, times the bytes saved, must exceed the time that packing and unpacking take. So a lone transfer gains even with no overlap, and a link above about 1 GB/s is never tried.
Packing is timed by the clock, so a crowded machine does less of it. Both workers must have an idle slot, and no more threads pack than there are such slots.

## What it gains

A rechunk of 1.7 GB on four workers in network namespaces, with TLS, on five cores of a busy machine. Each pair is two runs on one cluster, in seconds, and every answer had the same bits.

| Link, MB/s | Code | Time | GB on the wire |
|---|---|---|---|
| 50 | f2495060 | 9.2, 8.1 | 1.25 |
| | Resting after any piece that shrank by under an eighth (one slot each, where f2495060 took 8.8 and 7.8) | 10.0, 8.1 | 1.04 |
| | Judging by the last few pieces | 8.6, 7.2 | 0.98 |
| | **And by slots that were idle lately** | 6.5, 5.8 | 0.80 |
| 125 | f2495060 | 4.7, 3.9 | 1.25 |
| | **Packing** | 4.0, 2.8 | 0.80 |
| Not limited | Packing, with twice as many busy processes as cores | | 96 to 100% of the bytes |

Both early forms were wrong guesses. Sea hardly shrinks and land vanishes, so one piece says little of the next. And a worker's slots are busiest just as it asks for the next bundle, since the last one has just arrived.

## Judging slow links

Ballast is never packed. What a machine is seen to take in counts the bytes on the wire, so that a compressible value makes no link a standard for others. A fetch's progress counts unpacked bytes, so that a quick link which carries zeros does not seem to trickle.

## Not packed

Values under 512 kB, and so all hedged fetches. Whatever goes through the relay, to a client or to storage. Transfers between workers that share memory.
