# N221: the top of a folder for data cannot be emptied by `os.remove`

**Found by** an independent tester.

**How it showed.** A loop removed each name that `os.listdir` gave for the top of a folder for data, and raised at `.tidegraph`.

**Cause.** [That folder lasts](one-lasting-folder.md), and no listing of the script's can be filtered.

**In 2cd11efb.** There was no such folder at the top, by reading.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
