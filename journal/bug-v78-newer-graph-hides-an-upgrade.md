# V78: a second job lets a running graph mix two versions

**Found by:** An independent tester.

**How it showed.** The first graph returned 8 values of one version and 52 of another.

**Cause.** A module was checked only against the graph that first imported it.

**Fix.** An executor remembers the changed files that it has imported, and checks each batch against them.

**Test.** `tests/bugs/operating/newer_graph_hides_an_upgrade_in_place.py`.

**Cost.** An older graph of that client is refused even if it never uses the changed module.
