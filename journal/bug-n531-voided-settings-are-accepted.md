# N531: voided settings are accepted

**Found by:** An independent tester.

**How it showed.** `--drain-space` with `--no-state`, and `--data` with `--no-confine`, are accepted and do nothing.

**Cause.** `cli/serve.py` gives neither to `require_on`.

**Open.**

**Script.** `tests/bugs/found_in_0_4/operator/voided_settings_are_accepted.py`, run by hand.
