# N221: the top of a folder for data cannot be emptied by `os.remove`

**Found by** a review.

**How it showed.** A loop removed each name that `os.listdir` gave for the top of a folder for data, and raised at `.tidegraph`.

**Cause.** [That folder lasts](one-lasting-folder.md), and no listing of the script's can be filtered.

**In 2cd11efb.** There was no such folder, as the changelog says.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
