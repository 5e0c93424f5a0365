# N112: a rejected repeat spoils a failed append's record

**Found by** an independent tester. After a lazy append fails, xarray rejects a longer repeat of it for its dimensions. The right repeat is then refused, with advice to write a region that is past the arrays' end.

**Cause.** `zarr_appends._prepare` saves the repeat's length over the earlier record before xarray has checked or resized anything, and `watching` does not put the earlier one back. The arrays' growth then matches no record.

**Fix.** A repeat that fails without having lengthened anything puts the earlier record back.

**Cost.** None.

**Test.** `tests/bugs/writers/rejected_repeat_spoils_an_appends_record.py`.
