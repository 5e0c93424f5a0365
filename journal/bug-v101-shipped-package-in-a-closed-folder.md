# V101: a shipped package gets a `__file__` that tasks cannot read

**Found by:** An independent tester, in the fix for T152.

**How it showed.** A package was shipped from a folder that is closed to tasks. `pkgutil.iter_modules` beside its `__file__` silently found no plug-ins, and `pkgutil.get_data` raised. Without a mount namespace, that raised for an open folder too.

**Cause.** `shipped.send_home` asks only whether the file exists, which confinement does not hide. And an archive's loader cannot read a path outside the archive.

**Fix.** A module gets the script's `__file__` only if the executor can open it and list its folder. A package in an archive in memory keeps its own, as before T152's fix.

**Test.** `tests/bugs/isolation/shipped_package_is_sent_to_a_closed_folder.py`, also with `--data` and `--in-memory`.

**Cost.** None.
