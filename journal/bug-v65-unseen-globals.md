# V65: two ways in which a task still misses a script's global

**Found by:** An independent tester, as what was left of V58 and V24.

**A helper's look.** A function is sent the names of the globals that it lacks only if its own code reflects. A helper in a module that reads its caller's frame finds none, and takes its default.
Sending the names with every function would close it, but would make each function's pickle grow and change with the whole notebook. That was not tried.

**A private attribute.** pandas, SciPy and xarray fill theirs when they are only read (N56), so a change there is ignored in a global that is too large to send again, apart from a short list of names.

Both are ours, and not limits of every parallel system.

**Tests.** Two in `tests/bugs/test_admitted_answers.py` are expected to fail.

**Narrowed.** A cache is filled, but does not change. So a private number or text that was there, and differs, now counts as a change. One that was `None`, or a container, still looks like a cache.
For the helper we weighed sending the names once with each graph's environment. That would change with every new variable in a notebook, and a helper may be imported in mid-task. It was not built.
