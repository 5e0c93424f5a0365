# V35: an array and its view come apart in one `delayed` argument

**Found by:** An independent tester.

**How it showed.** A model kept its weights as a view of its parameters. A task changed the parameters, and the weights stayed as they were, once the array was over 16 KiB.

**Cause.** A large array inside a literal is sent by itself, so that many literals can have it in common. That happened before the pickler noted it, so the search for shared memory never saw it.

**Fix.** It is noted first. If it overlaps another, they become views of one memory, and that memory is what is sent by itself (`graph/recipes/literals.py`). Views that are two separate arguments still arrive as copies, as the guarantees say.

**Test.** `test_large_views_in_one_argument_stay_together`, `test_their_memory_is_sent_once_for_many_objects` and `tests/bugs/client/large_views_in_a_delayed_argument_come_apart.py`.

**Cost.** Such a literal is pickled twice. A large array that shares memory with a pandas object beside it now arrives read-only, as a small one did.
