# T54: archives and references were read from whichever file had the name

**Found by:** An independent tester.

**How it showed.** A loop wrote each year's references to one scratch file and opened them lazily. Every year gave the last one's numbers. So did a `ZipStore` or `zip://` whose archive had been replaced.

**Cause.** As in [T48](bug-t48-other-open-files.md), these pickle as a path, which each executor opens afresh.

**Fix.** An archive is sent by its new name, or copied if it has none. References that were read from a JSON file, local or remote, are compared with it, once for each version of the file, and travel with the graph if they differ.

**Test.** `tests/bugs/writers/references_and_archives_are_read_from_a_newer_file.py`, and `remote_references_are_read_from_a_newer_file.py` beside it.

**Cost.** The client reads such a JSON file twice, and asks for its details for each graph.
