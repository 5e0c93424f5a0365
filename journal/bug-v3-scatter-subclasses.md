# V3: `scatter` turns subclasses of `dict` into plain ones

**Found by:** An independent tester.

**How it showed.** A scattered `Counter` replaced counts where it should have added them.

**Cause.** `scatter` took apart any instance of `dict`.

**Fix.** Only the exact built-in types are taken apart.

**Test.** `test_scatter_sends_a_subclass_whole`.
