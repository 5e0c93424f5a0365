# Why chaos missed its bound

**The problem.** Promise 4 gives a graph 60 s after the last fault. A job of two graphs of 100,000 trivial tasks took 60 to 106 s in chaos, now and then with 0.3.0 and in every run after [the three designs](three-designs-through-ci.md). [Earlier fixes](keeping-slots.md) had all been to the scheduler's fair order.

## How it was found

The scheduler's log showed each large graph's clock at the floor of its user's queue, all the time. So the scheduler already put those graphs first, and no weight could help them.

The workers' logs had not been replayed before. For 60 s of the failed run:

| A large graph | |
|---|---|
| Seconds for which it had runs on a worker; for which some were ready and waited for a slot | 157; 154 |
| Tasks in a batch | 7 |
| Slot seconds that it held; that its tasks took | 73; 37 |

So the graph waited in the workers. And a task that unites two small sets took 0.47 ms, which nobody had questioned. Dumps of executors' stacks had 23 of 55 samples within batches in `shipped.take_changes`.

## Two causes

1. **A worker's lanes shared turns, and not time.** A batch of quick tasks lasts 3 ms, and the next lane's task 20 to 100. Now a lane that has waited behind a run has a turn as much longer as that run, up to 40 ms (`running._lengthen_turns`). Nobody waits longer than for one more such run, and beside only quick tasks nothing changes.
2. **An executor that runs as root looked at every shipped folder after every task,** since permissions do not bind it. That was 30 calls of `lstat` in chaos, and 170 of a task's 280 µs. 0.3.0 did the same. Now it looks only if its recorder has been woken since, or it has a file or program open. With no recorder it looks as before.

## What each gained

Chaos's loaded phase was run without faults on six cores, while tests kept the machine's other 26 busy. The figures are seconds for that job, and vary with those tests.

| Neither | Turns alone | Both |
|---|---|---|
| 106, in chaos itself | 109, 66, 59 | 22 |

With both, chaos's worst recovery on that busy machine was 30 s.

In the simulator, a chain with 1.2 s of work shares one slot with tasks of 10, 20 or 35 ms. A fair share gives 2.4 s. It took 4.2, 3.8 and 18.8 s, and with the turns alone takes 2.5, 2.5 and 2.7.

## Wrong guesses

- That a waiting reader should lend its weight to its source. The source was already first.
- That the unbilled third of the slots' time was the cause. It is the hand-over of short batches on full processors, and longer turns alone did not mend the job.
- That every lane without large values could have a longer turn. A new graph's first batch then took more of its untimed tasks, and sixty simulated anomalies missed their bound by 1%. Only a lane whose last batch was of quick tasks has one now.

## A third cause, which depended on where the repository lay

Chaos then passed every run here, and failed in CI: two graphs of 100,000 trivial tasks were not half done after 106 s. The workers' logs had every task at 3 to 30 ms, also when its slot's last batch was of the same graph. So it was not the cost of switching, which was our first guess.

CI's checkout was outside the workers' folders for data, as an analyst's laptop is. Confined tasks could not read chaos's modules there, and used the shipped copies. The recorder then judges every look at a path, and that included the second fix's own looks. They woke it, so they were needed again after the next task, for ever. The executor also asked the recorder after each task whether anything had been missed.

Now only a run's own call that may change a path leads to those looks, and the recorder says in shared memory when it has a refusal. From such a folder, on an idle cluster of six workers, that job took over 60 s before and 3.0 s after. It takes 3.6 s from a folder for data. Chaos, run from there, passed with a worst recovery of 25 s.

The lesson is to run chaos from a copy of `chaos/` that workers cannot read, too.

We then looked for other such cliffs, with tiny tasks of one kind on two confined workers that ran as root. These are seconds, from one run each on a busy machine. 0.3.0 ran from the unreadable folder.

| Tasks | 0.3.0 | Module readable | Module shipped | Shipped, while reads still led to the looks |
|---|---|---|---|---|
| 20,000 do nothing | 0.8 | 0.4 | 0.4 | 0.4 |
| 5,000 read a small file | 0.5 | 0.5 | 2.1 | 5.2 |
| 1,000 open a netCDF file | 1.1 | 2.0 | 1.9 | 2.3 |
| 2,000 write a small file | 6.3 | 9.0 | 8.7 | 8.9 |
| 1,000 use a temporary file | 0.3 | 5.3 | 5.4 | 5.3 |
| 300 run a program | 0.4 | 0.8 | 0.8 | 0.8 |
| 1,000 tiny Zarr chunks are read, by an own function | 2.9 | 3.8 | 5.2 | 5.8 |
| ... and written | 3.8 | 6.4 | 10.2 | 9.9 |

So the recorder costs tiny tasks that use files from 1.3 to 4 times, and those with a temporary file 17 times, or 10 ms each. Those costs remain.

## What is left

- A graph of chains stays on the one or two workers where its chains began, since a theft weighs only the ready tasks and not what follows them.
- Chaos starts about eight executors a second, and we did not find out why.
