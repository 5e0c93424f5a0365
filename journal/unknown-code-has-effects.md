# Unknown code is presumed to have side effects

## The problem

`if not exists(out): ds.to_netcdf(out)` over forty days, of which 39 exist, makes the new day look like a straggler.
It was killed in mid-write, its rerun skipped it, and `compute()` returned with a file of NaN. A colleague's
one-task job did the same through fairness. No machine had failed.

## Options

- **Observe: freeze the executor, look at `/proc`, then kill.** Not built. `wchar` misses `send`, a `mkdir` or
  `rename` from C, a socket that was opened and closed, and writes through a mapping. Only seccomp's notifications
  see them all, at a round trip through the worker's loop for each such call.
- **Never stop anything.** Simplest, but a slow machine would then hold up plain array graphs too.
- **Know the code (chosen).** The pickler already meets every function and class of a graph. If all come from a short
  list of array libraries, the graph is harmless. `side_effects=False` says so of any other. It is one flag for a whole
  graph, sent with each chunk of recipes, because the structure goes before anything is pickled.

The first version passed `second_night.py` and still cut a file to 152 of 250 rows in `skip_if_exists_colleague.py`.
A future's function is pickled early, and reached the pickler as bytes beside a function of ours. So our own
modules are listed one by one, and whatever decodes a pickle is unknown.

## Serving a starved user without a kill

- **Take the long run out of its worker's count.** Thought through and dropped: once the newcomer is done, the owner's
  next long task takes the new slot, and the next newcomer needs another.
- **Lend a slot to one user (chosen).** `Assign.extra` says how many a user may have besides the worker's own. A loan
  lasts as long as the run that would have been killed. A worker takes as many as it has slots, or three, and none
  above 75% of its memory. If memory runs out, the guest's run goes first.

The colleague waits 12 s, as she did for a kill. A GPU that unknown code holds is no longer taken back.

# One version of everything

Seven libraries were compared. Now all are, by the names that they are imported as (under 0.1 s once a process,
against a third of a second through `importlib.metadata`).

- **Equal lists** would part GPU workers from the rest. So workers serve one graph if no library has two versions
  among them, and each has what the graph's first recipes name.
- **Requiring all that the client has imported** would confine a notebook to the one worker that has IPython.
- A conflict in a library that the graph never imports still parts workers. Nobody can tell what a task will import.

A graph that may have had an effect never begins again (N47) and never goes on with other libraries (K10). Its last
worker puts off a drain, and otherwise it fails with the reason.

For a module that changes under a worker, **claiming each version at the scheduler** would cost a synced round trip for
each module, executor and graph. Instead an executor with an old version ends before a new graph, and a task fails if it
imports a file that is newer than its graph. That compares the client's clock with the file system's. It refuses two
unusual right programs: a task that installs a library and imports it, and one that writes a module into `PYTHONPATH`.

# A persisted graph that is read early (J51)

Shared values were copied only from the first importer on, and only some. Now they are copied from the start, unless
`persist` waits, and importers wait while one lacks its copy. If any cannot be copied (an exchange, over 4,096, or over a
sixteenth of memory), importers wait for the whole graph. That costs time where it cost a job.
