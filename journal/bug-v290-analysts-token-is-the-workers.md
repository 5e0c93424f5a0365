# V290: an analyst's setting that looks like a credential is the worker's

**Found by** an independent tester.

**How it showed.** The script and the worker each had their own `APP_TOKEN`. Dynaconf, environs, Click's `auto_envvar_prefix` and an installed class for pydantic-settings all gave a task the worker's, with no error. If only the script had it, they took their default. `load_dotenv()` in a task skipped such a line of its file, since it found the worker's.

**Cause.** [V183](bug-v183-library-reads-the-workers-variable.md) trusted every library for every name that looks like a credential. That was a guess from a name.

**Fix.** Such a name is the worker's only for a library whose code spells it out, which was already the rule for `*KEY`. So is `PROJ_*`, which may be a project's prefix. Otherwise the library sees what own code sees: the serial value, or an error with the remedy. No value leaves the client for this.

| Option | Verdict |
|---|---|
| Send what a scan would match | The prefix is not known, and these are keys |
| Trust no library for a credential | It takes away the keys that operators give workers for a data service's client, and refuses each analyst who also has their own |
| Trust a library for a credential that it spells out | Chosen. One that builds its own key's name needs `--machine-variables`, unless it has a listed prefix such as `AWS_` |

**The same trial** ran 77 small scripts against a worker with other variables, and compared each with its serial run. It found three more ways to a worker's value, all mended: a `ChainMap` over `os.environ`, a library that is given it among `*args` as Jinja's `render` is, and own code's `donfig.Config`. A nested field for pydantic-settings raised, and is now sent like any other field.

What still differed is what the manual lists: a credential that the library spells out, `FSSPEC_*`, `DASK_*` if a task collects them again, and a computed name in a pool's fresh process.
Of six keys in the client's shell, the two that scripts named were in the scheduler's state and in no other file. The other four were in none.

**Test.** `tests/cli/test_cli_libraries_variables.py`.
