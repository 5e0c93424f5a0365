# V431: a Slurm step drops what the prologue has loaded

**Found by** an independent tester.

**How it showed.** With `--export=NONE`, a task ran the system's program in place of the loaded one. With `--ntasks=2`, a job started its workers twice.

**Cause.** `srun` takes from its job whatever it does not say itself.

**Fix.** The step says `--nodes=1 --ntasks=1 --export=ALL`. PBS starts the workers from the script itself, and needs nothing.

**Cost.** None.

**Test.** `test_a_slurm_step_takes_no_shape_or_variables_from_its_job` in `tests/deploy/test_cluster_objects.py`. The script `slurm_export_none_drops_the_prologue.py` needs a Slurm, and is run by hand.
