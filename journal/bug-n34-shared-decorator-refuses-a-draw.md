# N34: the only draw from a generator is refused if two methods share a decorator

**Found by:** An independent tester.

**How it showed.** Two methods of an object that holds a generator were tasks. Only one drew from it, and that raised.

**Cause.** The fix of K8 guessed which tasks would draw from their code, which here was the decorator's. Two partials of one function looked alike too.

**Fix.** Nothing is guessed of a generator that is inside an object. A task that draws from one asks the scheduler whether another has: see [K8](bug-k8-shared-generators.md).

**Test.** `test_the_only_task_to_draw_from_a_state_may` and `tests/bugs/client/decorated_methods_refuse_the_only_draw.py`.

**Cost.** K8's.
