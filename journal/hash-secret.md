# Giving tasks the script's hash secret

**This is not finished: chaos fails with it.** See [what is left](#what-is-left-before-it-can-be-merged).

## The problem

A set of text is ordered by 24 bytes that Python draws as it starts. Executors have zeros, so a list that a script or a module has made from a set did not match an equal set in a task ([V106](bug-v106-copy-of-a-modules-set-has-another-order.md)). Lending the order reached only sets that the analyst's own code makes, and only where a list of the very members showed it.

## The design

- **The client reads its own source, only to acquit** (`client/shown_orders.py`). It follows each set through variables, attributes and operators, by name and across files. If every use is blind to order, the script keeps the usual executors. Any other use, or source that is missing or edited, is a doubt.
- **A doubted script's graphs carry its secret.** Each worker starts a fork server for it. A tracer follows that new Python until it draws 24 bytes, and overwrites them. For an own environment or several cores, the executor's recorder does the same. Each executor checks that it has them, and otherwise its task raises.
- **Graphs of known code do without,** unless they hold a set. So a doubted script's plain xarray graphs keep the shared libraries.
- The secret goes over the executor's own socket, after it is confined. The usual fork server, whose memory other users' executors inherit, never has it.

## Options

| Option | Result |
|---|---|
| The secret for every script | `lab-night --total 1GB --users 8 --workers 1 --slots 4 --seed 1 --cold` on four cores took 20.7 s for 8.7, and its executors 52 processor seconds for 16. Small graphs waited up to 10.1 s for 2.4. One run each, with equal digests. That was with a fresh Python for each executor, and it has not been measured with the servers |
| Judge only the code that an import runs | Misses `labels = helper.columns()` in the script, and the script's own sets. Not built |
| Judge only the functions that something names | Misses computed names and spawned processes' targets. Not built |
| Judge all own source | Chosen |
| Also doubt a list whose order looks like a set's | Built as a spike: see below |
| Answer only `getrandom`, as the first spike did | A Python that was built for old systems reads `/dev/urandom` instead. Both are followed now. The first draft of that wrote into a call that had failed |
| A fresh Python for each executor | Built first. Each slot, death and eviction pays the imports again |
| A fork server for each secret on each worker | Chosen. One user on 8 slots, with xarray and a function of their own, two alternated runs: the first `compute` took 2.42 and 2.28 s for 2.15 and 1.98, later ones 0.24 s in both, and all processes had 766 MB for 674 |
| Judge little-known installed libraries too | An independent tester's idea, which would close the likeliest remainder. Not built |

## How many are doubted

Each file was judged alone, so a script with several modules is doubted more often than this shows. No corpus of analysts' scripts was at hand, and the libraries stand for large code of a lab's own.

| Code | Files | Doubted |
|---|---|---|
| The examples, and the manual's blocks of Python | 37 | 0 |
| Testers' scripts that act as users | 83 | 3 |
| The benchmarks, with their harness | 109 | 10 |
| Chaos | 32 | 9 |
| xclim, flox and numbagg, without tests | 123 | 18 |
| xarray, without tests | 123 | 45 |

These counts are from before a call for each member became a doubt. None of `lab-night`'s analysts was doubted. Other benchmarks' clients import the harness, whose sets of pids and flags would have been. Eight of those ten files now use lists or `sorted`. Most such doubts are needless, since source does not show that a set holds only numbers.

Judging 15 modules took 40 to 50 ms of processor at a script's first graph, and 0.4 ms at later ones. A small graph of known code is not judged.

## What is left before it can be merged

Chaos's own package shows sets' orders, so all its clients are doubted. Every answer was right in three runs with seed 1, but each broke promise 4. The machine was shared, and none had a control without the secret.

| Design | Run | What broke |
|---|---|---|
| Fresh Pythons, with the judging on only for one script client | Four cores, 4 workers, 20 faults | 4b: a `map` of 3,000 calls took 89 s. [One took 67 s](own-environments.md) on four cores before |
| Servers | CI's command, on six cores | 4a: a worker had no task for 58 s. The worst recovery was 58.5 s |
| The same, with servers counted against idle executors' room, and not kept by idle slots | The same | 4b: a persisted graph took 69 s. Not analysed |

In the second, a worker of 1 GB had 490 to 700 MB of overhead, with a server for each client. Above 60% it spills all the time. Its disk fell 2.4 s behind, and the scheduler isolated it as slow.

1. Run chaos beside a control on a quiet machine, and find where the 69 s went. After each death of a worker, every client starts two Pythons there before its first task, and fewer idle executors are now kept.
2. Doubt fewer graphs: only those whose own reachable code, or an unknown library, may make a set. Or start a server from one Python, and not two.
3. Test the eviction of servers, which only chaos has exercised. Run on Python 3.11, a conda Python, an own environment and ARM64.
4. Measure the night of sixty users, with none, some and all of them doubted.

## What remains

**An order that only a library sees.** If `library.unique(names)` is `list(set(names))`, and both the script and a task call it, own source has no set. Nor does it when it loops over what a library returns.

- Nothing can be observed. The set is made and dropped in C, perhaps before Tidegraph is imported, and xarray does the same many times in every right program.
- The values tell only by chance. The spike doubted a list if building a set from it gave its order again, or if most of its hashes rose by their slots. Of 1,000 random lists of each length:

  | Members | 2 | 3 | 4 | 6 | 8 | 12 | 20 |
  |---|---|---|---|---|---|---|---|
  | From a set, and caught | 95% | 84% | 66% | 78% | 67% | 99.7% | 100% |
  | From no set, and doubted | 50% | 16% | 3% | 0.2% | 0 | 0.6% | 0.1% |

  It would narrow the bug for long lists that are globals. It would leave short ones, locals and worked-out values, and make a script's speed depend on its draw, so it is not used.
- Giving every script the secret closes it, at the cost above.

Two narrower gaps have the same remedy. A graph that ran before the doubted code was imported or typed had the usual executors. And an edit of a module's top, made before the first graph, is missed if it moves no function and the import's `.pyc` file is absent or has been replaced.

**The lending stays,** for members that hash by address, which no secret helps. It no longer applies to text, so few modules are compiled again, and N117 is narrower. A function that it cannot compile again, since its file was edited, now raises.

**Where tracing is refused,** a doubted script's tasks raise, and name `PYTHONHASHSEED=0`. A preloaded C library would not need tracing, but we ship no compiled code.
