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

A dataframe's shuffle of 0.2 GB, on links of 12.5 MB/s, had only a tenth of its bytes packed away. That was not looked into.

Both early forms were wrong guesses. Sea hardly shrinks and land vanishes, so one piece says little of the next. And a worker's slots are busiest just as it asks for the next bundle, since the last one has just arrived.

## On 100 machines

Over the nights of one cluster, 104 of 1,001 GB were packed away, where the codec could have spared about 370. That is about the share that crosses while slots are idle.
Those machines' network is a tunnel, which with the kernel takes 7.6 processor seconds a GB. So packing on busy machines too should save about 4% of their processor time, by an estimate. It was not tried: with a real network card it would cost a busy machine about 0.35 s a GB.

## New pages for what arrives

Getting, mapping and unmapping pages was a sixth of the workers' samples there. Decrypting into a warm buffer and writing that to the segment needs no mapping. These are processor seconds a GB for eight threads, with decryption and freeing, as medians of three.

| Value, MiB | 1 | 3 | 4 | 7 | 16 |
|---|---|---|---|---|---|
| Mapped, as now | 1.99 | 1.27 | 0.44 | 0.75 | 0.45 |
| Written | 1.23 | 1.13 | 1.02 | 1.16 | 1.05 |
| Written, to huge pages | 1.11 | 0.87 | 0.69 | 1.17 | 1.02 |

It gains only where most pages are small, which would be under 1% of the night, so it was not built.
Using bundles' segments again might give up to 2%, and was not tried. By a reading of the code, three things prevent it: a pool keeps 64 where a group has 100, it keeps them for two ticks, and a segment that another executor still maps is freed rather than tried again.

## Judging slow links

Ballast is never packed. What a machine is seen to take in counts the bytes on the wire, so that a compressible value makes no link a standard for others. A fetch's progress counts unpacked bytes, so that a quick link which carries zeros does not seem to trickle.

## Not packed

Values under 512 kB, and so all hedged fetches. Whatever goes through the relay, to a client or to storage. Transfers between workers that share memory.
