# Going on after a failure

One bad file at 95% threw a job away: 100 loads ran again after the mend, and a chunk that had
finished could not be read.

## Where the finished work lives

| Option | Why not, or why |
|---|---|
| Submit again, and match tasks by key | Keys do not tell whether a source has changed, a detached job has no client to compile it, and `delayed` keys are random. Not built |
| A new graph that imports the old one's frontier | In a reduction the frontier is no output, so it needs a new kind of import, and a copy of the recipes. A lost value would still need the old graph. Not built |
| **Keep the graph, halted** | Loss, rollback, drains, restarts and `at_most_once` already work for a halted graph. A retry is what a task with `retries` left gets. Chosen |

The runs are cancelled at the failure, as before, so a user who never retries sees the same: nothing
more is written, and the next writer does not wait (0.06 s). The price is that an `at_most_once` run
which is under way makes the graph unfit for a retry. Letting it finish would have changed that user's job.

| Case, on one machine | Tasks | Done at the error | Run by the retry | Run twice, by the scheduler's count |
|---|---|---|---|---|
| 100 loads, the 95th bad, persisted | 100 | | 5 loads | |
| Sum of 30,000 tiny chunks | 40,002 | 34,244 | 5,758 | 0 |
| Sum of 600 chunks of 4 MB, in units | 802 | 374 | 428 | 0 |
| ... with `keep_going` | 802 | 796 | 6 | 0 |

Runs that were in progress or unreported at the error are repeated, and that count does not see them.
Workers take stretches from all over a graph, so a bad chunk near its end is often met half way. Then only
`keep_going` gets to 95%.

## Whether a target has been written since

- A digest of every file at the failure would hold up the error, and nobody is there to take it for a detached job.
- The scheduler's clock cannot be compared with a file server's.
- Chosen: a time from the file system itself, and a digest of one folder's names. For a detached job the time is that of its
  fence's last use, plus 0.25 s. Only the retry walks the files. The scheduler also ends a suspended graph when it grants another
  turn at its targets, which is all that there is for a bucket.

The walk does not know regions, so a write to another region of the same array refuses a retry too. On S3 a retry waits
for the failed turn's lease: 16 s.

An independent tester had two retries refused under faults, though nobody had written. A run that had been held up could make its chunk's folders after the mark, since only
the file was fenced. Missing folders are now made in the fence and renamed out with the file in them, which an empty one could not safely be: it would replace another run's.
Saving 1,500 tiny chunks with two folders each took 3.9, 3.9 and 3.5 s before, and 3.9, 3.7 and 4.4 s after.
The refusal then came again, so that was not its only cause, if it was one. A retry makes the fences again under their old name, and a run that has yet to stop can use them (T90).
The retry now keeps other clusters out with fences of a new name while it looks, and only then makes the old ones. What such a run writes afterwards is the job's own data.

Staged and single files are undone at a failure, and their pieces are not values, so those jobs are refused.

## What the simulator found

Retries are in 12% of seeds. In 256 runs it objected twice, to one thing: suspending while workers were returning from
a restart threw away results that they were about to report. Suspension now waits for them. Four seeded bugs are caught.

## Debugging

Having the cluster remake a failed task's inputs would need policy to run part of a halted graph. The client makes them
instead: they are the inner values of one unit. A merge's input is a bundle, which an analyst may now have through the relay,
one part at a time and only of their own splits. Fetching whole splits would have moved the whole exchange.
Once a split is lost, the client does make them all, one at a time, and keeps only its piece of each.
