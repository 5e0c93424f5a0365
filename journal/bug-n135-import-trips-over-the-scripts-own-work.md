# N135: an import trips over the script's own work

**Found by** an independent tester.

**How it showed.** A module read last night's Parquet table as it was imported, and the script replaced that table with `to_parquet(overwrite=True)`. The graph failed, and neither table was left, so the next run cannot import the module either. A module that exits if its output folder exists and then makes it, or that creates a marker file exclusively, fails every task too. Serially all three work.

**Promise.** A right program is refused, and its old table is lost. The manual says only that the import runs again.

**Cause.** `Replay._execute` repeats the import against the files as they are now, after the script's own import has made its folder and the overwrite has emptied the table. An exception there is fatal, though the script's values would have replaced what it was working out.

**In af1c33f2.** It fails there too.

**Fix.** If the import fails in a statement that only tests paths, makes folders and complains, it goes on from the next (`executor/import_resumes.py`). That mends `--guard`.

**Still open.** Any other statement may have had more to do, so leaving it out could give a wrong answer in place of an error. And the overwrite empties the table in the client, before any executor imports the module.

**Test.** `tests/bugs/analyst/import_trips_over_the_scripts_own_work.py`, and with `--guard`.

**Since.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.
