# V14: kept objects run a notebook's old code

**Found by:** An independent tester.

**How it showed.** After a constant was changed, persisted and scattered objects used the old one, unless another call had brought their class.

**Cause.** A value carries its class, with a copy of the globals that its methods name.

**Fix.** The client remembers a digest of each class that it has sent with kept data. A graph that reads kept data is given those that have changed, ahead of its inputs (`client/kept_classes.py`). Beyond 2 MiB, or if the class can no longer be pickled, there is a warning instead. A *function* that is itself kept data stays as it was sent.

A second tester found that a constant which was put back went unnoticed, since only a class's first digest was kept. It is now compared whenever the class is sent with kept data.

**Test.** `test_kept_objects_see_what_their_classes_have_become` and `test_kept_objects_see_a_constant_that_is_put_back`.

**Cost.** Each submission that reads kept data pickles those classes again (but see N26), and so does each that keeps data with one.
