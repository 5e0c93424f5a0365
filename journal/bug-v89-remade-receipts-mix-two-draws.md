# V89: remade receipts give a reader two draws

**Found by:** An independent tester.

**How it showed.** Tasks wrote one unseeded draw to 24 files, and their paths were persisted. Some paths lost both copies. A job that read the files meanwhile returned both draws, with no error. With `--sibling`, where another output of the draw is lost too, the files stay mixed for good, and every later reader gets the mixture.

**Cause.** `imports.importable` does not look at `lending.changed`, so readers go on between the change and `rollback.on_remade`. And `on_remade` skips the rollback if anything was dropped, though receipts were remade from the new value.

**Fix.** Nothing is lent between the change and the end of the remaking. The rollback then follows if any output that was remade from the changed value has been kept.

**Test.** `tests/bugs/core/remade_receipts_mix_two_draws.py`.
