# Where a night's processor time goes

## The problem

The aim is a night of twice its arithmetic. Figures are for the sixty jobs of `fleet-shared-night`, 10 GB in all, on one confined worker of 4 slots and 4 cores.
They come from `perf` and from a sampling timer inside executors. Other work loaded the machine, at 20 to 100, and identical runs took 30 to 39 CPU s.

| CPU s, before | |
|---|---|
| Inside tasks: NumPy, numba and their copies, with 2 to 4 s of zeroing the heap | 12.5 |
| Storing 14.5 GB: new huge pages 2.9, the copy 1.2, mapping and freeing 1.3 or more | 5.5 to 7 |
| Starting 140 to 200 executors, at about 60 ms each | 8 to 11 |
| The worker: Python 1.8, `smaps` 0.5, its own bundles 0.4, listing `/proc` 0.2, other calls | 3.5 to 4.5 |
| Fingerprints; spills | 0.35; 0 |

The rows overlap a little. The serial floor was 30 s under the same load, since it pays for new pages too. So the night was 1.0 to 1.4 times that floor, but about 2.5 times its tasks' own time.

**A new page's price varies fourfold:** 0.16 s a GB while the machine was churning memory, and 0.55 to 0.7 when it was quiet. We suspect that a virtual machine's host takes free pages back.
No request for huge pages failed, but small ones waited about 1.3 ms each on top of their processor time.

## Starts

The same sixty jobs with tiny maps, which is all overhead. CPU s, three runs each, from the cores' own counters less the clients and the scheduler.
A worker's figures for its children miss the intermediate process, which nobody waits for.

| Each adds to the one before | CPU s | Page faults, thousands |
|---|---|---|
| Before | 11.5, 10.6, 11.6 | 640 to 710 |
| The intermediate process borrows the fork server's memory | 8.0, 9.4, 8.9 | 690 to 750 |
| Inherited modules are not touched, and our own late imports are preloaded | 7.9, 7.6, 6.4 | 510 to 530 |

A fork and an exit take 10 ms with the libraries in, and each start had two. `CLONE_PARENT` would skip the C libraries' fork handlers, and `clone(CLONE_VM | CLONE_VFORK)` followed by a real `fork` does not.

A set of `sys.modules` changes each name's count of references, and so copies about a thousand pages. Sparing one such place [gained nothing](the-machine-is-the-worker.md), because another did the same. Now none does.

What is left of a start is about 45 ms: one fork, confinement, first touches of Dask's and xarray's objects, and 20 ms to load numbagg's kernels where they are used.
A worker starts as many executors for a client as that client ever has slots at once, so fewer starts is a matter of placement.

## New pages

GB that were got from the kernel, one run each.

| | Before | After | |
|---|---|---|---|
| An executor with an open graph keeps its heap for 5 s while memory is plentiful | 7.5 | 4.4 | Kept. 4.4 is the sum of the executors' peaks |
| ... only while idle executors take a third of what they may | 7.5 | 6.9 | Too timid |
| A batch is lent spares of each size, and no more than it has results | 4.6 | 4.1 | Kept. Segments under 10 MB |
| Spares are kept for 3 s | 4.1 | 3.5 | Dropped |
| Large segments are recycled too | 6.3 | 5.0 | Dropped: [it raises small workers' peaks](huge-pages.md) |

The last two are in the commit "Experiment: keep freed pages for longer". The rest is chunks that wait for a second pass, and 3.5 GB of partial means that units did not take in.
The whole night took 38.8 CPU s before and 32.7 after, in single runs, which is within the spread. It is still over twice its tasks' own time.

A `tmpfs` with huge pages would need no `MADV_COLLAPSE`, but its files cannot be sealed, so a task could kill its worker by shortening one. It was not tried.

An idle worker had 0.07 GB a slot, 10 s after the night's clients had left.

## A larger night

`--workers 2 --slots 4 --total 25GB` took 11.9 s on eight cores, under a load of about 25. In a like run under `perf`, those were idle for 7% of the time.

| CPU s, of 86.5 | |
|---|---|
| Inside tasks, with about 6 for the heap's new pages and 1 for loading kernels | 42.2 |
| New pages for the 32 GB that were stored | 15.3 |
| Copying into them; decoding, encoding and fingerprints | 2.9; 3.1 |
| The rest in executors, with 0.9 for the sampler | 4.7 |
| Not sampled: fork servers, exits and the compilers of kernels | 6.4 |
| The workers' own processes. The largest item, `smaps`, is 0.7 | 8.8 |
| The scheduler | 3.1 |

**A new page's price depends on how long it has been free.** Getting 2 GB of huge pages cost 1.4 s a GB, then 0.24 and 0.065 when it was repeated at once, and 0.86 after a pause of 6 s.
The heap is the same: 0.88, and then 0.04. This virtual machine has a balloon driver, and reports free pages to its host. So we conclude that a night pays for the *growth* of its memory,
and hardly for its turnover, which would explain why recycling gained so little. Half of what was stored is whole chunks that wait for a second pass or a neighbour, and splits.

Two ways round that were not built. Holding a night's peak of pages between nights would undo the idle worker's target. Making chunks again pays only because these are free to make.
Beyond the one copy, we found no needless cost of much over 1%. What was built instead is [fewer tasks for the scheduler](branches.md).
