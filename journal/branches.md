# A reduction's step makes the days that it combines

## The problem

On 100 machines the scheduler held up the largest job's second pass [for 10 s](night-on-units.md). [Units](units.md) spare the workers, but the scheduler still counts every task.
Of that night's 1.31 million tasks, 387,000 were single days of an anomaly, since xarray cuts each chunk into days in order to subtract a month's mean.

## What was built

A step of a reduction takes in its inputs, as *branches*, if they all read the same values, and each sees only a piece or a pick of those.
So the task needs no input that one of its days would not, and no branch can change another's array. An error still names the day.

| The night of 2.5 TB | Before | With branches |
|---|---|---|
| Tasks | 1,313,000 | 993,000 |
| The largest job's tasks; edges | 416,000; 939,000 | 183,000; 358,000 |
| ... its recipes and names, MB | 151 | 56 |
| ... the client's seconds to write those, while the graph runs (one run) | 0.9 | **1.9** |

**The simulator shows no gain,** though its first two seeds made us report one. Its scheduler takes almost no time, so it shows only that placement does not suffer.
Seconds of `night_placement --machines 30`, on three successive versions of the scheduler:

| Seeds | Without | With branches |
|---|---|---|
| 2 | 31.8, 29.5 | 26.9, 25.6 |
| 4 | 25.6, 26.7, 27.3, 26.8 | 28.8, 25.5, 29.2, 29.2 |
| 8 | 22.8 to 35.7, median 24.7 | 23.3 to 27.2, median 24.8 |

**Nor does one machine.** One anomaly of 6.5 GB on four slots took 10.3, 13.3 and 11.8 s before, and 14.1, 10.6 and 13.7 after, taking turns under a load of 35.
We think that the spread is [the price of new pages](night-account.md): in a sampled pair of runs those took 9.5 s before and 15.6 s after, for the same bytes. The rest of the executors' time
went from 21.6 s to 18.4, and the workers' loops' from 4.2 to 3.7.

## What it costs, and what was left

- Four days now run one after another, and the compiler does not know how slow they are. So there are at most four, and only where 2,048 such tasks remain. A night of 80 GB has none.
- Four recipes nearly fill the 2 kB that travel with a task, and a longer one must be pulled while its slot waits. `zlib` takes them from 1,700 bytes to 290, in 10 microseconds.
- Not built: a second level would save up to 80,000 more tasks, and making flox's literals part of their readers 54,000.
- Letting readers cut chunks of only two days would save 59,000. On the middle row's code it took 26.7, 25.9, 27.4 and 38.3 s, so it was dropped.
