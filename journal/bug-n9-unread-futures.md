# N9: a failed future fails graphs that do not read it

**Found by:** An independent tester.

**How it showed.** `head()` of a frame of futures raised another partition's error, and waited for them all.

**Cause.** Every future in a graph was asked for before culling.

**Fix.** Only those that are needed are.

**Test.** `test_only_the_futures_that_a_graph_needs_matter_to_it`.
