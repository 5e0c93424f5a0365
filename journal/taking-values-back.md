# Taking values back from workers that were given up

**The problem.** A worker that was silent for a lease dropped all that it held when it rejoined. So cutting off or pausing both holders, or the scheduler's machine, destroyed data that cannot be made again, though no process had ended ([J105](bug-j105-cut-off-scheduler-destroys-datasets.md)).

| Option | Outcome |
|---|---|
| Let leases stand still while every machine is silent | Built first. One worker that was still heard defeated it, and so did a single machine. It also weakened the promise of 17 s |
| Hold the lease of any worker with a last copy | Its runs, turns and files all wait for its dismissal, so a real death would stall them |
| Take its runs away, but keep it as a member | Each of those would need a second kind of ending |
| Dismiss it as before, and let it offer its old values | Chosen. Nothing about dismissal changes |

**How it works.** An ended incarnation leaves its values to its process, as `Remains`. The next one offers them with each ping, until the scheduler calls them unwanted. Nothing is remembered of an offer, so restarts and further dismissals need no care. The values are read as a pack is.

The scheduler records an irreplaceable value as *missing* if it is lost within ten minutes of a silence. That time runs only while some worker accepts work. If the value is then made again and differs, its readers fail as before, but the record stays, and an offer reinstates it. A future goes from `error` back to `finished`.

**Why unknown code waits to be asked.** A task may save a random model and return its scores. If it ran again unasked and the old scores came back, file and scores would disagree with no error. So it runs again only for a reader, who then hears of the difference.
At first it also ran after ten minutes, or for a harmless value made from it, and that was [V100](bug-v100-returned-value-disagrees-with-its-file.md). Values of graphs with Dask's writers are not taken back after a second run.

**Costs.**

- After a real loss of both holders by silence, a reader waits 5 s more, or 30 s for an `at_most_once` value.
- A deterministic value of unknown code is then made again only when it is read, so its source files must last until then.
- An errored future that had a large value keeps its graph open until it is dropped.
- A worker holds its old values for one round trip after it rejoins, and does not count them as memory in use.
- Protocol 7.

If a second run of unknown code differs after its reader has stopped waiting, its owner's next read fails once, and so frees the value.
