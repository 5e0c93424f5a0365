# What a module does to a library

## The problem

An own module travels as an image, and is not run again. So whatever its import did to a *library* stays in the script's process: a registered codec, a patched function, a switch in C.
A flag or a cache makes it worse, since it travels and tells the task that the set-up is done. Importing the module again had got these right, so the image made right programs wrong.

The first image read the source and warned. Of sixty programs chosen to hurt it, five were wrong with a warning and one silently.

## Options

| Option | Why not, or why |
|---|---|
| Watch the import as it runs | Most scripts import their modules before Tidegraph |
| Run the set-up's statements again in executors | Source would choose what tasks see, and a statement may also write a file |
| Send every difference in libraries' state | A cache and a setting look alike, and a library's own `initialised = True` would travel without its C state: the same bug again |
| Refuse on every such difference | Every library fills tables on first use |
| Refuse every call whose result is dropped | It refuses `joblib.dump` and `iris.save`, and cannot tell whether a guarded line has run |
| Let source say where to look, and compare that state with a new process's | Chosen |

No single rule knows. State alone cannot tell a cache from a setting, or see C. Source alone cannot tell what has run, or what a call does. Together they do most of it:

1. `own_source` finds what tasks will not repeat: a module's top, and statements behind a flag or a cache. It follows own functions, aliases and arguments to a place in a library.
2. The flag's present value says whether tasks would skip the statement. A blank one means that they run it themselves, as before.
3. `library_state` lists the variables behind that place. A new process imports the library and describes the same ones. A difference is a refusal.
4. Where the state is in C, or a setter shows no variable, nothing can acquit it, so it is refused.

Names remain in two roles. Lists of libraries whose effects travel save the new process for ordinary modules. Patterns such as `set_` and `register` say where to look harder.
One pattern says to look less: a function named for writing, such as `save`, is judged only by the variables that it names itself. Without that, `iris.save` was refused for the table of savers that it fills on first use.

What is common and has a getter is carried in the settings: options by convention, Python's own limits, and logging's levels and clock.

## What a call may set

At first a call whose result is kept was judged only by the lines of that one function, and NumPy and its like were trusted. That gave V150 and V161.
`library_writes` now follows a function's source through its package, with what each value may be and which parameters it came from. It lists the variables that the call may store in, and the new process says whether they differ.

A cache and a setting look alike as state, but not as code. A store is a *memo* if the variable is tested on the way, and the value comes from no parameter that the key does not. Counters, and what a `with` or a `finally` puts back, are left out too.

| Option | Result |
|---|---|
| Compare all of each library that a module calls | 95 variables of 15 libraries differed after an ordinary script, from process ids, clocks, the order of sets and first use. It also costs every script its imports again |
| Run the module again in a new process | It cannot be made harmless, and it would load the data again |
| Follow bytecode | Built. It took about 1.5 ms a function, nearly half of it in `dis`, and needed a model of each version's stack |
| Read a function again for each table that it is given | `re.match` took 3.7 s. A parameter now stands for itself, and the caller fills it in: 0.09 s |
| Follow without a limit | SymPy did not end in nine minutes. A call now reads 150 functions, the nearest first, and 12 calls deep |
| Follow the usual libraries as far | 0.3 to 1 s for `open_dataset`, `read_csv` or `DataFrame`, and they name variables that then need the new process |

So the usual libraries are read one call deep, and only where the result is dropped, the name is a setter's, or the call is a method of an object that the library holds. The setters that turned up in reading the top-level functions of NumPy, pandas, xarray, Dask, Matplotlib, seaborn and Zarr 20 calls deep all have such a form.

Of 78 variants that set a library up, 7 were missed at first. Of 37 ordinary modules, 3 were refused: for what `mimetypes.guess_type`, `multiprocessing.Value` and `psutil.virtual_memory` keep. All are mended, so those figures are the better guide to unseen programs.

## Texts that are run

`run_texts` works out what `exec`, `eval` or `run_path` was given, if that is a literal or a file whose path is made of plain steps. The text is then judged as if it stood at that line.

For any other, each text and file that the module names is judged as a branch that may not have been taken. It also has each library within its reach compared whole with a new process's: those that the module imports or holds, and those imported by files that it names. A difference counts if it holds own code, if a function of its module can set it, or if it is public and no memo. A second process, with every library imported, rules out what no two imports agree on.

## Libraries that we do not know

