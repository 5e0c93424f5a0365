# J122: a drain drops what a worker brings back

**Found by:** An independent tester.

**How it showed.** Both holders of a random future were paused for over a lease, and then got SIGTERM and SIGCONT. They exited 0 within a second, and the value was lost, though a third worker was idle and there was a `--checkpoint-dir`. Drained 0.3 s after they woke, they saved one chunk of 24.

**Cause.** `_Worker._end_incarnation` stops the process if the incarnation was draining. A drain of the next one, and its `Bequeather`, know nothing of `Remains`, and `reinstating.on_offer` takes nothing from a worker that is not accepting work.

**Fix.** A worker with such values joins again if it must, and offers them for up to half its grace. Then it drains as usual. That delay caused N133, and [J131](bug-j131-drain-command-drops-what-a-worker-brings-back.md) replaced it.

**Test.** `tests/bugs/operating/drain_drops_what_a_worker_brings_back.py`.
