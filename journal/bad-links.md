# Bad links between workers

## The problem

On [1,000 machines](real-machines.md) a stencil fell to a fifth of its possible speed while the
scheduler had time to spare. `python -m benchmarks bad-links --tasks 15k` reproduces that with 120
workers, each in a network namespace, and tasks of 100 ms. Its links between workers are:

- **holed**: a fifth of the pairs never hear each other;
- **cold**: a pair's first contact takes 1 to 3 s;
- **flapping**: every 2 s, another twentieth of the pairs falls silent.

A worker ran 125 tasks, and made 331 fetches from 81 of its 119 peers. Placement ignores where small
values are, so everyone soon meets everyone. Each bad link cost a wait of up to 3 s, and with three
inputs a task, every path through a stencil runs into such waits. Even the flapping links, of which
95% work at any moment, more than halved the speed.

## The options

Slots busy, in single runs except where there is a range. The machine was shared, with a load of 25
to 60 on 32 cores, so differences of ten points mean little.

| | sound | holed | cold | flapping |
|---|---|---|---|---|
| Turn to the relay after 3 s (6a6f6df) | 97% | 10% | 17% | 41% |
| Turn to it after 0.25 s, the least that a fetch's timer allows | | 71% | 56% | 71% |
| **Also ask the relay, after 50 ms without a connection or 100 ms with one** (8f0e730) | 96% | 94% | 93% | 82 to 94%, in four runs |
| ... at once, without a connection | 75% | 92% | 85% | |
| ... after 50 ms, with one | 96% | | | 87% |
| ... after 250 ms, with one | | | | 90% |
| ... never, with one | | | | 44% |
| ... and pass on only 400 such requests a second | | 53% | 45% | |

Each variant is one changed constant. Giving up sooner is the simplest, but it abandons the handshake
that would have made the next fetch quick, and it would treat any busy holder of large values as
unreachable. Asking both ways keeps the handshake, and leaves the core and its rules for failure as they
were. It is done only for 32 kB or less, and only between machines.

Asking at once sent 9,358 fetches through the scheduler on sound links, where a wait of 50 ms sent 21,
and gained nothing on bad ones. So a worker does not try to learn that its own links are bad, which
could only save it those 50 ms. A wait of 50 ms on an open connection sent 254, and was no faster.

With 60 workers and holed links, five later runs gave 66, 96, 94, 93 and 95%. The first was made at a
load of about 55; I did not find out whether that explains it.

With instant tasks on 8 workers, three runs took 1.03 to 1.28 s before and 1.15 to 1.43 s after. That
is within the noise, but does not rule out a cost of a tenth.

## On real machines

On 290 workers, with up to 12 machines whose links were failing by themselves, the old code ran at full
speed for 20 s, then slowed, and had not finished at 90 s. The new code took 36 s just before it. Just
after it, with some of the same machines still failing, the new code kept 99% of the slots busy.
[The runs](runs-on-many-machines.md) were made once each, and the network was not the same for any two.

## What is left

A relayed fetch cost the scheduler 0.12 to 0.15 ms on the shared machine, about 0.4 of a task. So it
passes on at most 4,000 of these requests a second, and a worker has at most four outstanding. They
are queued and not refused, since a refusal would bring back the wait of 3 s. Fetches that have
already failed directly do not queue.

The table's last row gives each worker the share that it would have among 1,200. **With links that
bad, 1,000 machines should therefore be expected to keep about half their slots busy.** The cure
for that is fewer fetches from fewer peers: a worker that kept four neighbouring columns would need
half a fetch a task, from two peers, where it now makes 2.6. Large values still wait 3 s for each
bad link.
