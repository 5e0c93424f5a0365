# N210: harmless calls of unknown libraries are refused (open)

**Found by** an independent tester.

**How it shows.** Thirteen modules each called an unknown library at their top, to make a constant or a decorator. Four were refused as set-ups: those with `h3.latlng_to_cell`, `pendulum.datetime`, `holidays.US` and `@tenacity.retry`. One more met [N211](bug-n211-objects-that-a-copy-breaks.md), and astropy was slow to judge. The other seven were right: pvlib, platformdirs, natsort, structlog, uncertainties, OmegaConf and geopy.

**In 2cd11efb** all six were right.

**Cause.** It is the price of [refusing what may be a set-up](set-ups.md). The error names the line and a remedy. Those four libraries and astropy have since joined the known ones, which mends those cases and no others.

**Test.** `test_a_constant_that_a_compiled_library_works_out_is_not_refused` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
