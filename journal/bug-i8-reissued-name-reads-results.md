# I8: a reissued name read the old holder's results

**Found by:** An independent tester.

**How it showed.** Whoever was given a name could attach to its earlier jobs, and to an administrator's under that name.

**Cause.** The core knows users by name, and the driver passed requests on unchecked.

**Fix.** A client's session checks the graph's credentials before it passes on an `Attach`, a `Close`, a `Rejoin` or an import, and before it delivers uploads or reads a shelf.

**Test.** `tests/bugs/isolation/reissued_name_reads_old_results.py`, in both forms.

**Cost.** None that we know of.
