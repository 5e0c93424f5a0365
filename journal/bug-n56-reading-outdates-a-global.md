# N56: reading a large global makes a kept function raise

**Found by:** An independent tester.

**How it showed.** A kept function that named a `Dataset` of 3 MB said that it had changed.

**Cause.** The fix of [V24](bug-v24-functions-come-back-as-copies.md) took any change of a global's pickle for a change, and pickles show caches.

**Fix.** A global that is too large to send again raises only if it was bound to something with another digest, or one of its arrays was overwritten. Otherwise the function keeps its copy. Binding it to an equal value that is too large for a digest still raises.

**Test.** `tests/bugs/client/reading_a_global_outdates_it.py`.

**Cost.** Any other change in place to a global of over 2 MiB is missed, as it was before that fix.
