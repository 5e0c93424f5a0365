# N25: a generator that each task reseeds is refused

**Found by:** An independent tester.

**How it showed.** Tasks that set `rng.bit_generator.state` to the state that it had in the client raised when they drew.

**Cause.** The fix of K8 took an equal state to mean that it had not been seeded.

**Fix.** The copy's bit generator notes that its state was set. One from another library than NumPy still goes by its state.

**Test.** The case "state set" of `test_code_that_is_right_is_not_refused`.
