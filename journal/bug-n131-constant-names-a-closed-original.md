# N131: a shipped package's `HERE` names an original that tasks cannot read

**Found by:** An independent tester, in the fix for V88.

**How it showed.** A package had `HERE = Path(__file__).parent`, and was shipped from a folder that is closed to tasks. They raised as they read its files there. Going by `__file__` in the function worked.

**Cause.** `executor/module_matching.py` gives such a global the script's path if that exists, which confinement does not hide.

**Fix.** The global keeps its shipped path unless the executor can read the script's (`shipped.can_read`).

**Test.** `tests/bugs/isolation/shipped_packages_constant_names_the_original.py`.

**Cost.** None.
