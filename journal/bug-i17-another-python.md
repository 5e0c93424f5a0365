# I17: tasks can change a Python that is not their worker's

**Found by:** An independent tester, by reading the code.

**How it showed.** A confined task left a `.pth` file in a second virtual environment of the same Unix user. The next Python to start there ran it unconfined, as a newer worker would during an upgrade.

**Cause.** A worker makes its own Python read-only, and knows of no other.

**Fix.** None. The scheduler could pass on where each worker's Python is, but a new one is installed before any worker runs it, and a task can change it meanwhile. Nothing in the cluster can know of it by then. Making the folder above the worker's own read-only would cover environments that lie side by side, but that folder is often the project's or the home folder, where tasks write their results. Neither was built. A Python that belongs to another user is safe from workers that are not root, as `docs/security.md` and `docs/operating.md` say. So is one that was given to `--hide`.

**Test.** `test_a_task_cannot_change_the_python_of_newer_workers`, in `tests/bugs/test_admitted_gaps.py`, passes with `--hide`, and is expected to fail without.

**Cost.** None.

**Closed since,** by [allowing folders](confine-by-what-is-allowed.md). Another Python is not writable unless it lies in a data folder. There, those in the working folder and beside the worker's own are read-only if they exist as it starts. The tests above must now pass.

**Tried and undone.** Workers looked two levels into each folder for data, and made the environments there read-only. Every executor then had to look those up, so a hung data mount stopped all of them (H84).
The search was then tried on local disks alone. That protected the test's environment, but H84's script hung again, since its storage is mounted over the folder afterwards. Storage would need a gate for each mount that has an environment, and environments made later would still be open.

**Still open** for such environments, and for plain modules, which nothing tells from data. `test_a_task_cannot_change_a_colleagues_environment` is expected to fail.

| Weighed | Why not |
|---|---|
| Search again while the worker runs | A task that builds an environment would find it read-only halfway, and a thousand workers would keep listing shared storage |
| Protect each environment that a client names | It is open until its first use, and an analyst could freeze a colleague's folder of results |
| Refuse an `environment=` that tasks can write | It fails closed, but refuses the usual use: every environment in the tests and in chaos is such |
| Do so with Landlock alone | The folders above it could take no new files |
| Have the recorder refuse changes below a `pyvenv.cfg` | It needs no search, and would pass the test. But it guards only against accidents: a task can ask the recorder to exempt it, or swap the path after it has been read. It would also refuse a task that adds to an environment which an earlier task built, and says nothing of plain modules |

All tasks are one Unix user, and nothing records whose a folder is. So a task that changes a colleague's module makes the same calls as one that changes its own analyst's. Closing this needs an account for each analyst, or folders for data that are given to each.

