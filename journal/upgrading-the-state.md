# Opening an earlier release's state

**The problem.** A snapshot is a pickle of the core, and a log replays only in the core that wrote it. So each new field cost every finished detached job. What e273d4d stored (format 2) has to open in every later release, whose core will be another.

| Option | Verdict |
|---|---|
| Keep the old classes, and map them to new ones | Every change to the model would need a mapping, and running graphs cannot be carried across a redesign anyway |
| Keep a copy of the old core, to replay its log | 9,300 lines, for the case of a kill just before an upgrade |
| Load the pickle with inert stand-ins, and take out what lasts | Chosen. It needs no class, only the names and positions that fields had |

**What lasts** is the users' slot time, detached jobs that have finished or failed, and the counters behind ids and fencing tokens. `state/format_2.py` reads those, and `safety/inheriting.py` puts them into a fresh core. The list of users, the history and the shelves have formats of their own, which have not changed. A finished job loses its edges and recipes, so damage to its shelf now fails it.

**A killed scheduler** may have five minutes of steps after its snapshot. Its decisions are not logged, but its stimuli are. A job has finished in them if every output was reported, no task twice, and its shelf was written. It has failed if a task raised with no retries. Anything else (a recomputation, retries, a timeout) is refused untouched: one start and SIGTERM of the old release settles it.

**The files are replaced in one step.** The new snapshot has a name that the old release ignores until `about.json` has been replaced. Writing it under its own name first was the first idea, but a crash in between would have left a state that neither release could read.

**What else is now a stored format.** A detached job keeps a pickle of its `Plan`, which names the client's and the value codec's classes and functions. `tests/upgrade/` collects one job of each kind of collection from states that e273d4d really wrote, and so fails if one of those is renamed. It cannot cover every reducer.

**Cost.** None for a current state. An old one is read twice, since a refusal must come before the claim.

## Format 5: one table of changes

**The problem.** Three changes at once were to add and drop fields, and format 3's migration was a function that each would have had to edit. It also stayed in force for ever, since `about.json` was replaced while the old snapshot stayed. So it could only add fields, and had to tell an old snapshot by its shape.

| Option | Verdict |
|---|---|
| Fill a missing field from its constructor, with no line at all | A new field's default may be wrong for a graph that is under way, and nobody would be asked |
| Drop whatever the constructor does not set | Some attributes are set elsewhere |
| A table, and a test that compares every migrated object with its constructor | Chosen (`state/changes.py`, `tests/upgrade/test_changes.py`) |

Formats 3 and 4 are now rewritten at the first start, as format 2 was. The draft has a name of its own, because 2cd11efb would have finished one that a crash had left.

**What the fixtures showed.** Giving the release a number of its own stopped every unfinished or failed job at an upgrade: a graph keeps to one version of each library, and Tidegraph is one. Those had gone on only because two releases were both 0.2.0. The upgrade now gives each graph the new number, and leaves its other libraries as they are.

2cd11efb gave a cached function's result from a global's later value, and one fixture has a dataset with that wrong answer. The test demands it unchanged, since a dataset cannot change.

A fixture serves only the Python that made it, so those of 2cd11efb were made with both 3.11 and 3.13. A job that goes on also needs the libraries that it began with, so those tests give it today's list once the state has been upgraded.
