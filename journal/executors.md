# User code runs in a child process, and hands results over through shared memory

Figures are from `python -m benchmarks.parts.worker_costs`, on a 32-core virtual machine that was
running other work (load 8 to 24). Each is a median of five; a range spans separate invocations.

## Executors against threads

A thread in the worker passes live objects and copies nothing. But a task that holds the GIL then
stops heartbeats and serving, a segfault takes every stored value with it, a run cannot be
cancelled, and a task that mutates its input harms other readers. The promises rule all that out,
so the question was only what they cost.

The thread in this comparison was a stand-in in the benchmark, not a second worker: it ran the same
recipes in the same batches and fingerprinted each result, with no store, no copies and no
protection. It is a floor for any threaded design. It is in 86ac25e, and has since been removed.

| A chain of tasks, time for each | Executor | Thread |
|---|---|---|
| Tiny, batches of 1 | 119-138 µs | 89-105 µs |
| Tiny, batches of 16 | 11.5-12.3 µs | 7.4-7.6 µs |
| Tiny, batches of 256 | 4.1-4.9 µs | 1.9-2.1 µs |
| 1 MB, `x + 1` | 0.51-0.57 ms | 0.21-0.24 ms |
| 1 MB, five array operations | 0.85-0.91 ms | 0.59-0.64 ms |
| 100 MB, `x + 1` | 55-60 ms | 22-24 ms |
| 100 MB, five array operations | 113-148 ms | 77-86 ms, and once 197 |

Isolation costs about 2.5 µs a task and 0.3 ms for each megabyte of result. That more than doubles
a task that makes one pass over its chunk, and matters little to one that reads or compresses a
file. Dask fuses most chains of cheap operations before we see them. To do better, an array would
have to be born in shared memory, through a numpy allocator; that has not been tried.

In batches of 256 the executor uses 3.4-3.8 µs of CPU a task, and the slot's driver 0.9-1.2 µs. A
batch has a fixed cost of about 45 µs in the executor and 75 µs in the driver (the benchmark's own
bookkeeping included), so batches of 16 cost about 6 µs a task on each side.

On a whole cluster (a stencil of 200,000 tiny tasks, 8 workers) an executor used 6.7 µs a task and
its worker process 17.5 µs, for core, log, sockets and driver together. The largest Python entries
in that profile were the core's. A slot has one batch out at a time, so the two overlap little.

## Revoking the rest of a batch

When one run is slow, the worker takes back the runs after it, and a run that is reported as
skipped must never start. The first idea was two shared words: the executor writes "starting i" and
reads the limit, while the worker writes the limit and reads "starting". That is Dekker's
algorithm. It needs a fence between each write and read, even on x86, and Python has none.

A process-shared POSIX semaphore does it instead. It holds one ticket for each run, and both sides
take tickets with `sem_trywait`, an atomic instruction and not a system call. A second semaphore
publishes finished results, and the difference between the two names the run to blame for a crash.
A test revokes 300 batches at staggered moments and compares what ran with what was reported.

## Starting and ending

Executors are started with `exec`, not forked from the worker. A fork would inherit the worker's
hash seed, its threads' locks, its heap of values and the cluster's keys. The guess was that this
would be too slow at scale, and it is not: 800 workers, forked from one parent, had joined after
4.3-4.8 s, and had each run a one-second task by 6.2-6.7 s. A worker then takes 8 MB and an
executor 11 MB (proportional set size).

`PR_SET_PDEATHSIG` would kill an executor with its worker, but not what its tasks have started.
So the executor holds a pipe from the worker, set up with `F_SETOWN` and `F_SETSIG` to send
SIGKILL to its whole process group when the pipe closes. A descendant that leaves the group with
`setsid` escapes, and descendants' memory is not counted against the worker's limit.

The first version had a hole, which its test showed on a busy machine. When the worker dies, a
stopped executor's group is orphaned and is sent SIGHUP. If that ended the executor first, its end
of the pipe closed, no SIGKILL followed, and a descendant lived on: 5 times in 150. Executors now
outlive SIGHUP, and kill their own group if they see the worker go. That gave 0 in 150.

Sampling memory five times a second kept 800 idle workers at 1.1 cores in all. An idle worker now
samples once a second, and they use 0.5.

## Which module a task imports

Reading the code suggested one way to run other code than the client's without a word, and tests
showed three. An installed module that an executor had imported beat one in the client's folder. A
folder at the end of the client's `sys.path` was searched first. And an edit between two consecutive
graphs was missed, because a file's version was noted when the second began, not when it was
imported; the old test passed only because other graphs came between. The client now sends its
search order, and a finder that finds nothing notes each version just before the import.

An audit found two more. A new file was ignored if it hid a module that had been imported already, so
names are now looked up again when a folder changes. And Python's cached bytecode, which is checked
by size and whole seconds, hid a quick edit of the same length. The tests had run with that cache off.
Bytecode that is older than its source is now removed before the import.
