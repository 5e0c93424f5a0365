# What CI showed on bde75636

It was stopped once chaos had failed, with some of the simulator's tests unfinished. The soak of 30 million transitions had passed just before.

| Failure | Cause | State |
|---|---|---|
| Four unconfined cases of `test_cli_confinement.py` | Shipped modules were unpacked in a spill folder that was yet to be made | Mended |
| `test_a_rollback_repeats_writes_and_only_once_the_old_run_has_stopped` | H78's fix let an earlier write repeat beside the old run | Mended. The soak and the planted bugs have not been run since |
| Seed 312 of `test_begun_core.py` | By reading, the model keeps only a file's last rewriter, and so forgets a race with an earlier one | The model is mended |
| Chaos: a large graph went on for 66 s after the last fault | Unknown. It wrote steadily throughout, while another user's graph of its kind came later and took 33 s. Two took 64 and 65 s in [H73's run](bug-h73-a-slow-sync-idles-the-cluster.md), which was before H81's and H82's fixes. It passed on 9e6eccfa | It was [H90](bug-h90-small-graphs-hold-back-a-large-one.md) |
