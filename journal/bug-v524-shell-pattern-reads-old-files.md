# V524: shell pattern reads old files

**Found by:** An independent tester.

**How it showed.** A task that runs a program on `out/*.csv` or on the folder, or reads with `pyarrow.json`, silently gets last night's files while the script's earlier job writes tonight's. With the exact name it is refused.

**Cause.** `early_reads` compares only whole words, and lists readers by name.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/task_with_a_shell_pattern_reads_last_nights_files.py`, run by hand.
