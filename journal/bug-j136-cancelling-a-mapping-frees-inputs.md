# J136: cancelling `{run: input}` frees the inputs

**Found by** an independent reviewer, by reading.

**How it showed.** `client.cancel({run: scattered})` freed the scattered data, and left the runs going.

**Cause.** [V96's fix](bug-v96-wait-passes-over-containers.md) took a mapping with futures on both sides for `{input: output}`.

**Fix.** An input is older than its reader, so submissions are numbered. The keys count if each is newer than its value, and otherwise the values do. A call's own list of inputs would not serve, since it goes when the call finishes.

**Cost.** One integer for each call.

**Test.** `test_cancelling_a_mapping_of_runs_and_their_inputs_spares_the_inputs`.
