# K18: the documents contradicted themselves

**Found by:** A reading of the documents against each other.

**How it showed.** - The README's headline of 50 to 65 s was not in its table.
- "A lost machine is no error", "made safe" and "on two workers" had exceptions on other pages.
- The steps for systemd copied `worker.json` and set no `--advertise`, so workers would not have found a standby.
- `replay --help` said that a log can run code, and `docs/security.md` that it cannot.

**Cause.** Each page was changed without the others. The tables are generated, and the sentences about them are not. The help of `replay` is older than the loader that builds only containers and the cores' classes.

**Fix.** The headline is now the table's figure, and says which runs it can be compared with. The three sentences lead to their exceptions, none of which is new. The steps for systemd name the setting. The help of `replay` now agrees with `docs/security.md`, which [needed a fix](bug-i-lead-snapshot-changes-classes.md) to be true.

**Test.** `test_the_headline_is_in_its_table`, in `tests/docs/test_results.py`. The rest was checked by reading, and the steps for systemd have not been run.

**A second reading** checked every link, flag, path, metric and name of a test in the README and `docs/` against the code. `UnsavedResultsWarning` could not be imported as the other warnings can. Four tests were said to be in the wrong folder, a silence was 3 s on one page and 4 s on another, and a hung spill disk's 45 s depend on the lease. The pages on deploying promised an upgrade under running graphs that this release refuses, and the site's first page did not lead to the known issues. All are mended.

**A third reading,** after the later fixes, checked links, flags, paths and names by script, and found none wrong. It read every page but the tutorial, the changelog and those of figures. The guarantees did not lead to the known issues, and said nothing of V4. Two pages had a large future on one worker, where it has two copies. The architecture left out the mirror, and the table of errors the refusal of a shared random generator. All are mended.
