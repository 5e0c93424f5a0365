# V418: the script's seed, and its other changes to libraries, miss tasks

**Found by:** An audit of the documents.

**How it showed.** After `np.random.seed(0)` a task drew other numbers each time. After the script's `mimetypes.add_type`, a task gave `None`. A program that a task starts has the worker's variables.

**Cause.** None of these was sent or looked for, and the manual called them limits.

**Fix.** A seed travels with the settings. Each task finds the generator as the script left it, and the first that draws without seeding gets the serial numbers. Any other raises, until the script seeds again.
NumPy's generator shows that it was seeded. Python's does not, so we watch it from Tidegraph's import on. For a seed before that, the Mersenne Twister is run backwards for up to 20,000 numbers, and a short key shows in its first state.
The modules of botocore, aiohttp and the like that draw a pause before a retry get a generator of their own. Otherwise `random.seed(0)` at the top of a script would turn one throttled request into a failure.

**Cost.** A script that seeds, and whose tasks draw without seeding, now raises where it gave numbers that could not be repeated. That includes scikit-learn's models with no `random_state`. Only the first state after a seed is sent, since a loop that draws between its calls would otherwise give each new settings. The script's own later draws do not move on by those of the task.

**Test.** `tests/client/test_scripts_seeds.py`.
