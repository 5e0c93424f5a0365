# K16: running tasks saw new secrets, and their processes outlived revocation

**Found by:** The documents admitted it.

**How it showed.** A task that was running read a newly issued cluster file, and a moved state folder. A process in a session of its own ran on after `user revoke`.

**Cause.** An executor was confined once, at its start, and only its process group was ever killed.

**Fix.** When there is more to hide, the worker has a helper enter each executor's mount namespace and hide it there (`later.py`). A process that forbids that is killed. For a minute after a revocation, and as it stops, the worker kills its children whose namespace belongs to no living executor. It does not know whose they were, so those of other analysts go too.

**Still open.** A new file is open for about a second. Without mount namespaces neither fix applies: Landlock cannot be tightened from outside, and nothing marks a stray process. py-spy is still unconfined. It must trace the executor, which Landlock forbids from any other domain, and which Yama allows only with a capability that would undo confinement. No way round that was built.

**Test.** `tests/bugs/test_admitted_gaps.py`, where `test_the_profiler_is_confined` is expected to fail.

**Cost.** Each worker starts one short process when a file is issued or a protected path changes.
