# N155: `up` refuses settings that agree

**Found by:** An independent tester, after I38's fix.

**How it showed.** `up` refused a file with the same `hide` at its top and under `[worker]`, in another order.

**Cause.** `mind_ignored` compares the values as they are typed.

**Fix.** None yet. I38, which left a folder open, was worse.

**Test.** `tests/bugs/operating/up_refuses_equal_settings.py`, expected to fail.
