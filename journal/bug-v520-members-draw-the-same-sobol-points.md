# V520: members draw the same Sobol points

**Found by:** An independent tester.

**How it showed.** All members of an ensemble draw the same points from one `scipy.stats.qmc.Sobol` or `Halton`, with no error, while `LatinHypercube` is refused.

**Cause.** Those samplers advance by a count that is not watched.

**Fix.** Each sampler holds a generator, which is watched already. In executors a sample now counts as a draw from that, and moves nothing. `reset` gives the sampler a new generator, so a member that resets first is not refused.

**Cost.** None.

**Test.** `tests/client/test_scripts_seeds.py`.

**Script.** `tests/bugs/found_in_0_4/clients/members_draw_the_same_sobol_points.py`, run by hand.
