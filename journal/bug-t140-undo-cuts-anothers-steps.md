# T140: undoing an append cut off another program's steps

**Found by** an independent tester, as one of three leads in `zarr_appends.py`.

**How it showed.** During an append, another program put as many other steps in its place. The append failed, and its undoing deleted them.

**Cause.** It knew its own stretch only by the arrays' lengths.

**Fix.** It compares the stored coordinates too, as a repeat does. A coordinate that is still unfilled counts as its own. With no coordinate, it notes the version of each array's metadata once it has lengthened them, and is not undone if another program has written that since. Its record then stays.

**The other leads.** A repeat already compared every coordinate ([N99](bug-n99-rounded-coordinates.md)). A failed repeat is not undone on purpose, and reads of what it left unfilled raise.
But a longer repeat that xarray rejected left a record that fitted no array, which is [N112](bug-n112-rejected-repeat-spoils-the-record.md).

**Test.** `test_as_many_steps_that_another_program_put_in_its_place_are_not_undone` and the next, in `tests/client/test_zarr_appends.py`.

**Cost.** One read of the coordinate when an append fails.
