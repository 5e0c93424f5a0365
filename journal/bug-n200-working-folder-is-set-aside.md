# N200: a healthy task's working folder is set aside

**Found by** an independent tester.

**How it showed.** Two tasks called `makedirs(out, exist_ok=True)`, and the second ran a program with `cwd=out`. The first was killed. The program could not make its file, and its task failed.

**Cause,** by reading. The folder was empty, so undoing took it away. The one that is made in its place is not the program's.

**In 2cd11efb.** Right.

**Fixed.** A recorder reports a folder that its run tries to make and finds there. That folder stays when its maker is undone.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