Reading missed a setting in compiled code, one that is stored as a memo would be, and one beyond its limits. So reading alone now acquits only the standard library and those in `usual_libraries`. A call of any other that has run is in doubt:

- If that library has compiled code, or uses another unknown one that has, the call is refused.
- Otherwise the library is compared whole with a new process's. Any difference is a refusal, unless every function of the package that names the variable fills it as a memo.

An unknown text is likewise refused if a library in its reach has compiled setters, or if it is a file that the module does not name.

| Sample | Refused |
|---|---|
| 282 modules of 13 packages for climate and weather from PyPI, taken for own modules | 3, each for a real set-up of a known library. None for doubt |
| 9 one-line modules that each use an unknown library in an ordinary way | 2: `cmocean` and `loguru`, which then joined the table |

The first sample calls few unknown libraries, and the second has no compiled one, which would always be refused. The comparison took 0.4 to 5.6 s on a crowded machine, once in a script.

## Set-ups that no call shows

An independent tester found three kinds that had no call or assignment for the source to show.

- **A class statement** (V181). No metaclass or `__init_subclass__` runs for a class of an image, so a library's table lacked the class. To refuse would have refused every holiday calendar and `YAMLObject`. `enrolments` reads no source: if an own class has a library's hook, it searches that library's variables for entries that hold an own class, and those travel with the module. A hook that stored something without the class in it, such as its name, was still missed. Now `hooked_classes` lists what an unknown library's hook may store in, and compares that with a new process's, leaving out the entries that travel. Any other difference is a refusal. To compare the whole library, as for a call, would have refused classes for what the script's use of it had changed. To send the differences would send a library's "done" without what it had done.
- **A table that objects share** (V182), as in `calendar.rules.pop(0)`. The module's live objects, and the classes that it calls, say which attribute names are a library's tables. Any attribute of such a name is taken for that table, and the new process says whether it has changed. `+=` on a table counts as a change.
- **What was excused whole** (V180). Assignments in `numba.config` now travel, and others in numba are judged. So are those in `sys.modules`. `logging.captureWarnings` travels with the loggers. A signal's handler is still neither sent nor refused, since most are for the script's own end; a task's `SIGALRM` then fails it.

## What failed

- The first version passed nearly all of the first 85 programs, which shared its author's blind spots. A second batch used a library whose names say nothing, and flags of more shapes: 24 of 68 were missed. They led to asking where a function stores its *arguments*, and to treating any conditional statement in a function with a memory as a suspect.
- Asking only whether a function binds a global refused `sympy.lambdify` for its counter.
- A closure that a module makes travels by value, so its task never imported the module and was not refused. Only the test on a real cluster showed that.
- Taking twelve installed packages for own modules found two endless searches, and refusals of `socket.inet_aton(x)` and the like. Compiled code that is given a local variable is now taken to work on that.
- To stop a refusal of `result[...] = x` after `numpy_groupies.aggregate`, we passed over callable variables. pint's registry is callable, and its contexts were silently lost again. A function that demands more than a key is now taken to make its result.
- The project's own helper modules were refused for an `ExitStack` in a function, for methods that were taken for flags, and for a function that nothing had called. A function that is meant for the script now counts only if the script names it.
- A test's helper was refused for `process.send_signal`, in a method behind `if self.process.poll() is None`, once anything had called `psutil.pids()`. That stores a private variable which the method can reach too. Outside a module's top, a known library is no longer read behind a method of an object that own code has made, unless the method has a setter's name.
- Each variable that differed had its whole package read again (N212), and `astropy.units.Unit` took over 130 s. A package's functions are now indexed once by the names that they use.
- Parsing every module cost 55 µs a line. Functions' bodies are now parsed only on demand, and a module that uses only listed libraries not at all.

## Cost

Processor time of `refusals` in one run on a busy machine. Fifty modules of seventy lines that use only NumPy and logging took 16 ms at first, and 0.04 ms after that.
Library-heavy code is slower: xclim's 39,000 lines, taken for own modules, took 2.3 s at first and 35 ms after. The new process costs the library's import, once: 0.1 s for the standard library, and 2.5 s for Iris.

## What it misses

A set-up in the script itself. One whose line is edited out of the file between the import and the first submission.
The table of known libraries rests on their habits, and not on a proof for each function of each release. One of them that sets compiled state behind a kept result, under a name that is no setter's, would be missed. No such function is known.
A few right programs are refused, such as a compiled setter in a branch at the module's top that was not taken. The comment `# tidegraph: script only` is for those.
