# N63: generators that are seeded before each draw are refused

**Found by:** An independent tester.

**How it showed.** Tasks were refused that seeded their module's `random.Random` through `seed = own.seed`. So were pure `delayed` calls between which the script set a `Generator` back.

**Cause.** The fix of [K8](bug-k8-shared-generators.md) changed the first one's class after that method had been bound, so the seeding was not seen. The second is [N39](bug-n39-unused-draws-are-refused.md), which [V42](bug-v42-named-calls-repeat-numbers.md) extended from plain calls to named and pure ones.

**Fix.** A module's generator is left alone if its `seed` or `setstate` is bound elsewhere.

**Still open** for the `Generator`, for N39's reason. V42's fix stays, since without it a loop that does not set the state back is silently wrong.

**Test.** `test_a_modules_generator_may_be_seeded_through_an_alias`. `tests/bugs/client/reseeded_generators_are_refused.py` is expected to fail for its `Generator`.

**Cost.** Such a module's generator is not watched, as is listed under K8.
