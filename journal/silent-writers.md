# Silent writers, and the holes in S3's fence

## The problem

[K5](bug-k5-late-writes-without-a-fence.md) and [T25](bug-t25-paused-client-blocks.md) left six tests that were expected to fail: a frozen worker or a paused client
finished a request over a newer write. A script with a mock that delays requests found three more holes on S3. s3fs puts no condition on the request that completes a
multipart upload. Any error dropped the condition, throttling too. And a chunk that a newer graph left as fill was absent, so a late "create if absent" made it.

## The rule

The scheduler keeps a *doubt* about a turn that failed, or whose writer died or fell silent. `core/turns.py` and `core/doubts.py` decide, with no I/O.
A later turn at the same targets is refused if it can do nothing to stop a silent writer. Otherwise it is *wary*, and spoils every condition that an earlier request can have.

A doubt is as narrow as we could make it. It names only workers that had runs of that graph, and for a write that runs at most once only those that had been told to start it.
A client says when it begins requests of its own, and when it has finished them, so a laptop that sleeps through its graph locks nothing. Zarr's doubts are boxes of chunks, so the next day's append goes ahead.

## Options

| Option | Outcome |
|---|---|
| Refuse every later writer of a target with no fence | The spike. It refused three S3 cases that were safe |
| Refuse after every failed or cancelled write | That is every ordinary rerun |
| Always store fill chunks, and always upload in parts | Three requests for one, no sparse arrays, and no MD5 sums, for every write |
| Tell the scheduler each request's condition | A round trip and a sync for each chunk. Not built |
| Keep an object's former ETags in its metadata | A deletion loses them. Not built |
| Have a woken writer remove what it has just made | It cannot tell whether its request arrived before the pause, and a later append relies on it. Not built |
| **Store fill and upload in parts only under a doubt** | Chosen |

Wrong guesses on the way:

- A one-part upload's ETag is a digest of its content too, so it could be named by the next late request. Now whoever finds one first writes the object plainly, as it is. A client's bulk deletion cannot afford that, and counts as unstoppable instead.
- We took the graph's loads for the list of busy workers. The core clears them when it drops a graph, and takes runs from a silent worker long before its lease ends. So each worker that is told to drop a run is a suspect until it next speaks.
- A client that could not reach the scheduler went on writing, unless it had been paused. But it may be cut off, with its turn given to another. Where there is no fence it now waits.

## Right programs that are refused

All need a writer that fell silent and has not been seen to end. A preempted machine that closes no connections is one, until it is released.

- On storage with no conditions, the worker may have been running a task of that graph that wrote nothing. obstore counts as such storage: see [buckets](buckets.md).
- On S3, an overwrite that drops a variable or a partition, names its files with `name_function` or `partition_on`, or leaves only a Zarr skeleton.
- A table on MySQL, though the frozen writer may hold its lock. A write in place, though the frozen one may not have reached that file.

## What cannot be closed

**A request that the network holds after its sender has ended or given up on it.** Storage with no conditions obeys it whenever it comes, and nobody can learn that it exists. A serial program has the same risk after
any timeout or Ctrl-C. To exclude it we would have to refuse every rerun for ever. We wait for a lease. On S3 a wary write of the object stops it, but nothing can stop "create if absent" for an object that is meant to be absent.
The 20 minutes rest on S3's refusing a signature that is 15 minutes old, which we did not try, having only a mock.

**Another cluster, or a scheduler without its state.** A doubt could be kept only in the target, and a table or a bucket that others read has no place for one.

One hole was at first left by choice, on S3. If two writers are frozen at one object of up to 6 MiB, one in its plain rewrite and one in its change, and a later write restores the old content, and they wake in that order, the change arrives.
So a write to S3 is now refused, before its first change, while two of its target's writers are silent. That is so after the loss of a machine with two workers that were writing it, until they are released.

## What it costs

With no fault, a client's call to remote storage has one more round trip and sync, and a graph has none. A worker that is told to drop a run of such a graph holds its turn for a second or two more.
A wary write takes three requests for one: against the mock on loopback, on a busy machine, 8 kB took 20 ms and not 10 (medians of 15), and 32 MiB 369 ms and not 195 (of 3).
The next change to such a small object first reads and writes it once. A run that is killed in a multipart upload leaves parts that are billed until a lifecycle rule removes them.
