# Confine by what is allowed

**The problem.** Workers listed what was dangerous, and testers kept finding more (I4, I15, I17, I31, K16). Only what exists can be covered, so workers also made `~/.ssh`, and placeholders above Python.

**The rule.** Landlock allows software and data, and the mounts make all but data read-only. `worker/allowance.py` chooses the folders.

| Option | Outcome |
|---|---|
| A new root with only the allowed folders in it | Not built. An undeclared store would be missing, and Zarr reads what is missing as fill values. A refusal is `EACCES`, which it passes on |
| Landlock alone | It does not govern `chmod` or sockets. It is what machines without namespaces get. The price of the mounts is that `rename` between two data folders fails as between disks |
| Only the working folder and `$TMPDIR` by default | Every lab would need a new flag. Usual mounts are allowed too, so a Python that is installed in one is data |
| Hide nothing, and refuse secrets inside data | The README's commands put credentials in the working folder. So covers, other names, late hiding and `shelter.py` all stay, and the code, which was meant to halve, **grew from 1,367 lines to 1,457** |
| Do without `shelter.py`, leaving a helper behind to cover storage when it wakes | Written, and dropped unrun: a task that waits on the same storage can win the race |
| End Python's search by making an empty `python3X.zip` in its own prefix | That changes somebody's installation. One that is there is honoured |
| Cover `--hide` with an empty folder of mode 0 | Root's tasks read it as empty. They get `/proc/1/fdinfo`, which the kernel refuses them |
| Return `EACCES` to `glob` and `os.walk` | They swallow it and find nothing. An executor's `os.scandir` raises `RuntimeError` there. Code that swallows the error of `os.listdir`, or of C's `opendir`, still can |
| Hide a newly issued file | Every way leaves a moment ([K16](bug-k16-running-tasks.md)). The name is now a link into a folder that is hidden already |

**What went wrong on the way.** The subfolders of a sealed home folder became data, and so `cluster.json.private` could not be hidden there: a secret now prevails over data that nobody named. Covering `--checkpoint-dir` failed once its FUSE mount had died, since `isdir` says no.

**Cost.** Three alternating runs on three cores of a busy machine.

| | Before | After |
|---|---|---|
| A new client's first task, median of 25, ms | 43, 47, 45 | 42, 50, 48 |
| Opening and closing a file in a task, µs | 2.6, 3.4, 2.7 | 2.9, 3.5, 3.5 |
| An idle worker's share of a core | 0.3%, 0.7%, 0.7% | 0.8%, 1.0%, 0.8% |

A machine with hundreds of mounts was not timed.

**A sealed folder with thousands of subfolders** made the policy longer than the fork server's packet of 128 kB. No executor started, and graphs waited for ever. The order now goes in a memory file.

## A folder that goes while an executor starts

One run of CI failed because a folder for data was removed between the look at it and its mount. Any subfolder of a sealed folder is such a folder, so that can happen to a real worker too.
A path that has gone is now passed over, as it would have been a moment earlier. One that is back again by then still stops the executor, since it might be a secret.

## More folders than descriptors (N88)

Each folder was copied before the root became read-only, and held a descriptor until all were mounted. With more than the hard limit, no executor started.
They can be taken one at a time from a single copy of the whole tree, which is mounted over the root meanwhile. The table of mounts comes out the same.

| Option | One confinement, median of 150, alternating with the old code on busy cores |
|---|---|
| Always copy the whole tree | 8.4 ms against 6.7 |
| Only for over 32 folders (chosen) | 6.5 ms against 6.3, for a usual worker |
