# An analyst's own environment

**The problem.** Sixty analysts do not share one set of libraries. The only way to have one's own was to start workers from it,
which needs the workers' credentials, and so an administrator.

## Where the environment's Python comes from

| Option | Why, or why not |
|---|---|
| Put its `site-packages` first on an ordinary executor's path | Not built. Preloaded libraries would be mixed with its own, and it could have no other Python or conda libraries |
| A fork server for each environment | Not built. The server is not confined, and importing from an environment runs its owner's code |
| **An executor confines itself, and then calls `exec`** | Chosen. No line of the environment runs outside a confined process of that one client |

The new Python loads the worker's copy of Tidegraph by its file's name, so that the two ends of the socket agree and the worker's other libraries stay off the path.
A conda environment with Python 3.12 and pyproj ran on workers of 3.11. Its first call took 1.1 s, trial included, on a loaded machine.
With a virtual environment, a first call took 0.5 and 2.4 s against 0.03 and 0.4 s without, and later ones 9 to 11 ms against 8 to 10.
pyproj finds its data by an activation script, so those are run, after confinement.

Such executors are not warmed for the next script. That would run a user's code with no client, for up to half an hour, also after they were revoked.

## Whose fault a failed start is

A worker drains after ten false starts, and pauses if one hangs. A mistyped path must do neither. So an executor says `Ready` before `exec` and again after it.
An end or a hang in between becomes the waiting task's error, with the last line that the process wrote.
We first planned to have the new Python catch its errors and go back to the worker's. That misses an interpreter that cannot start at all.

## Refusing at submission

The client cannot judge by itself: it may not see the folder, and confinement may hide it from workers. So its first submission waits for a task that lists the
environment's versions. A query to the worker's driver would need no slot, but would run a user's code outside their share and cap.
The cost is that a first submission waits for a worker. The trial is repeated only when the client sees `site-packages` change.

The trial reaches one worker. Another that lacks the environment fails the job, and names its machine. The scheduler does not steer round such a worker.

## One version

Each graph carries the trial's versions, and an executor compares whatever it has imported with them. That covers one path that leads to different environments on two
machines, which the check of files' times cannot see. Comparing the whole list would have failed jobs for installing something that they never import.
Since the workers' libraries do not matter to such a graph, it spans workers of any versions.

The chaos run found that a library inherited through a `.pth` file counted as an editable module, so that a change of its `ctime` alone failed jobs. It now counts as installed.
In a later one, with two script clients and five workers on four cores, a `map` of 3,000 calls took 67 s against the limit of 60. It never stood still on the
scheduler, and its last 20 s came after its calls had finished. These workloads' cold starts were part of that load.
