# I32: a list of paths to hide hides nothing

**Found by** an independent tester. With `hide = ["/a", "/b"]` in the settings file, a task read and overwrote both.

**Cause.** Every value in the file was turned into text with `str`, so the list became one relative path.

**Fix.** Each setting says what it takes from a file (`Setting.from_file`). Paths, resources and other programs' arguments take lists, and the rest refuse them.

**The same mistake elsewhere.** Each of these was accepted, and did not do what it said:

| As typed | Now |
|---|---|
| `--hide /a --hide /b`, and likewise `--data`, `--read-only`, `--resources` and Slurm's options | All count |
| Paths with commas, spaces or quotes between them, or a pattern | Refused, unless a path has that very name |
| `state-dir = false`, `confine = ""`, `data = []`, a size of `0.5`, a second `--config` | Refused |
| `hide` with `confine = false`, or `--state-mirror` with `--no-state` | Refused, unless the switch comes from a stronger place, such as a flag over the file |
| `TIDEGRAPH_HIDDEN` | Refused. A variable that is like no setting's is only mentioned, since Kubernetes and sites define some |
| `hide` under `[worker]`, for `tidegraph up` | Refused |
| `hide` in the file that `tidegraph slurm` is given | Its workers are given that setting |

**Cost.** Some settings that were accepted are now refused.

**Tests.** `tests/cli/test_cli_typed_settings.py`, and `tests/bugs/operating/settings_list_hides_nothing.py`.
