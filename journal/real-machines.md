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

**A full disk on the scheduler failed graphs** whose recipes it could not spool, and left gaps in
logs. The chaos checker has no excuse for either, and was left as it is. The run failed twice; after
736cd1f the same run passed.

## On 1,000 machines

No graph finished. About a fifth of the machines soon had failing links to their peers. The relay
kept the 2-million-task stencil moving, with no death and no rerun, but at 2,200 tasks a second of a
possible 10,000. A fetch waits 3 s before it turns to the relay, each worker learns that of each
peer separately, and a stencil passes every such delay on. Placement takes no account of who can
reach whom. That was my reading of the counters, and [smaller runs](bad-links.md) bore it out.

## On 291 machines, before bands

**The scheduler took 250 us a task, at only 2,860 tasks a second**: 70% of a core, against 75 us a
task when 800 workers kept it full. The profile is flat again: 40% core and log, 19% sending, 9%
receiving, and 20% in the event loop itself. Half of the tasks were also copied as checkpoints, since
a cluster of few slots is supposed to have the time for that. Here it had not, but the copies are
probably why losing a fifth of the machines reran only 397 tasks.

**The storm's driver could not have finished on many machines.** Its readers waited behind a task
that watched for a file on the holder's machine, and that task is rerun elsewhere once the holder
dies. It now waits for the file to go.

## The last full set of runs

These are of 3a4ac5b and b08134e, one at a time. All eleven were right.

**Bands cut the peers, but not the scheduler's work.** On 291 machines a worker fetched from a median
of 15 peers, and the relay was asked 206 times in 299,280 tasks. That network had no faulty links, so
the run does not show how bands fare on a bad one. The scheduler used 79% of a core, or 280 us a task,
and 51% of tasks were still copied as checkpoints. Losing a fifth of the machines reran 2,918 tasks
against 397 before; perhaps a band's values are lost together, but one run each cannot say.

**A silent wave costs less.** Losing a quarter of 800 workers had rerun 124,002 of 600,000 tasks and
ended in 20 s at 100 to 3,500 tasks a second. It now reran 37,331, with no such tail.

**After other changes of membership, the rate halved.** When 80 frozen workers rejoined, it fell from
9,800 tasks a second to between 4,600 and 5,800, and stayed there. About 30 s after a drain of 200
workers it fell from 10,500 to 5,400. The scheduler's core stayed full throughout, and the relay was
asked 97,558 and 16,010 times, against 1,305 in the 2 million tasks without faults. My guess, not
tested, is that workers without a band live by stealing and so meet new peers, whose handshakes on
a core shared by eight workers are slow enough to bring in the relay, at the scheduler's expense.
That explains the rejoining better than the drain. Neither the silent wave nor 291 machines showed it.

## After bands were made to end

6e3db4d ends a graph's bands when a worker comes or goes. Someone who had not written it repeated the
three mass losses on 800 workers: on 6e3db4d, on 3a4ac5b, and on 6e3db4d again, all on the same machines.
Each series had a new scheduler and began with the silent loss, with no connections open yet; the earlier
runs had followed 8 million tasks. The nine runs are [tabulated](runs-on-many-machines.md), and all were right.

**The first two series could not be compared.** By accident the first's workers were started together with
their scheduler, and joined in a shuffled order, so the 200 that were cut off lay in 153 places among the
bands. The second's joined roughly machine by machine, and the 200 were one block. The first graph stopped
during the lease, at under 200 tasks a second, and the second kept 10,800, before the change could have
acted in either. So a third series was run, started like the second.

**Like for like, every run was shorter, but only one fall is gone.** With notice the run took 64 s against
76, and ended at 9,700 tasks a second against 4,800. The shuffled series agrees, so bands did cause that
fall. After the freeze (75 s against 82) the rate still dropped as the workers rejoined, to 5,500 against
4,700. After the silent loss (82 s against 88) it still halved 20 s after the lease, to 5,000 against 3,500.
Those gains are no larger than the differences between the two series of 6e3db4d, and each is one run.

My guess, not tested: bands end only with the lease, and by then the columns far from the loss are 16 s
ahead. They finish early and leave a narrower graph behind. Where the loss was scattered, nothing could
run ahead, and the silent loss ended at 9,100 tasks a second, though it took longest of all. Rejoining
workers must also still meet their peers.

**The longest stall was 105 to 131 ms in all six runs of 6e3db4d**, and 94 to 116 ms on 3a4ac5b. The target
is 100. No profile was taken, so I cannot say whether the code made the difference.

## With a switchboard

[A second process](switchboard.md) then took over the sockets, and quick tasks were no longer divided among 800
workers. Every run after that was right. Stalls were 34 to 99 ms, except for 189 with 60 clients. The guess above
about the late fall [held in a model](bands.md): it is the critical path through the columns that waited.

## What only real machines revealed

Links between workers fail or start slowly while every link to the scheduler is sound, and a
stencil passes each such delay on. Placement that looked harmless on one machine made every worker
a peer of every other. A task that reports alone costs the scheduler several times what one in a
batch does. And a really full disk takes the spool and the log together. One machine also misleads about
remedies: it made the switchboard look a quarter slower where 100 machines showed it a sixth faster.

## What limited the first version

[The rehearsal for a thousand machines](rehearsing-a-thousand.md) says what limits the rebuilt scheduler.

- **The scheduler's core, at about 60 us for a task that reports alone**, when it is busy. That is 14,300
  stencil tasks a second. A thousand slots of 100 ms tasks would need about 60% of it at best, and half as
  much again in the switchboard, so the target of under half is probably out of reach at that size.
- **The relay and the checkpoints spend that same core**, and do not ask whether it is full. The
  2 million tasks made 297,000 checkpoints.
- **Sixty clients' graphs together** run at 29,000 instant tasks a second on 800 workers. That is less than on
  32, since an assignment holds only 32 tasks, and most inputs are on another machine. Stalls reach 189 ms.
- **Bands are cut once**, and end when any worker comes or goes.
- **A deep grid cannot make up for a freeze**, since its critical path has grown by a lease.
- **A crowd of workers that join with TLS** can keep a new client waiting past its 4 s.
- **The lease.** After a large silent loss a stencil soon runs nothing until the 15 s are over.
- **Placement knows hosts, but neither sites nor who can reach whom.** Across 80 ms, older code took
  up to 67 s over graphs with 2 to 8 s of compute, among faults and other graphs. I did not separate
  the causes.
- **A thousand machines are unproven.** Nothing above 291 was run after the fixes.
