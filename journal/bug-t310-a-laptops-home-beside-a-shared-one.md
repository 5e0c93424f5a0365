# T310: a laptop's working folder looks empty where workers have a shared home

**Found by:** An independent tester, with machines imitated by mount namespaces, and bindfs for NFS.

**How it showed.** A script in `/home/ada/proj` on a laptop had `config.yaml` and `in/*.csv`. The workers had `/home` from the network. In tasks, `os.path.exists`, `glob` and `cat` found nothing, with no error. It was the same whether the shared home had that folder, only its user, or neither.

**Cause.** The script's working and home folders were judged only if the worker's own disk was at that place. A network's folder was taken for the script's own, served from its machine.

**Fix.** If the script's machine is another, and exports nothing, its folder is not the worker's. The names that the worker lacks there are then judged as on any lacking disk. A name that both have is still read from the worker's (T240), and what tasks write stays on the cluster (T311).

**Test.** `test_nor_if_the_worker_has_a_networks_folder_of_that_name`, in `tests/faults/test_unreachable_files.py`.
