# One queue for all of CI

**The problem.** CI took 35 to 43 minutes on 32 cores. Three lanes had a third of the cores each, and `make test-bugs` came after them, on half.
Most tests wait more than they compute, so most cores were idle. A failure was seen only when its stage ended, and without its logs.

**The limit.** Everything together uses about 22,000 processor seconds, as measured on a busy machine. That is 11.5 minutes of 32 cores, before installing and collecting.
The two soaks are 4,000 to 5,000 of those seconds. So scheduling can reach 15 minutes, but not 10.

## What was done

| Change | What it gave |
|---|---|
| uv in place of pip | Installing takes 19 to 22 s. pip took over 2 minutes for the first of three extras |
| Compiling `src` once | Where `PYTHONDONTWRITEBYTECODE` is set, importing the client takes 0.44 s, down from 0.78 |
| A process for each job, under a keeper that adopts its orphans | True processor times, and no stray process. It costs about a second a job, so short tests go in batches of 40 s |
| Cores of their own for five jobs | They are set aside at the start, when all are free, so that nothing has to be moved |
| At most six cores for any other job, and no spinning threads | Before, four jobs at once could fill the machine, and nothing started for a minute. The total of processor time did not fall, though 450 tests had been added |
| The soak at the lowest priority | It uses the slack that the others leave. Not measured by itself |
| A network namespace for each job | A precaution against a neighbour taking a port during a restart. That was not seen |

xdist was not used for this: it has a fixed number of workers, and knows nothing of weights, or of stages that are commands.

## The runs

Both were from a fresh clone, while other work took about 14 of the 32 cores. Neither shows what an idle machine takes.

| Run | Time | Failures |
|---|---|---|
| With no record of costs | 21 min | 1 of 5,554: the race below |
| With one | 24.5 min, of which the last 6.5 were one test that hung | 12 of 6,009. None came from a time limit that load had made too short |

## What went wrong

- **Six shared cores nearly failed a test.** The longer soak in `test_simulator.py` was given cores that other programs filled, and took 820 s of its 900.
  It now has its own, and placement also looks at how busy each core is.
- **One file that could not be collected stopped everything.** It is now a failure like any other.
- **Merging the scripts' harnesses broke two scripts,** which called a function that had been renamed. A sample of 20 had passed.
  The five layouts of a cluster remain as subclasses, since their files and memory limits are part of the scripts' workloads.
- **The virtual cluster is one process,** so a worker that reaped orphans could take the status of the scheduler's snapshot. It showed once, on two cores.

## Tests that varied

| Test | Cause |
|---|---|
| `test_a_failure_in_persisted_work_names_its_own_task` | The scheduler's. A reader's failure overtook its source's, so the client raised `GraphLost`. With an error of 100 kB it did so 10 times of 10. It now waits (`sessions/outbox.py`). A chain of 2,000 readers fails in 0.18 s, up from 0.08. Searching all deliveries, which was tried first, took 0.97 s |
| N61's script | [N75](bug-n75-class-looks-random.md), already fixed |
| `test_fault_spell.py` | Probably [H62](bug-h62-kernel-is-compiled-again.md), already fixed. It now has four cores of its own |
| `dashboard/test_causes.py` | [One cause](bug-k-tests-that-assumed-a-quick-machine.md) was already fixed. No other was found: six copies passed on three busy cores. It now has four of its own. A later failure was probably of sampling: the few pings came in the job's own turns, so its waits were put down to overhead. Its measured time now corrects that |

## Sleeps

The tests have 232 sleeps of 2 to 100 s. Most of the long ones outlast a lease or a timer, or watch that nothing happens, and they use no processor.
Five, of 4 to 25 s, became waits for their condition, with the old length as the limit.

## A margin

Complete runs took 15 minutes, give or take. One was sampled from `/proc` every second, by job and by kind of process.
Under 10% of the cores' time was idle, so the gain had to come from using less of it. That run was on a crowded machine, as were the trials below.

