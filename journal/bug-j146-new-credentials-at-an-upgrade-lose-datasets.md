# J146: new credentials at an upgrade lose datasets and jobs

**Found by:** An independent tester.

**How it showed.** A cluster of af1c33f2 was drained and stopped, and its cluster file deleted, which the changelog's steps say only replaces the credentials. The new scheduler logged an error, set the state aside and started. Both datasets raised `KeyError`, and both detached jobs `GraphLost`. If the new release had run once before, all were kept.

**Promise.** B8, and that a detached job is not lost however the scheduler ends.

**Cause.** `renewal.inherit` needs `seals.json` in the private folder, which only this release writes. Without it the state passes for another cluster's.

**In af1c33f2.** It kept no such note. The step in the changelog is new, and does not say that it holds only after a first start.

**Fix.** A start with no cluster file and no such note takes the state's names from the state itself, if that is in the private folder or in the register. The old keys cannot be had that way, and they sign results and checkpoints. If the state has any, the start is refused untouched until the file is back, since going on would lose what cannot be made again. After `tidegraph give-up cluster.json` it goes on, and makes again what it can.
Taking those files unchecked was rejected: workers unpickle checkpoints, and the signature is what keeps forged ones out.

**Test.** `tests/bugs/operating/new_credentials_at_an_upgrade_lose_datasets.py`. It runs one release, and leaves the files as af1c33f2 did. `tests/upgrade/test_new_credentials.py` uses a state that af1c33f2 wrote.
