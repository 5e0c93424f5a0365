# V432, V273 and N431: a job that waited through an upgrade did not run as it was submitted

**Found by:** An independent tester.

**How it showed.** A job of 0.3.0 ran a function that had been edited since (V432), or another large table (V273). One failed if its module ran a program on import, or if it had `environment=` (N431).

**Cause.** 0.3.0 sent only a description of a user's modules, so they are imported again, and no description can show that all is as it was. Its list of an environment's libraries also had Tidegraph's plugin for Dask.

**Fix.** The start is refused, untouched, while such a job or its source has tasks that have yet to be reported. That includes a failed job that could be retried. Ended jobs and datasets open as before, since they are made again only under their fingerprints. The plugin is no longer compared.

**Test.** `test_a_state_that_cannot_be_upgraded_is_refused_untouched[datasets-4]`, and the three scripts by hand.

**Cost.** The operator finishes or cancels those jobs under the earlier release, even if their modules are unchanged.