| Where 22,500 processor seconds went | Seconds | What was done | Its own gain |
|---|---|---|---|
| Compilers of kernels on local clusters | 2,050 | Each cluster has a new folder, and so compiled the median's kernel ahead. Tests that are not about that now mark it as done | Two tests of writers: 19.6 and 19.7 s, from 29.8 and 22.7 |
| pytest's own processes | 4,470 | The collector waits until the tests are collected, and those objects are frozen | A job's start and end: 0.7 s from 1.0, or 1.6 from 2.5 with xarray |
| Fork servers and executors | 4,150 | The collector waits while libraries are preloaded | 2.2 s from 2.8 (means of four), for 2 MB |
| Mutants | 920 | Their copies keep the package's bytecode | Four of the cores' bugs: 5.6 s from 8.2 |
| The two soaks | 3,700 | Nothing. The profile is flat, and the collector is 3% | |

The tests' helpers are now compiled once, as `src` was. That was not measured by itself.

- **`gc.disable()` was the wrong way to wait.** Dask notes whether the collector is on as it is imported, and puts that back after every slice. So it stayed off for good, which twenty tests noticed. A threshold of zero does no such harm.
- **Leaving out pytest's unused plugins** gained nothing measurable.
- **The longer soak's 20 million transitions are the first two thirds of the soak stage's,** seed for seed. One run for both would save 1,300 s. Both were kept, since every test keeps its workload.
- **Commands could run while the tests are collected,** for about 13 s. The cores to set aside are not known by then, so it was left.
- **`nice` does not hold the soak back where the kernel groups by session.** It gets one job's share, which was 2.5 cores, and ends about half a minute before the rest.

| Test that failed | Cause |
|---|---|
| `test_the_limit_covers…`, when starved | The measurement. A sample visits one process after another, and adds up segments that never existed together. Starved, it read up to 255 MB. With the worker frozen for each sample, eight runs never showed over 173. It has cores of its own now |
| `test_storage_that_hangs…` | Once because a client's leaving had come to be synced for detached jobs too, which outdated the test's copy. Once because that copy raced with the removal of old logs |
| `test_detached_sources.py` and `test_state_mirror.py`, in the audit | A scheduler that was killed just after a client closed kept its graphs (09de5900) |
| I4's scripts and `test_admitted_gaps.py` | Killed workers' caches piled up in `/tmp`, until the policy was too long for a command line (09de5900) |
| A seeded driver test, with a task destroyed while pending | The collector unwound a dead virtual process's tasks (d0b24453) |
| `test_damaged_control_streams…[writing-shortened]` | A cut handshake was tried again too late (855c8d2f) |

## Two failures after a run that had passed

**`test_no_library_can_be_planted_above_python` depended on where the clone was.** Its worker could read only the usual folders for data, and a task had to import the test's module.
Every earlier clone had been in one of those. Three guesses came first, and the kept output of the run refuted them all:

| Guess | Trial |
|---|---|
| The policy was too long for a packet | With 6,000 folders in `/tmp` it did hang before 4442230f, and not after. There were only 500 |
| Folders vanished while an executor mounted them | That does end a starting executor, but another is started, and the test passes |
| Too few descriptors | With 1,200 folders in a sealed one and a hard limit of 1,024, no executor starts. The limit was 20,000 |

**`test_shares_and_caps_hold_while_workers_fail` had found a bug.** Five instant tasks took 33 s. They were queued behind long runs, and taken back after 10 s.
The first to be assigned ended their user's wait, so the others were queued there again, and one moved every 11 s.

| Rule | Simulated runs over 30 s | Real runs that failed |
|---|---|---|
| As it was | 22 of 100, up to 48 s | 2 of 12 |
| No queueing on a stalled worker for 30 s after a wait (not kept) | 0 of 100, up to 17 s | 0 of 12 |
| None while runs are long, which [H41](bug-h41-many-jobs-swing-the-shares.md) brought meanwhile | 0 of 60, up to 20 s | 0 of 12 |

## What root, and a short search, had hidden

