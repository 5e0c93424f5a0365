# Transfers: checked pieces, received in place, on the event loop

Figures are from `python -m benchmarks.parts.worker_costs transfers`, between two processes over
loopback, on a 32-core virtual machine that was running other work (load 8 to 24). Each is a median
of five; a range spans three invocations. The raw socket uses blocking calls and no checksum, and
receives into pages that already exist.

| | One 100 B value | 32 values of 1 MB | One of 100 MB |
|---|---|---|---|
| Raw socket | | | 2.0-2.3 GB/s |
| Plain, into reused segments | 111-134 µs | 1.7-2.8 GB/s | 1.6-1.7 GB/s |
| Plain, into fresh segments | 88-105 µs | 1.8-2.4 GB/s | 1.6-1.7 GB/s |
| TLS | 105-176 µs | 0.8-1.1 GB/s | 0.8-1.0 GB/s |
| Same machine, shared | 102-161 µs | 0.4-0.6 ms in all | 0.1-0.2 ms in all |

The aim was 80% of a raw socket. At 100 MB those runs gave 74-85%. Four more, each straight after
its own raw measurement, gave 85, 92, 84 and 89%. So it is at about the aim, and not safely above
it. TLS halves the rate.

The holder is the limit: it was busy for over 90% of the time and the fetcher for about 75%. Of
the holder's 530-600 µs a megabyte, mapping a piece and taking its checksum are 160, and hashing
memory that is not in the cache is 86 of those. We expected the receiver's page faults to matter
most, but fresh segments are no slower than reused ones, because the receiver has time to spare.

## What was decided

- **A checksum for each megabyte, and one for each header**, rather than one for a value. A corrupt
  length is never believed, and a spilled value can be served a piece at a time, in bounded memory.
  A fingerprint cannot serve as the checksum, since it is not always a digest of the bytes.
- **No threads.** A piece keeps the loop for about half a millisecond, and small fetches, which
  are most of them, need no hand-off.
- **Patience is counted in ticks**, so a fetcher that was frozen does not blame its peers. A holder
  that is waiting for its disk says so four times a second, for up to 30 s.

## What an idle connection keeps

[On 800 workers with 1 MB values](runs-of-the-rebuilt-scheduler.md#waves-with-1-mb-values-on-many-machines), workers with a limit of 200 MB grew to 850 MB and were killed.
The pool was sized on the belief that an encrypted connection costs 60 kB. That is true until it is used: OpenSSL's buffers keep their largest size.

| The longest reply | Written in | Kept by the two ends, kB |
|---|---|---|
| 100 B | One piece | 79 |
| 100 kB | 64 kB pieces | 363 |
| 1 MB | One piece | 1,971 |
| 1 MB | 64 or 16 kB pieces | 1,010 |

Smaller writes only halve it, so they were not adopted. The fetcher now estimates each idle connection's buffers, and closes the oldest once they pass an eighth
of the worker's memory limit. Connections that carry small values are kept as before. A worker of 3 GB keeps 180 full ones, so a wider all-to-all of large pieces pays for more handshakes.

**That was not enough,** which the next run showed: a worker with 68 descriptors still had 740 MB. Each closed connection was in a cycle with its protocol, and
had lived long enough to wait for a full collection. The two ends now let go of their transports: a hundred closed connections hold 3 MB instead of 210.

Nothing yet bounds what a *holder* keeps when hundreds of peers each fetch one large value from it, and little from anyone else.

## Considered and not built

- Keeping a value mapped from piece to piece: 139 µs a megabyte against 159, which is 3% of the
  holder's time, and the value would stay pinned while a slow peer reads it.
- `sendfile` would save the holder's copy, but only without TLS, and the socket would then refer to
  pages that may be recycled.
- Hashing ahead in a thread would raise this figure by using a core that executors want.
