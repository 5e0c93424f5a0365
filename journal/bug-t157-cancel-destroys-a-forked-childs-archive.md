# T157: a cancel destroys a forked child's archive

**Found by** an independent tester.

**How it showed.** A task's forked child was adding to a local zip archive when the task was cancelled. The archive was left unreadable, old members included. A child that is a new interpreter closes it.

**Cause.** After a fork, `disown` in `runtime/executor/main.py` gives the worker's signals their default actions. So the child dies without unwinding.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/writers/cancel_destroys_a_forked_childs_archive.py`.
