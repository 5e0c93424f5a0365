# J144: cancel takes newer labels for runs

**Found by** an independent tester.

**How it showed.** `client.cancel({label: run})` freed the label and left the run going, if the label was scattered later. `{run: (input, follow_up)}` also spared the run.

**Promise.** `cancel` stops the futures that it is given.

**Cause.** J136's fix, `_outputs_among` in `client/futures/waiting.py`, takes the newer side for the runs, whether or not it reads the other. af1c33f2 does not have it.

**Fix.** Calls remember their inputs, so age plays no part: see [J136](bug-j136-cancelling-a-mapping-frees-inputs.md).

**Test.** `tests/bugs/writers/cancel_takes_newer_labels_for_runs.py`.
