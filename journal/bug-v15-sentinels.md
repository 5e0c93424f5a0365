# V15: a module's sentinel loses its identity

**Found by:** An independent tester.

**How it showed.** After `importlib.reload`, and always for an attribute of a class, `value is MISSING` was false in tasks.

**Cause.** The table of sentinels was rebuilt only when the set of modules changed, and had only globals.

**Fix.** A name is checked before it is used, a reload counts as a change of modules, and classes are searched too.

**Test.** `test_a_sentinel_is_itself_in_a_class_and_after_a_reload`.
