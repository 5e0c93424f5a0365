# J11: a refused submission ran

**Found by:** An independent tester.

**How it showed.** A dropped link, a slow sync or a restart made `submit` raise `SchedulerUnavailable` for a graph that ran all the same. A retry repeated its `at_most_once` task.

**Cause.** The client gave up after sending, and cannot know whether that arrived. The core also granted starts to a closed graph.

**Fix.** A graph is submitted as tentative, and nothing is assigned until the client sends `Start`. It decides between that and giving up under one lock. A tentative graph goes with its client. A detached one is started only once the rest of it is saved, so one that a failing disk refuses has not run either. If the disk fails between that and the sync of the `Start`, the error says that the job had begun. A closed graph gets no grant. The simulator's clients now submit some graphs tentatively.

**Test.** In `tests/sim/test_keeping.py`: `test_a_tentative_graph_waits_for_its_start_and_goes_with_its_client`, `test_no_start_is_granted_to_a_closed_graph`. Three scripts are in `tests/bugs/`.

**Cost.** One more round trip before the first task of every graph. A detached graph also waits for its whole upload and a sync. The protocol changes.
