# N200: a healthy task's working folder is set aside

**Found by** an independent tester.

**How it showed.** Two tasks called `makedirs(out, exist_ok=True)`, and the second ran a program with `cwd=out`. The first was killed. The program could not make its file, and its task failed.

**Cause,** by reading. The folder was empty, so undoing took it away. The one that is made in its place is not the program's.

**In 2cd11efb.** Right.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
