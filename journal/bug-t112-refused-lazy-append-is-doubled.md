# T112: a lazy append that is refused in an outage is doubled

**Found by** an independent tester. Its repeat gave days 3 and 4 twice, first as NaN.

**Cause.** The record was saved only once the graph asked for its turn. Until then the stretch passed for a template.

**Fix.** A submission that fails for any reason saves the records of the appends in its graph. A client that is killed before that has still made a template, as far as anybody can tell.

**Cost.** A refused graph is searched, if the process has a lazy append.

**Test.** `tests/bugs/writers/lazy_append_refused_in_an_outage_is_doubled.py`.
