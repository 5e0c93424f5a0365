# V520: members draw the same sobol points

**Found by:** An independent tester.

**How it showed.** All members of an ensemble draw the same points from one `scipy.stats.qmc.Sobol` or `Halton`, with no error, while `LatinHypercube` is refused.

**Cause.** Those samplers advance by a count that is not watched.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/members_draw_the_same_sobol_points.py`, run by hand.
