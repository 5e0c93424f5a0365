# J134: a spool's error destroys every value of a kept graph

**Found by** reading the code, and then shown on real processes.

**How it showed.** One bit of the spool was flipped, in the input of a persisted chunk that then had to be made again. The graph's other chunks, which were on live workers, could no longer be read. Nor could a finished call of a `map`, when another call's input was damaged.

**Cause.** `Graphs.spool_failed` failed the whole graph. Only a restart knew how to keep a graph's values without its recipes.

**Fix.** Such a graph is left *bare*, as by a restart: it keeps its values, and each task that must run fails, naming the disk. A spool of its that the disk refuses stays counted as memory, and is written when there is room.

**Cost.** Nothing of that graph runs again, even if the disk recovers.

**Test.** `tests/bugs/operating/spool_error_destroys_kept_values.py`, also with `--futures`.

**A lead.** The kept graph also keeps its spool. An independent tester once saw another client's call refused for that, on a spool disk of 40 MB. A variant did not repeat it.
