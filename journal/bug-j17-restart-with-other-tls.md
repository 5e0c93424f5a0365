# J17: a restart with TLS turned on or off locked everyone out

**Found by:** An independent tester.

**How it showed.** No issued file worked after such a restart, and a finished detached job was lost. One start without `--tls` threw the certificates away for good.

**Cause.** Issued files were rewritten only if the address changed, and certificates were kept only while in use.

**Fix.** An encrypted cluster stays so unless told `--no-tls`. A change is refused while the state holds graphs. Otherwise issued files are rewritten, and workers join as new.

**Test.** `test_encryption_cannot_change_under_saved_graphs` and `test_issued_files_follow_a_change_of_encryption_and_outlast_a_forgotten_flag`.

**Cost.** Encryption can be changed only on an idle cluster.
