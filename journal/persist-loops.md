# Persisting in a loop

## The problem

`x = (x + 1).persist()` held every generation: 61 times the live data after 60 steps. Two things
kept them. On the client, each job remembered the handles that it had read, so no handle was ever
collected. On the scheduler, a persisted graph kept *all its outputs* for as long as it had an
importer, although only its *recipes* are needed for that long.

## Options

| Option | Memory | A death costs | Verdict |
|---|---|---|---|
| Keep everything (before) | grows with the steps | the dead worker's share of every step | the bug |
| Forget a generation's recipes too | constant | a loud failure | loses data that could be remade |
| Release a whole graph once its importers are complete | constant only if steps end in order | the whole loop | not built: with `wait=False`, one slow chunk holds every later generation |
| Release each output when its last reader in any graph finishes | constant | the whole loop | built first |
| The same, and now and then pin and copy one generation | 2 to 4 times the live data | the steps since that generation | **chosen** |
| Copy every generation | about 4 times | nothing | not built: every step would cross the network |

The fourth is what happens inside one graph already, so it needed only a count of *claims* that
crosses graphs (`core/scheduler/imports.py`). A released output becomes an ordinary task, and
whoever needs it again makes it an output again.

It was not enough. It makes a death dearer than before for any loop whose chunks read each other:
the surviving workers used to hold the rest of each generation, and now the lost value's cone widens
until it is the whole history. So `generations.py` applies the rule for checkpoints (work saved
against bytes copied) to a whole generation, and lets the older one go only when the newer one's
copies are confirmed.

## Things that were not obvious

- **Dropping the handles is not `Close`.** The client must still hear if the graph fails, because the
  error of step 5 is what step 1,000 has to raise. Hence `Retire`.
- Following that error back recursed once a step. It is a loop now, and tested at 1,200 steps.
- The room for checkpoints was divided by the number of graphs, so one loop would have taken it
  from everyone.
- The simulator's new `loop` theme found three mistakes in the first 2,000 seeds: a backup left beside
  a listed copy; a released output that a rollback remade and nobody released; and the wrong task
  named when a source failed in the step in which it was needed.

## The pause between copies

A generation was copied once a second's work had been done since the last. So on a quick machine a death after 120 small steps replayed up to 35 of them, and on a quicker one
would have replayed all. `test_a_late_death_in_a_long_loop_does_not_start_it_over` allows a quarter, and failed about half the time on an idle machine. The pause is now a tenth
of the loop's steps until that comes to a second. Copies still cost at most a tenth of the work. A tenth of the loop's *time* was tried first, but most of that was the first step's imports.

## Left

- Recipes stay for every step, at the usual 84 bytes a task. Only storage that outlives every
  worker would make it safe to forget them.
- A generation larger than a tenth of the cluster's memory is never copied, so a death replays it all.
- If the steps draw unseeded random numbers, a replay differs from what was read, and the loop fails
  loudly, as it did before.
