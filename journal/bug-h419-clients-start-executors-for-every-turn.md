# H419: many clients make a worker start executors, and not run tasks

**Found by:** An independent tester.

**How it showed.** Thirty clients ran two tasks a second on workers of 999 MB, and hundreds on workers of 1 GB. Sixty clients whose library takes 2 s to import kept eight slots at work for 40% of the time, with memory to spare.

**Causes.**

1. A worker of under 1 GB never preloaded libraries. Each executor imported its own, few of those fitted, and so nearly every turn began with imports.
2. An idle executor of under 100 MB was taken to be quick to replace, and was ended after 5 s. Size says nothing of that.

**Fix.** Both guesses now last only until they prove wrong.

1. A small worker that ends an executor for room, while its graph is open, preloads the common libraries that it had. They may take a third of the limit.
2. A client that has had to start an executor again keeps its idle ones for ten minutes, or until their memory is needed.

| One run each, on a busy machine | f2495060, by the tester | Now |
|---|---|---|
| Tasks a second, on two workers of 999 MB | 2 | 483 |
| Sixty clients on eight slots, which work for | 40% | 82% |

**Cost.** Such a small worker keeps those libraries until it ends. Returning clients' executors use more of the quarter of free memory that idle ones may have.

**Tests.** `test_a_small_worker_shares_what_an_executor_had_when_it_was_ended_for_room`, `test_a_client_that_has_had_to_start_one_again_keeps_them_for_longer`, and both scripts by hand.
