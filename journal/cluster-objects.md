# Cluster objects, and one measure of demand

**The problem.** Only Slurm scaled by itself, and not through the names that notebooks use. Of 19 public climate files that start a batch or cloud cluster, 12 use PBS. The launcher asked for 20 jobs of 20 for a user who was capped at one slot, and for work that needed a GPU which its jobs lacked.

**The design.** `protocol/demand.py` says what is wanted of any workers: tasks at once by their needs, memory, and machines. `client/fleet.py` keeps that many jobs, through six methods that a batch system or a `LocalCluster` provides. The choices were made by reasoning, and no alternative was measured.

| Question | Answer | Rejected |
|---|---|---|
| What resources will a job's workers have? | The first one to join says. Until then any work asks for one job | Reading `--resources` from the options: a node's settings file or a prologue can give them too, and a wrong guess would leave work waiting for ever |
| Do other pools' workers count against the demand? | No | Two pools would each leave the work and the data to the other |
| A suspended job? | It counts towards the maximum, and not towards the demand. It is never given back as idle | Counting it as working stalls the queue. Cancelling it loses values that it would bring back |
| `SBATCH_` variables? | Each directive is also an argument, which wins | Removing them all: sites give the default account that way |
| Staggering | Four walltimes in turn, up to 3 minutes apart by default | Successors alone: in a full partition none can start early. Random times: two jobs may still end together |
| PBS gives no notice of the walltime | The script runs its workers under `timeout` | Draining from the launcher, which may be away |
| Reading PBS's queue | `qselect` by name, then the text of `qstat -f` | `qstat -f` of all jobs, which is slow on a large site |
| A notebook's kernel is killed | The supervisor, which outlives it, runs the line that cancels the jobs | A time limit in workers, who must wait out a shared scheduler's outage. So a dead login node does leave jobs until their walltime |
| Workers in a job, if `processes` is not given | As many as in Dask | Our own few large workers: `scale(8)` would then take up to six times the nodes that it took before |
| The metric | Slots, memory and machines, which the scaler divides by a pod's size | A count of workers: with none left, the scheduler does not know their size |
| How KEDA reads it | Through Prometheus | Directly: the scheduler's certificate does not name the service, so the token would go over an unchecked link |

**Not tested.** Neither Debian nor conda-forge has a PBS server. `deploy/pbs.py` follows OpenPBS's pages for `qsub`, `qselect`, `qstat`, `qsig` and `qdel`, and has run only against `tests/deploy/stand_in.py`. There was no Kubernetes either.

**Measured,** once each on a one-node Slurm 22.05. The capped user now has 1 job, and the work for a GPU none. At first a closing cluster only cancelled its jobs, whose workers then drained towards a scheduler that had gone: the queue emptied after 32.5 s. With SIGINT before the cancel it took 0.7 s.
