# V161: a set-up of a trusted library is lost

**How it shows.** A module calls `numpy.ma.masked_print_option.enable(False)`, and a task prints `--` where the script prints the fill value. An independent tester found it.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** `set_ups._ONLY_REGISTERS` takes whole libraries to change only what travels. Matplotlib's `set_epoch` and `cm.viridis.set_bad` were lost in the same way, and have been mended one by one.

**Fix.** Calls of those libraries are judged by [what their source may set](set-ups.md#what-a-call-may-set), like any other's. The list now says only how far to read.

**Test.** `test_a_set_up_of_numpy_is_right_or_raises` in `tests/bugs/test_module_copies.py`, and three cases in `tests/client/test_set_ups.py`.
