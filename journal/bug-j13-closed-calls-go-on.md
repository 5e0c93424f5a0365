# J13: cancelled calls went on starting

**Found by:** An independent tester.

**How it showed.** After `close()`, all of a batch's calls ran, because a detached job had read one.

**Cause.** A closed graph with importers was only retired, which releases finished outputs and stops nothing.

**Fix.** `core/scheduler/safety/pruning.py`: a closed graph abandons every task that no importer needs, running ones too, and again whenever an importer lets go. That covers persisted graphs as well as futures. It is halted meanwhile, and grants wait. The simulator objects to any assignment in a closed graph that no importer could need.

**Test.** In `tests/sim/test_keeping.py`: `test_a_closed_graph_makes_only_what_its_importers_need`. The script is in `tests/bugs/`.

**Cost.** None that we know of.
