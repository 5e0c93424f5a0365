# J136: cancelling `{run: input}` frees the inputs

**Found by** an independent reviewer, by reading.

**How it showed.** `client.cancel({run: scattered})` freed the scattered data, and left the runs going.

**Cause.** [V96's fix](bug-v96-wait-passes-over-containers.md) took a mapping with futures on both sides for `{input: output}`.

**Fix.** Each call remembers the keys of its inputs. If a mapping's keys read some of its values, those are spared, and the keys count. A job among the keys always counts, and then finished futures are spared.

The first fix took the older side for the inputs. An independent tester broke that with labels that were scattered after their runs.

**Cost.** One string for each input of a call.

**Test.** `test_cancelling_a_mapping_of_runs_and_their_inputs_spares_the_inputs`.
