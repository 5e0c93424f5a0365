# T91: a missing mount looks empty

**Found by:** An independent tester.

**How it showed.** On a worker without the mount, `exists` and `glob` found nothing if the path came from a file, or the task had nowhere else to go.

**Cause.** Paths were guessed from a task's code before it started.

**Fix.** A worker whose mounts differ from any other's now judges each path as it is used, by asking workers that have other storage there. If they see it, the run fails and the worker is set aside. The guess stays, since only a task that has not started can move without a retry. Hidden names do not count, which answers [the earlier objection](blind-workers.md) about optional files. Still open: no other worker sees the mount or answers, it is inside another remote mount or went in the last 2 s, or C code lists it.

**Test.** `tests/faults/test_compared_mounts.py`.

**Cost.** On such a worker `stat` costs a Python call, and a use of that folder asks the others up to once a second, or each time if they differ.

**With no witness.** An executor now also reads `/etc/fstab` (`executor/due_mounts.py`). A run fails if it uses an empty folder where that lists shared storage which is not mounted, even on a lone worker: `test_a_lone_worker_knows_what_it_was_to_mount`.
The worker is not set aside for that, since the others may be no better. Mounts that are made in other ways, as in containers, still need a witness. The client cannot be one: a laptop has folders of the same names that tasks rightly lack.

systemd's enabled mount units now count as `/etc/fstab` does: `test_and_what_systemd_was_to`. With neither, nor a witness, no fix is possible: the worker's folder and mounts are then just those of a machine where that folder is rightly empty.

**Declared folders.** All of that is closed for [a folder that is declared, and by comparing mounts](declared-folders.md) where none is. The guess, and the questions to other workers, have gone.

**A folder that confinement refuses** also looked empty to C code, and to a program whose arguments did not name it. The recorder now judges those (`executor/unseen_paths.py`).
A confined executor that runs a user's code stops at each `open` of a folder. Its programs stopped at every `open`: the filter told them from the executor by the address from which the call came. Stopping at all of them would tax each chunk that any task reads. That was tried from the first program on, and took an `open` from 4 µs to 470 µs on a busy machine.
There, on a confined worker against an unconfined one, a task's `open` takes 4 µs on both, a listing 170 to 620 µs against 11, and starting Python 90 ms against 45.

| Not counted | Why |
|---|---|
| An import's listing in the executor | Its hook withdraws it |
| Another Python's listing of its working folder or search path | It does that at every start |
| A folder that is opened without being listed | `find` keeps its working folder that way |

The test is `test_no_program_or_compiled_code_finds_a_refused_folder_empty`.

**The last seven forms** are closed by [the rules for files out of reach](files-out-of-reach.md).
