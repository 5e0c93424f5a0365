# H419: many clients make a worker start executors, and not run tasks

**Found by:** An independent tester.

**How it showed.** Thirty clients ran two tasks a second on workers of 999 MB, and hundreds on workers of 1 GB. Sixty clients whose library takes 2 s to import kept eight slots at work for 40% of the time, with memory to spare.

**Causes.**

1. A worker of under 1 GB never preloaded libraries. Each executor imported its own, few of those fitted, and so nearly every turn began with imports.
2. An idle executor of under 100 MB was taken to be quick to replace, and was ended after 5 s. Size says nothing of that.
3. A turn was one batch, whatever a change of client cost. So libraries of the clients' own, if they did not all fit, were imported for nearly every batch.

**Fix.**

1. A small worker that ends an executor for room, while its graph is open, preloads the common libraries that it had. They may take a third of the limit.
2. A client that has had to start an executor again keeps its idle ones for ten minutes, or until their memory is needed. So does any executor whose first batch took over 1.5 s.
3. A worker times the executors that replace those which it ended for room. Once they take half a second each, and a quarter of its slots' time, a client keeps a slot for six times as long as one takes, up to 8 s. The worker tells the scheduler, which sends each graph that much work.

| One run each, on a busy machine | f2495060, by the tester | Now |
|---|---|---|
| Tasks a second, on two workers of 999 MB | 2 | 483 |
| Sixty clients on eight slots, which work for | 40% | 85% |

The second had two cores to itself. On cores that were also running tests, it gave 52 to 82%.

The third cause was timed on four slots with 1.5 GB, with tasks of 0.1 s and a library of 120 MB that takes 1 s to import. These are the shares of the slots' time in tasks, in four spans of 18 s.

| Clients; users | Without the third fix, % | With it | With turns that are shorter among many users (chosen) |
|---|---|---|---|
| 12; 1 | | | 24, 70, 75, 74 |
| 12; 12 | 12, 14, 15, 12 | 19, 71, 22, 10 | 22, 68, 75, 55 |
| 30; 1 | 8, 8, 8, 8 | 12, 23, 31, 53 | 10, 23, 40, 57 |
| 30; 30 | 9, 10, 9, 8 | 10, 13, 20, 24 | 12, 9, 16, 16 |

A restart is now judged by the quickest of the last three, so that long tasks cannot pass for imports. With that, on an overloaded machine, the four rows ended at 63, 38, 43 and 16%.
Long turns at first left users without a slot for over 10 s. We take the fall in the second row to be the scheduler's relief for that, which recalls their queued tasks.

**What is left (H670).** Thirty users on four slots cannot each have a turn in every 10 s, and also keep a slot for several seconds. We kept the promise of a turn.

**Cost.** Such a small worker keeps those libraries until it ends. Returning clients' executors use more of the quarter of free memory that idle ones may have.
While a worker lengthens turns, its queue is up to 16 s long, so shares and priorities change that slowly. The simulator has no executors that are ended for room. With long turns forced on, its check of priorities fails for that reason.

**Tests.** `test_a_small_worker_shares_what_an_executor_had_when_it_was_ended_for_room`, `test_a_client_that_has_had_to_start_one_again_keeps_them_for_longer`, `tests/worker/test_tenure.py`, and both scripts by hand.
