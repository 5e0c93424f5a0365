# What real machines showed

The runs are in `benchmarks/results/machines.json` and `docs/machines.md`. Each was made once. Two
requests for machines were refused, which cost 25 minutes: several runs then had to share machines,
and the faults of the largest run were rehearsed only as a partition, on 100 machines.

## What was changed

**Slow tasks cost the scheduler more than fast ones.** With 20 ms tasks every report arrives alone
and gets a step of its own: 100 workers on one shared machine used half a core for 4,800 tasks a
second. A large cluster with work queued now lets reports gather for up to 10 ms (0b82884), and
orders about small values wait for the next assignment (76e9c03). The machine used to compare before
and after was so overloaded that the trials showed nothing, so the gain is unmeasured. Afterwards, 800
real workers gave about 155 reports a step, and writing to sockets was 11% of the scheduler's
profile. It had been 44% with only the first change, though on that other machine.

**An encrypted connection took 6 ms of processor time to open**, on a shared machine, and takes 63 kB
to keep. A stencil's workers keep meeting new peers, so the pool grew from 256 to 1,024 (7a85403).

**The chaos run replaced its clients' `PYTHONPATH`**, so the first run had no load at all.

## What now limits the design

- **The scheduler's core, at about 75 us for a task that reports alone.** That is 13,500 stencil
  tasks a second, against 74,000 for instant tasks that report in batches. The profile is flat: 45%
  core and log, 21% sending, the rest receiving and the event loop. I had expected gathering to
  settle this. The next step is for workers with a queue to report several tasks at once.
- **The lease.** After a silent loss a stencil runs almost nothing for 15 s.
- **Recomputation after a wave.** Losing a quarter of the machines silently reran 124,002 of 600,000
  tasks, and the last 20 s ran at 100 to 3,500 tasks a second. My guess, not tested, is that values
  left to lapse are remade last, as one deep chain, and should be remade early.
- **Placement knows hosts but not sites.** Across 80 ms, graphs with 2 to 8 s of compute took up to
  67 s among faults and other graphs. I did not separate the causes.
- **A full disk on the scheduler failed graphs** whose recipes it could not spool, until 736cd1f.
  The chaos checker has no excuse for that, or for gaps in logs, and was left as it is.
- **Sixty clients' graphs together** ran at 26,000 to 58,000 tasks a second, slower than one tree.

## On 1,000 machines

No graph finished. About a fifth of the machines soon had failing links to their peers. The relay
kept the 2-million-task stencil moving, with no death and no rerun, but at 2,200 tasks a second of a
possible 10,000. A fetch waits 3 s before it turns to the relay, each worker learns that of each
peer separately, and a stencil passes every such delay on. Placement takes no account of who can
reach whom. That was my reading of the counters, and [smaller runs](bad-links.md) bore it out.

## On 291 machines

**The scheduler took 250 us a task, at only 2,860 tasks a second**: 70% of a core, against 75 us a
task when 800 workers kept it full. The profile is flat again: 40% core and log, 19% sending, 9%
receiving, and 20% in the event loop itself. Half of the tasks were also copied as checkpoints, since
a cluster of few slots is supposed to have the time for that. Here it had not, but the copies are
probably why losing a fifth of the machines reran only 397 tasks.

**The storm's driver could not have finished on many machines.** Its readers waited behind a task
that watched for a file on the holder's machine, and that task is rerun elsewhere once the holder
dies. It now waits for the file to go.
