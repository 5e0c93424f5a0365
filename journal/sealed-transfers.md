# Large values move in threads, outside TLS

## The problem

With one worker for each machine, one event loop serves eight or more slots. It also encrypted, checked and copied every byte that was
sent or received. At over a processor second a GB for each end, a link of 10 Gbit/s would fill it.

The limit is the kernel's two copies, the cipher at each end, and the pages that the value lands in. AES-256-GCM takes 0.074 s a GB
here. A spike measured 0.57 for bare TCP on loopback, though our best plain run took 0.46. So it is 0.6 to 0.7 s a GB, or 0.2 more in new pages.

## What was built

`net/transfer/sealing.py` has the keys and records, and `porters.py` the threads. The loop still reads requests, checks an analyst's
rights, allocates, and keeps the patience. It lends the socket for one value at a time. The frames are the same whoever moves them, so when
all 64 porters are out the loop does the work, and stuck peers cannot make others queue.

`python -m benchmarks.parts.byte_costs moving`: processor seconds a GB for both ends, and in brackets their event loops' share.
The load was 10 to 200 on 32 cores. The first two columns were measured together, and the last two in turns, twice.

| | Before | Sealing and porters alone | Before | With [segments' changes](pages-of-values.md) too |
|---|---|---|---|---|
| Encrypted, 1 MB | 2.47 (2.47) | 1.63 (0.27) | 2.08, 2.17 | 1.41, 1.60 (0.33) |
| ... 4 MB | 1.97 (1.97) | 1.52 (0.13) | 2.06, 3.18 | 0.60, 0.84 (0.15) |
| ... 33 MB | 2.30 (2.28) | 1.25 (0.04) | 2.41, 2.14 | 0.85, 0.81 (0.04) |
| Plain, 1 MB | 1.31 (1.31) | 1.63 (0.28) | 1.22, 1.13 | **1.47, 1.62** (0.36) |
| ... 4 MB | 1.12 (1.12) | 1.29 (0.12) | 1.24, 1.14 | 0.68, 0.77 (0.18) |
| ... 33 MB | 0.90 (0.88) | 1.11 (0.05) | 1.35, 1.59 | 0.77, 0.63 (0.03) |

Values of 1 and 4 MB land in recycled segments here, and those of 33 MB in new ones.

## What it costs, and what failed

- **Threads alone cost processor time,** as the plain rows show. A loan takes roughly 0.15 ms at each end. What they buy is the loop.
- Lending from 256 kB took plain values of 300 kB from 1.87 to 2.95. The threshold is now 512 kB, and smaller values stay on the loop.
  A loan for a whole reply would need a porter to allocate, and the pool of segments belongs to one thread.
- The transport must be empty before a loan, so it no longer gathers writes. A piece's header then left in a packet of its own, and
  plain values of 300 kB went from 1.8 to 2.4. Written in one call, they took 2.0 (one run).
- An encrypted connection takes one more round trip to open. Keys from the handshake's nonces would save it, but the holder could not
  then know when its last TLS record had left, and that TLS would read no more. A TLS shutdown settles that too, in two round trips.
- `encrypt_into` is in cryptography 47, but 47, 48 and 49 hold the interpreter's lock throughout. We need 50.
- Kernel TLS was not tried: the event loop gives OpenSSL memory buffers and no socket.

Idle connections no longer have TLS buffers, so the fetcher's budget for those has gone.

## Left as it was

- **One transfer for each peer.** One link carries about 1 GB/s even under load, and a large cluster has many peers. Several were not tried.
- A bundle whose ranges average under 16 kB is still cut on the loop. We expect that to be mostly the interpreter's work, which a thread
  would only fight the loop for. Neither way of cutting was timed by itself.
- A reader is still sent a whole value, although it may take only a slice.
