# An analyst's modules as an image

## The problem

Fourteen of thirty listed wrong answers had one cause. Each executor imported the analyst's module again, and [we then patched it](modules-as-the-script-has-them.md) to look like the script's.
That meant deciding from names and source which values were settings, caches or each process's own, and which effects of the import to suppress. A getter named `folder()` gave 4 files of 4, and named `workdir()` none. Two of the fourteen were made by fixes for others.

## Options

| Option | Result |
|---|---|
| Go on patching | Of 79 bug scripts, 64 right, 6 loud and 9 silently wrong |
| Send functions by value, and refuse any module that has changed | Refused 27 of 44 scripts |
| One pickle of all own modules | 73 right, 4 loud, and 2 that demand an edit without a reload. Any change sent everything again, and every task imported every module's libraries |
| One pickle a module, merging those that share an object | Not built. Every module shares something with `config`, so a project is one group again |
| Several pickles a module, of which later ones refer into the memos of earlier ones | Chosen |

## How it works

Each module has three parts: numbers and short texts, definitions, and other values. A part's pickler is told the id of every shared object that an earlier part holds, and writes its index in that part's memo. So sharing survives, the parts form no cycle, and a module needs only those that it imports or refers to.
The collector's view of containers, functions and classes shows whether a part has changed. Only libraries' objects are pickled to tell. Pieces of 64 kB or more go through the scheduler's store by digest.

The time of one call in ms, from submit to result, with one worker and a module of 20 functions and 2 dataclasses. Each cell is the range of three alternated runs on five cores of a busy machine.

| Beside | First call: before; now | Unchanged: before; now | One number changed: before; now |
|---|---|---|---|
| That module | 125-244; 163-225 | 9-12; 12-14 | 14-16; 22-32 |
| A global of 200 MB | 512-800; 1,723-2,017 | 34-42; 38-43 | 65-70; 49-55 |
| 50 such modules | 1,337-2,315; 754-1,017 | 17-21; 20-21 | 120-149; 183-195 |

A graph of only libraries' code takes no image, so its cost does not depend on the modules. With own code the first call still grows with them, since a task may import any by name.

## What surprised us

- **A pickle forgets which numbers are one object.** `def f(x=NODATA): return x is NODATA` was right with an import and wrong with the first image. A number or text that is a global now goes by its place.
- **Modules that were only alike needed each other,** through `NoneType`, dataclasses' empty metadata, slot wrappers and `re`'s cache. That would have spread one module's refusal to all. Only objects whose identity can matter are shared now.
- **A package holds its submodules,** so loading it loaded everything. One that its `__init__` does not import is now loaded when it is asked for.
- **Unpickling runs code.** An own `__reduce__` lost the script's changes, and msgspec ran `__post_init__` twice. Own hooks are now used only to get past what cannot be sent, or a kept hash.
- **A library may keep a plugin** from an earlier image. We thought of refilling the old module in place, but the library would still hold the old classes. The executor makes way for a new one instead.
- **A library's `__init_subclass__` does not run,** so its registry lacked the class. We look for the class in that library's containers, and enter the copy there.
- **Leaving `None` out of a cache** let a getter set a library up again, but also let it drop a table again. All entries travel, and [a set-up is refused](set-ups.md).
- **Keeping what did not change** across images would save reloading, but a task's cache in one module may rest on another's number. All start afresh. Numba keeps its compiled functions anyway.
- **A broad `except` turned a refusal into a default.** The executor now notes each refusal, and fails the run at its end.
- **An independent tester found 8 of 52 new programs silently wrong:** attributes that a library's pickle drops, Matplotlib's epoch and color maps, SQLite's pragmas and functions, and a read-only array that had been thawed. Each is now carried or raises.
- **A graph outlived its copy of the modules.** An executor kept three images, and none of 0.3.0's. A graph that came back after others still had its functions from the dropped copy, so `x is MISSING` was false, and an enumeration was pickled by value. That showed only as a stored dataset that could not be made again, in two runs of five. An open graph now holds its copy.
- **A `jitclass` cannot be pickled,** nor can a compiled function that names one. The image makes it again from its base and its fields. Its objects, and one that is another's field, still raise.
- **SQLite's `detect_types`** has no attribute. The first draft read it at a fixed offset. A probe connection now shows where it is.

## Jobs that 0.3.0 saved

They describe values to be matched, and hold no code. `old_modules` imports the module, refuses an import that would destroy a file, and restores the described values in place. It does not see a file that C code overwrites. A first version refused any edited module, which would have stranded a dataset for an added comment. It now compares each function's checksum.

## What remains

- **V106, the order of sets.** [The second attempt below is now used](hash-secret.md). The analyst's own code is compiled again to put a new set in a lent order, which the values show. Two ways to reach libraries' code were built as spikes, and tried on `set()`, `frozenset()`, a comprehension, `|` and `keys() &`:

  | Attempt | Forms reached | Cost on a busy machine | Why it is not used |
  |---|---|---|---|
  | Replace the `__init__` slot of `set` | 1 of 5 | Each `set()` takes 2.3 µs for 0.6 | It writes into a core type, and closes little |
  | Start a fresh Python, and have its tracer answer `getrandom` with the script's 24 bytes | 5 of 5 | 3.1 processor seconds an executor, to import the usual libraries | See below |

  The second is the whole cure for text. But a module may keep only what it worked out from an order, so every script whose modules make any set would need it. On 24 slots that is 75 s a script, where a night of sixty takes about 1,050. It also needs tracing, and one script's graphs would have two secrets. Using it only where a list shows a set's order would be cheap, but would leave short lists and worked-out values as they are.
- **V83, `is` on a global that was not sent.** [Most of this is now mended](bug-v83-unsent-globals.md#what-was-built-from-it). Small integers are sent, and any object that the image holds is found there. A float or a large integer has no identity in a pickle, so it is found by its place in its container. One that is held twice arrives as two.
  Making each such number a shared part of the image would mend that, but `for x in config.LEVELS` would then change the image at every turn. C code reads the dictionary itself. Another script's names are unknown, and raising for each absent one would refuse a helper that only asks whether a flag is set.
- **The source is not 2,000 lines shorter.** The matching went, 3,779 lines in whole files. The spike needed 1,350 to replace it, but left programs wrong or refused that had been right: sets' orders, seeds, old jobs, plugins, registries and open files. With those, the split and [the refusal of set-ups](set-ups.md), the source is about 900 lines longer. Without that refusal it is about 400 shorter.