| Run | What it found |
|---|---|
| `make test` without root, on two cores and Debian's Python (35 min) | A staging folder that its owner could not enter, under a default access list. And a test used an argument that Python 3.11.2 lacks |
| CI, with one mutant's recorded seeds stale (22 min) | The search met seed 5195, which failed with no bug planted. Only the reader who gave a holder its last strike counted as having complained |
| The same run, beside 18 cores of other work | H12's script took 68 s of its 65. On six cores without that work it took 27 and 29 s, and 36 s at 855c8d2f |

`sixty-anomalies-32MB` is seeded, but any change of policy draws it again. Six seeds took 13.0 to 15.1 s with H41's handicaps, and 12.9 to 14.8 s without, against a limit of 14.5 s.

## Looking for the next test that varies

A run failed on [a folder that vanished](confine-by-what-is-allowed.md) after two had passed. These trials looked for more. The machine had other work.

| Trial | Result |
|---|---|
| `make test` from a fresh clone outside the usual folders, on two cores, without root | 4,629 passed and none failed, in 31 min |
| The slow tests and bugs, less the simulator's and drivers', on four cores, noting each comparison's values | 1,299 passed. Three failed because the noting called `locals()`, which kept a deleted collection alive |
| The quick tests that use real processes, 16 at once on six cores | 2,568 passed and none failed |
| The test files that are new since e273d4d, with two or three to a core | 568 passed and none failed |
| 62 seeded driver tests, in two processes | The same steps at the same times |
| The fuzzer's programs, under two hash seeds | The same |
| 2,522 confinements while subfolders came and went | None failed |

**Chaos shared the disk.** A run of CI's chaos command beside other work failed, because all slots idled for 2.23 s of the 2 allowed. The scheduler's orders were waiting for syncs.
A probe beside similar work then saw 200 bytes take over 1 s to sync 15 times in five minutes, and up to 2.04 s. It has not failed so in CI, whose own syncs were not timed.

| Option | Why, or why not |
|---|---|
| Keep its folder in memory, or excuse slow syncs | Either makes the test easier |
| Start it shortly before the rest end | Its six cores would be set aside, idle, until then |
| Run it last and alone | It would add about 160 s to CI: its own 205, less 42 that the others gain |
| Run it last, beside jobs that write next to nothing (chosen) | No check changes, and the soaks and other pure tests use the remaining cores |

## Machines of other sizes

On six cores, CI said "0 jobs run and 893 wait" for ever. Playing the real jobs against the queue, each for its recorded time, showed two more faults. A test now does that for 1 to 64 cores and three sizes of memory.

| Fault | Rule now | Played before; after |
|---|---|---|
| Up to twelve cores were all set aside, for jobs that waited for `packages` | If nothing runs, the first ready job starts | No end; 71 min on six cores |
| On 16 cores and 24 GB, twelve idled to the end for a job that never fitted | Nothing passes a job that lacks only memory | 88; 41 min. On 32 cores with as little memory it costs time: 30; 33 min |
| On 13 cores, the longest jobs were tied to the one that was shared | They wait until four are shared | Not measured, since played jobs do not slow each other |

On 32 cores with 48 or 96 GB, every job starts at the same time and on the same cores as before.

## The critical path

At 01b5e899, installing took 18 s, collecting 16, the first round 598, and the second 214.
The first is bound by the processors: about 17,500 of their seconds, which is 90% of the machine. The second is as long as chaos, which waits by the clock. The rest of it ends 50 s sooner.

| Option | Gain, by arithmetic | Why it was left |
|---|---|---|
| Move the drivers' and scheduler's tests to the second round | 30 s | They sync files. And they would run beside chaos's last phase, in which no slot may idle |
| Fill the first round further | Under 55 s | Its tests have time limits, and that tenth is their slack |
| Start chaos before the first round ends | Little, since the processors are full | It shared the disk so, and failed |

So the order stays.
Recording 40 batches that had new tests replaced guesses that were mostly too high. That leaves 937 jobs in place of 966.
