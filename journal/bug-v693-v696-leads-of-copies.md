# V693 to V696: leads about copies, reproduced

**Found by** developers, by reading. Each was then run beside a serial run and 0.4.0, which gives the same wrong answers.

| Bug | How it showed | Cause | State |
|---|---|---|---|
| V693 | `hash("a") in TABLE` was false in a task. An argument that keeps `hash(name) ^ 5` was missed in a set | Text hashes otherwise in executors, and a number does not say where it came from | Open. An image refuses such an object. To refuse an argument would fail all the tasks that never hash it |
| V694 | A script's function missed a helper's change to a module's object that holds a generator | The object goes by value, so that its pickle shows whether the generator was seeded again | Open |
| V694 | A returned closure missed the script's later change to a global that its task had changed | It carries the task's copy, which is right until then | Open. The two changes cannot be merged |
| V694 | `x is argparse.SUPPRESS` was false for an argument | The C pickler never asks about a text | Open. Only the slow pickler could see it |
| V695 | Two clients of one script drew the same number | Draws are compared among one client's tasks | Open. To refuse the second would also fail scripts whose first drew nothing |
| V695 | Members that drew and then seeded had the same number | Only the script's seed has bits that hear of a task's seeding | Open for a module that only tasks import. A module's own `Random` raised |
| V696 | An old SQLite connection read the file that a newer one had open | Any descriptor of that name passed for its own | Fixed: SQLite is asked whether its file has moved |
| V696 | `Sized.register(C)` after the first call missed tasks | Only parts with abstract classes watched the registrations | Fixed: all parts with classes do |

**Cost.** After any such registration, as by an import, the modules' classes are pickled again once.

**Test.** `test_so_it_is_beside_a_connection_to_the_new_file` and `test_a_change_reaches_tasks`. The expected failures are `test_a_copy_passes_for_the_original`, and three in `tests/bugs/test_scripts_changes.py`.
