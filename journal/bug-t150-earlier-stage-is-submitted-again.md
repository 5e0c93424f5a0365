# T150: an earlier stage that is submitted again reads a half file

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** `gather(map(analyse, map(load, paths)))` raises in `analyse`, and the user runs the line again. The second `load` takes the file that the first is writing for whole.

**Cause.** `repeats.note_error` marks only the functions of the failed and the gathered calls, not those of their inputs.

**Fix.** The error is noted for their inputs' functions too, back through every pending call.

**Cost.** One walk of those calls for each error that is read.

**Test.** `tests/bugs/writers/earlier_stage_is_submitted_again.py`.
