# Faithful images

## The problem

[An image](modules-as-an-image.md) trusted every pickle, and passed over what it could not copy. Independent testers then found eight kinds of silently wrong copy in one hour, V410 to V417. The rule is now: copy what is known, check the rest, and otherwise refuse.

## What a check can see

We pickled about 150 objects of 30 common libraries, and compared each copy's class and plain attributes with the original's, at every depth.

| Difference | Objects | What we do |
|---|---|---|
| A related class | SciPy's `Normal`, and a NumPy dtype that has two names | A relative is refused, other than a dtype. `Normal` is now made rightly |
| An unrelated class | Iterators, and our own helpers | Nothing, since that is on purpose. A first version refused these, and with them every set |
| A private attribute | Caches, a figure's number, and a masked array's hard mask, which the codec already keeps | Nothing. To set one would give a copy the "ready" of a handle that it lacks |
| A public attribute is missing | An image's format and frames | It is added, as before. It now also replaces what a constructor has set |

The check runs in the executor, as the copy is made. To make a trial copy in the script would run a library's constructor and `__del__` on handles that the script is using.
**No check sees state that only C code has,** such as a geometry's grid. Such a loss has to be known, and `lossy_pickles` lists those that are.

## A hash that is kept

| Option | Verdict |
|---|---|
| Refuse every such object | It refuses each frozen dictionary that caches its hash |
| Give a new object the stale hash of an equal one in the image | It needs no formula, but each miss compares with every object, and `__eq__` may look at the hash too |
| Evaluate the statement's source again | Executors may lack the source, and results need it too |
| Try formulas, and keep one that gives the very number | Chosen. A match of 64 bits is no guess. With no match, an image refuses |

Mending only the image would have broken right programs: an argument kept the script's hash, and so matched the module's stale keys. So all values follow the recipe.

## Other projects' tests

`tests/support/foreign_suites.py` has a script collect a project's tests, which makes the project and its tests own modules. Each file then runs in a task, and the outcomes are compared with a serial run's.
We took 30 pure-Python projects' source releases, and ran them with no network. Four ship no tests. Those of `portion` and `jmespath` do not run uninstalled, and `intervaltree`'s take over 200 s. This counts the other 23's tests that pass serially:

| | Serial result | Refused | Different |
|---|---|---|---|
| 0.4.0 | 8,741 | 1,951 | 166 |
| Now | 9,042 | 1,816 | 0 |

Of those refused now, 1,382 are all of transitions', and 266 all of natsort's. So 21 projects were really tried.

The differences were of six kinds that no tester had found:

| Seen in | Cause | Now |
|---|---|---|
| sqlparse | An object of an own subclass of `tuple` was copied once for each part that held it, so `is` failed | Every object of an own class is shared |
| glom | A table by `id` had the script's addresses | A number that is the address of something in the image becomes the copy's |
| glom | A function with no `__module__` was pickled by a name in its own half-loaded module | It goes by value |
| cachetools | A default of `random.choice` was another bound method | It goes by its name |
| isodate | An own `tzinfo` looked for a global as it was loaded | It is copied without its hooks |
| isodate, marshmallow | A stand-in's refusal of `isinstance` was not noted, so a handler could hide it | The run fails |

They also showed two needless refusals: `Mapping.register(OwnClass)`, which shut out all of pyparsing, and a generic class that holds its own alias, in flexparser. Both are mended.
The refusals that remain are of generators among a test's parameters, of real set-ups of pytest and Hypothesis, and of two false ones: `@mock.patch` on a function, and an assignment in transitions that is taken for one to `asyncio`.

CI runs the suites of donfig, flexcache and flexparser, whose wheels have their tests.

## Common set-ups

A module that called `tqdm.pandas()`, loguru's `add` or `yaml.add_constructor`, or set `iris.FUTURE`, had every task refused.

| Option | Verdict |
|---|---|
| Run a known statement again in executors | Its arguments may have been rebound, the script may have undone it, and nothing would undo it for the next user |
| Read the result from the library, with the other settings | Chosen. It is exact, it is undone, and it serves the script's own calls too |

It takes a reader for each library, and a capture of the settings takes 1.3 ms for 1.1, in one run on a busy machine. PyYAML's tables are compared with those of new copies of its modules. loguru's handlers travel with new sinks, and a file's lines go through `logging`, so that they are never undone.

## What remains

- A table that is keyed by `hash(x)` itself, or by the `id` of something that no module holds. On a Python that is not position-independent, built-in classes lie at addresses that may as well be data, and are left alone.
- A library's marker that is an empty list or dictionary, or an attribute of its class other than a plain `object()`.
- `sys.modules` lacks a package's submodule until a task has looked into it.
