# V65: two ways in which a task missed a script's global

**Found by:** An independent tester, as what was left of V58 and V24.

**A helper's look.** A function is sent the names of the globals that it lacks only if its own code reflects. A helper in a module that reads its caller's frame finds none, and takes its default.
Sending the names with every function would close it, but would make each function's pickle grow and change with the whole notebook. That was not tried.

**A private attribute.** pandas, SciPy and xarray fill theirs when they are only read (N56), so a change there is ignored in a global that is too large to send again, apart from a short list of names.

Both are ours, and not limits of every parallel system.

**Tests.** Two in `tests/bugs/test_admitted_answers.py`, `tests/client/test_reflection.py` and `tests/values/test_outward_digests.py`.

**Narrowed.** A cache is filled, but does not change. So a private number or text that was there, and differs, now counts as a change. One that was `None`, or a container, still looks like a cache.
For the helper we weighed sending the names once with each graph's environment. That would change with every new variable in a notebook, and a helper may be imported in mid-task. It was not built.

## How it ended

**The look raises.** Each graph now carries the script's names, outside the key by which an executor keeps its imports. An executor replaces the descriptors `f_globals` and `__globals__`, as it does `__subclasses__`.
When code reaches a script function's globals through either, they first get a stand-in for each name that was not sent. `None`, `True`, `False` and imported modules arrive as themselves, since `is` cannot be intercepted.

Giving every copy its stand-ins was the first design, and was dropped on reading pandas: `query("x > 0")` calls `isinstance` on any global `x` of its caller, so an ordinary program would have been refused.
For that reason pandas, Dask, numba, the picklers and the standard library get no stand-ins. They raise when they miss a name.
A subclass of `dict` for the globals would raise sooner, but costs a Python call for each use of a built-in.

Not seen: C code that reads a frame's globals without the attribute, and a function that another script made.

**The list of attributes is turned round.** It named the private attributes that are no caches, so an unknown one was silent. It now names the caches, so an unknown one is loud.
The old rule had also missed, by its code, a change of an array's shape or a variable's `dims` in place. The comparison of sets of buffers and atoms is gone.

Right programs that are now refused (N62): a function inside kept data names a global of over 2 MiB, which is then loaded from its file or computed in place, or fills a cache that is not listed.
A load cannot be told from an assignment to `values` without reading the file again.

The first look at a global hashes its arrays twice. That and the names were not timed.
