# Keeping a grid's columns in place

**The problem.** On 1,000 machines a stencil crawled because first contacts between machines were
slow or lost ([real-machines.md](real-machines.md)). It should hardly have had any. But on 120
workers, each fetched from 104 of its 119 peers within 25 s. A ready task on small values went to
whichever worker finished its last input, so columns took a random walk.

The options were tried on the core alone, against modelled workers with 100 ms tasks that vary by
3%, on a stencil four times as wide as the slots. Cells give fetches a task, and peers a worker.

| | 120 workers, 200 layers | 999 or 1,000 workers, 100 layers |
|---|---|---|
| The last input's worker | 1.89, 119 | 1.30, 226 |
| The holder of most inputs, or of the middle one | 2.07, 119 | 1.61, 132 |
| ... and busy workers do not steal | 0.50, 2; but 1.89, 117 if tasks vary twofold | 1.28, 110 |
| The *home* of most inputs, which a theft does not change | 1.03, 118 | 1.08, 158 |
| ... busy workers rarely steal, and roots are divided evenly | 0.50, 2; and 0.52, 21 if tasks vary twofold | 0.50, 6 |

Voting by holder looked sufficient and was worse than nothing. A worker that is idle for a moment
steals a column and keeps it, its victim then runs short and steals in turn, and the bands crumble.

The last row then failed on real processes: 104 peers still, and slots 92% busy against 97%. There
a root's home was where it ran. Our reading is that real roots do not run where they are dealt,
since recipes are still arriving and slow first imports cause retractions. Homes are now given to
roots by arithmetic, wherever they run. That gave 13 peers and 368 fetches a worker against 104 and
672, with slots 98% busy (`python -m benchmarks bad-links --links sound --tasks 30k`, one run each).
About 250 of those fetches are checkpoints' copies.

Bands apply only to deep graphs of slow tasks on small values, with 2 to 64 roots a slot. With
fewer roots the model showed more fetches than before (2.6 against 2.35), and large values are
already placed by their bytes. On an ideal network they can cost a little: 95% busy against 98% in
the model at 999 workers, where four workers have a fifth column and lag until a neighbour idles.

**Bands end when a worker comes or goes.** At first they did not, and on 800 real workers the rate
halved late in two runs with faults: 66 s against 54 without bands, and 78 against 73. The model
showed why. Whoever inherits a dead worker's columns falls steadily behind, the others finish, and
the end of the graph is nearly all thefts from strangers. Even replacing 1.5% of the workers left
slots 91% busy, against 98% without bands, so a tolerance of 4% was tried and dropped. Cutting the
bands afresh would need each task's position, which we do not have. Machines of unequal speed cost
bands 1 to 2 points of busy slots in the model. So they are a narrow gain: half the fetches, in a
calm run, which matters where connections are costly.

**On real machines, ending them helped in part.** With 800 workers on the same machines, one run each, a
quarter lost with notice took 64 s against 76, and the late fall was gone. A freeze took 75 s against 82
and a silent loss 82 against 88, but [the rate still halved late in both](real-machines.md). Bands outlast
a worker's silence, until its lease ends, and the model's account does not explain what remains.

**The late fall is the critical path.** With a freeze added, the model shows it too, although its scheduler
takes no time. On 400 workers and 187 layers, a tenth frozen took 56.8 s where the live slots' work was 47.9.
The columns that waited out the lease have as many layers to go as before, and the rest finish without them.
Three cures were tried there, once each, and none was built:

| Seconds | A tenth frozen | A quarter silent | A quarter killed |
|---|---|---|---|
| As it is | 56.8 | 63.8 | 59.1 |
| Bands end at the first silence | 57.0 | 62.8 | 59.1 |
| Tasks numbered layer by layer | 56.7 | 63.7 | 62.0 |
| ... and after a loss, the lowest ready task goes to any worker | 56.0 | 59.8 | 67.4 |

**Holding reports back** was the other plan for large clusters. In the model, a worker with a queue
that waits up to 150 ms sends 0.77 frames a task instead of 1.29. At about 11 µs a frame that is
under a tenth of what such a task costs the scheduler, so it was not built.
