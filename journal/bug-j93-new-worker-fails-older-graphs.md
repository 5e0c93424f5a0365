# J93: a newly installed worker fails older graphs

**Found by:** An independent tester.

**How it showed.** The only worker died, and its replacement had just been given the same versions. A published dataset was lost, since its library had "changed since this job was submitted".

**Cause.** Any file that was newer than the graph counted as changed.

**Fix.** The scheduler keeps a graph to the versions that workers report. So an installed file now counts only if it has changed since its worker looked them up.

**Test.** `tests/bugs/operating/newly_installed_worker_fails_older_graphs.py`.

**Cost.** A library that is installed again with other code under the same version number is not noticed once its worker has been restarted. A module on `PYTHONPATH` has no version, and still goes by the graph's age.
