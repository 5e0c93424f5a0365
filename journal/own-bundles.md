# A worker's own bundles, and what else was tried on the night's processor time

Figures are from eight cores of a virtual machine whose load was 35 to 150. Identical nights took 79 to 104 CPU s, so a gain of under a tenth would not show.
**Rechunks on one worker became 1.6 times as quick. The night did not become quicker.**

## The account

`fleet-shared-night --workers 2 --slots 4 --total 27GB` at c0f9acb7, from `perf` and from sampling timers in like runs. It agrees with [the earlier one](night-account.md#a-larger-night).

| CPU s, of about 99 | |
|---|---|
| Inside tasks, with 7.5 for the heap's new pages and 2 for imports and loading kernels | 43.5 |
| New pages for the 34 GB that executors stored; copying into them | 16.3; 2.8 |
| Decoding, encoding and fingerprints | 3.5 |
| The rest in executors | 5.8 |
| Not sampled: the forks and exits of 140 executors, and the compilers of kernels | 9.5 |
| Workers' event loops, where `smaps` is the largest item at 1.1; their threads | 7.5; 5.5 |
| The scheduler | 3.8 |

Zeroing pages is 25 s in all. Storing 33 MB cost 0.17 s a GB while the store was level, and 2.8 while it grew into pages that the host had taken back.
On [100 machines](night-on-units.md#the-second-question-for-100-machines), a worker and its executors used 160 of a machine's 560 CPU s. Another 95 were the tunnel's or stolen, and 310 were idle.

## What failed

Two nights each. The first five are in the commit "Experiment: switch how long pages are kept, by environment variables", and the last in "Experiment: give a slot first to a graph that has none".

| | CPU s |
|---|---|
| (No change) | 93, 92 |
| Small pages for values under 8 MB | **120, 105** |
| Idle executors give back their heaps after 0.25 s | 103, 97 |
| ... at once, but for each client's latest | 90, 95 |
| A large segment is freed only when another needs its pages, or after 12 s | 95, 97 |
| 256 spares are kept for 4 s | 95, 106 |
| A slot goes first to a graph that has none. 125 executors started, against 126 to 140 | 89, 118 |

`MADV_COLLAPSE` is half of an executor's time in a rechunk of 4 MB chunks, which is why we tried the first. But on the night, nearly nine tenths of that call is zeroing, which small pages need too.

## Merges waited for their own worker

In a rechunk on one worker of eight slots, the merges took two thirds of the time, and kept **one slot busy**. Four threads cut their bundles, but copied each short range under the interpreter's lock, into new pages.

Rechunks of 4.4 GB: seconds, and the worker's own CPU s. Each is the median of twelve runs, and the versions within a row took turns. Each row adds to the one before.

| | 1,070 chunks of 4 MB | 134 of 33 MB |
|---|---|---|
| One `pwritev` gathers a thousand ranges | 3.14 to 2.41 (3.6 to 2.7) | 1.92 to 1.46 (2.3 to 2.7) |
| Large segments that the worker filled are recycled, if it has room for sixteen | 2.41 to 2.28 (2.7 to 3.1) | 1.46 to 1.16 (2.7 to 1.8) |
| ... but not lent to executors | 2.45 to 2.55 (3.0 to 3.3) | 1.23 to 1.47 (2.1 to 2.3) |
| Executors unmap up to four bundles after each batch, so those can be recycled | 2.55 to 2.07 (3.3 to 1.8) | 1.47 to 1.38 (2.3 to 2.2) |
| **All, on one worker of eight slots** | 3.42 to 2.04 (3.8 to 1.8) | 1.88 to 1.21 (2.3 to 1.6) |
| ... the slowest runs | 4.35 and 2.48 | 2.18 and 1.45 |
| **All, on two of four** | 3.10 to 3.12 (5.9 to 4.9) | 2.33 to 1.94 (4.5 to 3.4) |
| ... the slowest runs. The last ones shared their cores with another benchmark | 3.91 and 5.36 | 3.23 and 2.94 |

The third row gains nothing, and may cost. It was kept because a lent spare stays for as long as a task runs, and large ones [once raised workers' peaks](huge-pages.md).
The store's peak rose by about 0.1 GB in a transpose and a shuffle that we had not tuned to. They took 1.0 s against 1.3, and 2.2 against 2.8.

Five nights each took 12.8 to 16.0 s, against 12.9 to 15.2 before. The medians were 94 and 93 CPU s, of which the workers' own processes had 10.0 and 11.8. Only a sixth of that night is rechunked.

Copying a merge's equal pieces by one strided assignment was dropped. It took 1,070 pieces of 3.6 kB from 285 to 99 µs, but 107 of 256 bytes from 6 to 15, and a large cluster has the second kind.

`Link.transfer` names only the latest of a worker's own cuts. That does no harm: it is read to end the fetches from a silent or isolated peer, and no worker is told that of itself.
If cutting keeps failing, the other cuts end by themselves.

## What a new link costs

Both ends together take 0.44 ms of processor time without TLS, and **5.8 ms with it**. A later request takes 0.08. So 900 peers cost each worker about 5 s here, which is only part of [the 50 s that were seen](a-thousand-machines.md).

Of that, the TLS handshake is about 2.5 ms for the dialer and 2.1 for the listener. This machine's OpenSSL is configured to prefer P-384, which is slow in OpenSSL 3.0.
With X25519, OpenSSL's own default, it is 0.4 and 0.2. An Ed25519 certificate changed nothing.
We did not name a group in the code. That would override a site's policy with a weaker group, and turn off the post-quantum exchange of later OpenSSLs.
