# T157: a cancel destroys a forked child's archive

**Found by** an independent tester.

**How it showed.** A task's forked child was adding to a local zip archive when the task was cancelled. The archive was left unreadable, old members included. A child that is a new interpreter closes it.

**Cause.** After a fork, `disown` in `runtime/executor/main.py` gives the worker's signals their default actions. So the child dies without unwinding.

**Fix.** A fork takes SIGINT as its executor takes a stop: it cuts its uploads, and gets a `KeyboardInterrupt`. So forks are no longer killed for the connections that they inherit. A forked worker of `concurrent.futures`, which would catch that and take more work, ends.

That was not enough, for new interpreters either. The executor ended before its child had closed the file, and `subprocess.run` and `Pool` kill theirs as an exception passes. So once a run is stopped, neither its end nor its `os.kill` reaches a process that was writing a local file until it has closed it, or 3 s have passed.

**Cost.** A child that ignores SIGINT and has a file open for writing takes 3 of the run's 5 s.

**Test.** `tests/bugs/writers/cancel_destroys_a_forked_childs_archive.py`, and `test_a_child_closes_its_archive_and_sends_nothing`, whose ten cases all failed before.

**What the first fix broke,** as an independent tester saw by reading it. A fork in a long call of C code no longer died, so a parent that waited for it never closed its own archive. Forks are now killed after 1 s, or 3 s if they are writing a file of their own. And a fork with its own handler of SIGINT completed its upload. A fork is now judged as a program is, by the descriptors that it did not inherit. The test is `test_a_fork_spoils_neither_its_parents_archive_nor_an_object`.

A fork that unwound also completed rasterio's upload. A process with a remote raster open for writing is now killed, as for Arrow's streams. Only the tester's own script has shown that.

**Still open.** An independent tester found that a `ProcessPoolExecutor`'s slower worker is still ended before it has closed its file. No fix has been tried. See `cancel_destroys_a_slower_pool_workers_archive.py`.

**Closed** by [a new rule](cancelling-does-not-interrupt.md), which replaces the fix above. No process of a cancelled run is signalled any more.
