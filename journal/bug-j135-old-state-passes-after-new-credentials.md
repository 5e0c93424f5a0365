# J135: an old state passes for current after new credentials

**Found by** reading the code, and then shown on real processes.

**How it showed.** The state folder was an old copy at the start that replaced the credentials. It was resumed, and an `at_most_once` task ran a second time.

**Cause.** Marks were signed with the administrator's key. Since J118 the state outlasts that key, so every earlier mark was taken for a forgery.

**Fix.** Marks are signed and checked with the cluster's seals. Those of the last release are still checked with the administrator's key.

**Cost.** While former keys are kept, whoever has the old file can sign a mark, as they can a pack.

**Test.** `tests/bugs/operating/old_state_passes_after_new_credentials.py`.

The name that turns give their cluster also changes with that key. A write made after new credentials still waited for a detached job's at the same path, and both were right. Through another mount, that job would be taken for another cluster's. The name is left, since changing it would do the same at every cluster's upgrade.
