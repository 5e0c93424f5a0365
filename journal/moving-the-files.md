# Moving the source's files

## The problem

An independent review found that a folder said little about its code. `runtime/executor/` had 65 files in a row, of which about 20 ran tasks. `graph/`, which the manual called "Data", had S3 clients, `fsync`, a child process and the tool that patches libraries. The scheduler's policy was 41 files in a row.
Hooks on other libraries were in five folders, and nothing kept a new one from going into a sixth.

## What moved

One script made the move on the merged source, since several changes were under way. Journal files from before it give the old paths. `values/moved.py` has most of the old names, and `git log --follow` the rest.

| From | To |
|---|---|
| `graph/dask/`, `graph/order/numbering.py` | `integrations/dask/`, with `frames/` for dataframes' partitions |
| `graph/writes/` | `writes/` for turns, fences and staging. `integrations/writers/` for what knows a library's writer, with `zarr/` and `remote/` |
| `graph/safeguards/`, and hooks in `client/`, `runtime/executor/` and `graph/recipes/` | `integrations/safeguards/`, `in_client/`, `in_executor/` and `fsspec/` |
| `graph/compile/` | `client/compile/`, since only a client runs it |
| The rest of `graph/` that was no graph | `filesystem/`, `usercode/` and `library_hooks.py` |
| `runtime/executor/` | Its `files/`, `paths/`, `own_modules/`, `watching/` and `recorder/` |
| `core/scheduler/policy/` | Its `sharing/`, `placement/`, `assigning/`, `capacity/`, `copies/` and `health/` |
| Images of modules | `client/own_modules/` and `values/imaging/` |

| Old name | New name | Old name | New name |
|---|---|---|---|
| `heirs` | `subclass_lists` | `guests` | `extra_slots` |
| `namesakes` | `earlier_runs` | `guards` | `early_copies` |
| `bequests` | `drain_packs` | `policy/turn` | `step` |
| `bequeathing` | `drain_saves` | `turn_sharing` | `loop_sharing` |
| `lookout` | `path_checks` | `futures/relay` | `random_states` |
| `remains` | `former_values` | `forerunners` | `replaced_data` |
| `debts` | `owed_files` | `enrolments` | `class_registrations` |
| `sights` | `seen_files` | `lasting` | `weak_references` |

So a module's name has "turn" only for turns at writing, and "relay" only for the scheduler's. Classes, fields and prose keep the old words, as in `Pool.guests`. Some are in the saved state or the protocol, and renaming them is no pure move.

## Where we left the review's tree

- **`runtime/` stays.** Its folders already name their processes, and the manual gives `tidegraph.runtime.executor.current.CurrentTask`.
- **`values/` stays, and so do `graph/rewrites/`, `graph/exchange/` and `graph/once.py`.** See the next section.
- **`library_hooks.py` is not in `integrations/`.** `usercode/` lies below that package and has a hook of its own, which would make a cycle.
- **Policy has six subjects, not five.** The review's had cycles: `blocks` needs `fairness` and `limits`, and `crews` and `interrupting` need `stretches`. So handing out work is a subject above both sharing and placement.
- **`integrations/` is cut partly by process.** `graph/recipes/known_code.py` decides by a function's package whether a graph is harmless. With a folder for each library, hooks would have joined the packages that it trusts. We compared its verdict for every module before and after. It differs only for `numbering` and `large_merges`, whose functions no task holds.

## Pickles name modules

| Pickle | Who loads it | What we did |
|---|---|---|
| The scheduler's state | `eventlog/flat_pickle.py` | Nothing. It names only the model, the machine and the protocol, which stay. The digest of fields has no module's name |
| Recipes, settings, and the descriptions of jobs and datasets | Our own loaders | They go through `values/moved.py` |
| Tasks' results | The same | A result that is made again must have the stored fingerprint, which covers the names in its pickle. No table can mend that, so the modules that results name stay |
| What users pickle themselves | Plain `pickle` | No table reaches it, so the modules that it names stay |

For the last row we pickled 26 things under 0.3.0 with a client open: lazy arrays, datasets, frames and bags, marked functions, results and an error. They named `errors`, `client.progress`, `graph.once`, `graph.exchange` and `graph.rewrites`.
One more, the value of `to_zarr(compute=False)`, named `graph.dask.late_writes`. That did move, so such a pickle raises `ModuleNotFoundError`, as the changelog says.

A pickle also names a module as an argument: of `import_module` or cloudpickle's `subimport` for a function's global, and of `sentinels.revive`. The loader renames those too.

We considered an import hook for the old names, which would serve plain `pickle` as well. But it would keep every old path importable for good, and hide stale imports from the tests.
Loading everything through a Python `find_class` would copy each pickle first. So every pickle goes to `pickle.loads` first, and only one that fails for an old name is loaded again.
At first a search for the old names decided. CI caught its cost, as a job of large values that was no longer limited by spilling. It added 0.4 µs to a tiny pickle, 5% to a list of a million integers, and 25 ms to the 8 ms of 21 MB of text (processor time, the best of five on a busy machine).

## The contracts

One lets only `integrations/` import `library_hooks`. The other lets only it import a library's private names. import-linter sees no further than a library's top name, so that one is ours, in `tests/support/contracts.py`.
`pyproject.toml` lists the exceptions: files that mix a hook with another job, and would have had to be rewritten.

Neither contract sees a patch that is made by plain assignment, as in `values/subclass_lists.py` and `values/lent_orders.py`, or a private attribute that is read without an import.

## What a rewrite of names missed

The script rewrote imports and dotted names. `.ci/smoke` builds names from parts, and failed. These needed a change by hand too, and none would have raised an error:

- `known_code.py` has packages in a regular expression, and `client/recreating.py` and `paths/path_uses.py` match prefixes.
- Two modules find the package's root by counting folders up from `__file__`.
- `test_policy_only_chooses.py` listed the policy's folder without its subfolders, and would have checked three files of 41.
- `test_interrupted_calls.py` interrupts whatever is in one folder, which became two.
