# The stencil on a thousand workers

## The problem

Two million tasks of 0.1 s on 1,000 workers filled the scheduler's core on f2495060, at about 140 µs a task. With a fifth of the workers cut off, they took 316 s for 219 s of work. It ordered a backup for every task, and heard a report for every two.

## Where the core's time goes

A replay of 120,000 calm tasks from the large simulator gives 85 µs a task, with 0.48 orders for each. Dispatching is 66%, recording 18% and cuts 5%. No function has over 5% by itself.
Of 108,000 attempts to fill a worker, 51,000 gave it nothing. Those were idle workers, which looked at 207,000 queues for 8,700 thefts.

## What was tried

Simulated runs charge the scheduler with its core's measured time, scaled to the real hosts. Each is one run, on a busy machine, so 3% is noise.

| Change | By itself | Kept |
|---|---|---|
| A wave of deaths counts as one loss, when a cut is weighed | A hundred deaths had looked like one a second for two minutes. Backups after one wave fell from 2.5 times the calm number to under 1.5 | Yes |
| After eight vain thefts in a paced step, no more are tried, and no queue is taken back | The calm core fell from 81 to 70 µs a task. With the line above, 350,000 tasks under two waves took 58.7 s for 63.0 | Yes |
| Among 256 workers or more, a theft of small values must gain a second | With connections that take 0.25 s to open, 240,000 tasks and a wave took 43.8 s for 52.8, and thefts fell from 26,000 to 1,900 | Yes |
| As that, but each worker has three partners that may steal at no cost | 43.5 s, with 22,000 thefts and a busier scheduler | No |
| A cut's orders priced four times as high | A third fewer backups, but more tasks made again: 60.7 s for 58.7 | No |
| Steps twice as far apart | 15.7 s for 16.4, on the calm run, with no fewer messages | No |
| Compiling the core with mypyc | An earlier trial replayed 1.6 times as fast. But it takes six minutes to build, and a wrong type stops the scheduler, so `pip install` could not stay one quick command | No |

## On real machines

Fifty virtual machines of two cores had twenty workers each, and the scheduler had four cores. A tenth were cut off for good at 72 s, and another tenth from 102 to 147 s. The two commits took turns on the same machines, once each. These machines were slower than those of the 316 s.

| | f2495060 | With the first two changes |
|---|---|---|
| Seconds | **Unfinished at 420,** with 93% done | 393, and right |
| Tasks a second: calm; after the faults | 7,500; 4,300 | 8,300; 6,400 |
| The scheduler's core | Full | Full |

**The last 4% of the tasks took 85 s.** Some columns were 70 layers behind, where values had been made again and where a machine was slow. Once the rest had ended, workers were idle and stole nearly every task, 900 a second. Each then waited for new connections, and 214,000 fetches were hedged through the scheduler, so a layer took over a second. The third change answers that. It has only been simulated.

## What stands in the way

An order has two tasks, since each worker owns four columns, and its outer two wait for its neighbours' reports at every layer. The scheduler pays about 250 µs for an order, its report and its release, and none of that is one hot spot. So its core is full at about 8,500 tasks a second, and the workers could do 10,000.
Only assigning a task before its input on another worker is finished would make orders longer. Workers would then wait for each other, which changes how every loss is repaired.
