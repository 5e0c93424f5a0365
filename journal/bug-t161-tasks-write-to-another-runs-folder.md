# T161: tasks write to another run's folder

**Found by** an independent tester.

**How it showed.** A module made a folder for the run, named after the time or the next number, and opened a log, a table and a memmap in it. Each executor made a further folder. What tasks wrote to those files went there, so the script found zeros and an empty table, with no error. A `latest` link made by `ln -sfn`, and the newest folder by name, led to no results.

**Promise.** Promise 1, and the manual's rule that tasks see your own modules with the values that your script has at submission.

**Cause.** `spared_files` lets the repeated import make what is missing, and its name for the folder is new. Matching then gives the path the script's value, but leaves the files that were opened under the executor's, and the folder stays.

**In af1c33f2.** It is wrong there too, and the tasks' other files are scattered as well.

**Fix.** A lone `ln` over an existing link is left out, which mends `--latest`. The rest is open.

**What failed.** When the repeated import would make a path from a global that differed from the script's, we gave it the script's path at once. That passed this script, and was undone. An independent tester showed that scratch files which are named by a pid or a UUID were then shared by all executors, with wrong answers. And every task failed if the import also made a link, a Zarr array or a file of mode `x` in the script's folder.

**Test.** `tests/bugs/analyst/tasks_write_to_another_runs_folder.py`, and with `--latest`.

**Since.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.
