# V418: the script's seed, and its other changes to libraries, miss tasks

**Found by:** An audit of the documents.

**How it showed.** After `np.random.seed(0)` a task drew other numbers each time. After the script's `mimetypes.add_type`, a task gave `None`. A program that a task starts has the worker's variables.

**Cause.** None of these was sent or looked for, and the manual called them limits.

**Fix.** A seed travels with the settings. Each task finds the generator as the script left it, and the first that draws without seeding gets the serial numbers. Any other raises, until the script seeds again.
NumPy's generator shows that it was seeded. Python's does not, so we watch it from Tidegraph's import on. For a seed before that, the Mersenne Twister is run backwards for up to 20,000 numbers, and a short key shows in its first state.
A first version looked at the generator only as a task ended. A tester saw that a task which drew and then seeded was not counted, so that all members silently had the same numbers. Each seeding in a task is now seen as it happens, and so is a state that is put back.
The modules of botocore, aiohttp and the like that draw a pause before a retry get a generator of their own. Otherwise `random.seed(0)` at the top of a script would turn one throttled request into a failure.

**Cost.** A script that seeds, and whose tasks draw without seeding, now raises where it gave numbers that could not be repeated. That includes scikit-learn's models with no `random_state`. Only the first 16 states after a seed are sent, since a loop that draws between its calls would otherwise give each new settings. The script's own later draws do not move on by those of the task.

**Test.** `tests/client/test_scripts_seeds.py`.

## Assignments in a library

The script's bytecode shows each statement of the form `library.name = value` or `library.TABLE["key"] = value`. Whatever is at that place travels as a setting (`usercode/assignments.py`). That needs no judgement of whether tasks want it, and so refuses nothing. A script without such a statement pays for one search of its code.

Only data, what a name finds and the script's functions are sent. A script's class would be another copy than its graph's, and a library's displaced function would take its globals along. Those give the warning of any setting that cannot be sent.
A library that is first imported under such a graph may take a function by `from library import name`. That is put back with the rest. Anything that it worked out from the value stays.

**Test.** `tests/client/test_scripts_assignments.py`.

## Variables that a shell script names

As a task starts a program, its command and the analyst's scripts among its arguments are searched for `$NAME` and `environ["NAME"]` (`usercode/commands.py`). Such a variable is removed if the analyst lacks it, and the task raises if hers was withheld. Credentials stay the worker's. It costs a read of each script.

**Test.** `test_a_shell_script_has_the_scripts_variable_or_its_task_raises`.

## What is still open

`tests/bugs/test_scripts_changes.py` shows these. The rule for seeds also refuses some right programs: N624. `np.random.set_state` with no `seed` was mended with [N636](bug-n636-a-seed-of-none-has-tasks-refused.md).

**The script's changes to a library by a call.** Four common ones [now travel](faithful-images.md#common-set-ups), whoever makes them. For the rest we tried judging a script as a module is judged, on twelve short model-written scripts. It caught both that tasks needed, in 0.4 and 0.9 s. It also refused six of the ten whose tasks needed nothing: for a color map, a start method, rich's tracebacks, a boto3 session, a locale, and a call of fastavro. A script does much that is only for itself, so that would fail ordinary programs. To refuse only graphs whose code names the changed library would spare most of those six, and is the next thing to try.

**Variables that compiled code reads, or a script that another one starts.** A shell copies its whole environment as it starts, so no tracer can see which name it uses. That leaves rules that need no such knowledge. To send every variable would put each analyst's keys on the scheduler. To refuse a program whenever any variable differs would refuse all. To take the worker's variables away would make this half right, but compiled libraries find their data by those, as with `UDUNITS2_XML_PATH`.
