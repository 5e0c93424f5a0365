# N93: `tidegraph release` ignores the settings file

**Found by** an independent tester. It looked for `./cluster.json` although `TIDEGRAPH_CONFIG` named another.

**Cause.** It was the only command that was not made with the common class.

**Fix.** It is now, at no cost.

**Tests.** `test_every_command_reads_the_file`, and `tests/bugs/operating/release_ignores_the_settings_file.py`.
