# H8: a late worker was never given what only it could run

**Found by:** An independent tester.

**How it showed.** A GPU task waited for ever, with every slot idle.

**Cause.** The test of whether prompt workers suffice ignored resources.

**Fix.** It asks `policy/suiting.py`.

**Test.** Its scripts are listed under `H8` in `tests/bugs/cases.toml`.

**Cost.** None that we know of.
